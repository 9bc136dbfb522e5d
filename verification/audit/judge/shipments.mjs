// Shipments: their results across migrations, and the calls that follow their commits.
import { clock, groupBy } from '../rig/basics.mjs';
import { cite, earliest, isSuccess, notBefore } from './history.mjs';
import { couldStand, isConfirmed } from './purchases.mjs';

const dialectOf = (version) => (version % 4 === 3 ? 'b' : 'a');

export function* shipments(history) {
  for (const shipment of history.shipments) {
    const { id, outcome, ack, sends } = shipment;
    const result = outcome?.result;
    const questions = [...sends('book'), ...sends('label')].map(({ request }) => request);
    if (new Set([...questions, ...(result ? [result] : [])].map(({ dialect, luck }) => `${dialect} ${luck}`)).size > 1) {
      yield ['4', `${id} changed its question: ${JSON.stringify([...questions, result])}`];
    }
    if (!result) continue;
    const source = (slot, ref) => sends(slot).find((send) => send.answer.ref === ref && send.manner !== 'refuse' && couldStand(shipment, send));
    const booking = source('book', result.booking);
    if (!booking?.answer.ok) yield ['4', `${id} used a booking that did not stand ${cite(ack)}`];
    const mayBeLost = !isConfirmed(shipment, 'label') && history.isDisturbed(shipment.began, sends('label')[0]?.responded ?? ack.ended);
    if (!(result.label === 'LOST' ? mayBeLost : source('label', result.label))) yield ['4', `${id} has no cause for its label ${cite(ack)}`];
    if (booking && ack.ended - notBefore(shipment, [result.booking]) < shipment.parcel.pauseMs) {
      yield ['reasons', `${id} slept for less than ${shipment.parcel.pauseMs} ms ${cite(ack)}`];
    }
  }
}

/** For each workflow, what every request to migrate it came to. */
export function migrationsOf(history) {
  const all = history.requests.filter(({ op }) => op === 'migrate').flatMap((request) => {
    const told = new Map(request.answer?.results?.map((result) => [result.id, result]));
    const otherwise = request.status >= 400 && request.status < 500 ? 'not-made' : 'unknown';
    return request.body.ids.map((id) => ({ id, outcome: otherwise, ...told.get(id), request }));
  });
  return groupBy(all, ({ id }) => id);
}

export function* migrations(history) {
  const attempts = migrationsOf(history);
  const deploys = history.requests.filter(({ op, program }) => op === 'deploy' && program === 'ship');
  const latest = (test) => Math.max(...deploys.filter(test).map(({ release }) => release));

  for (const workflow of history.workflows) {
    const { id, began, statuses, outcome, ack, parcel } = workflow;
    const tried = attempts.get(id) ?? [];
    const accepted = earliest(statuses.filter(isSuccess));
    for (const { outcome: told, detail, request } of tried) {
      if (told === 'not-found' && request.sent > accepted?.ended) yield ['1', `${id} was not found at ${clock(request.sent)}`];
      if (told === 'migrated' && request.sent > ack?.ended) yield ['migration', `${id} was migrated after ${cite(ack)}`];
      if (told === 'refused' && !mustRefuse(workflow, request.release)) {
        yield ['migration', `${id} was refused for version ${request.release} at ${clock(request.ended)} without cause: ${detail}`];
      }
    }
    if (!parcel || !outcome?.result) continue;

    const { version } = outcome.result;
    const moves = tried.filter(({ outcome: told }) => told === 'migrated' || told === 'current');
    const lowest = Math.max(latest(({ status, ended }) => status === 200 && ended < began), ...moves.map(({ request }) => request.release));
    const isFirst = version <= latest(({ sent }) => sent < accepted.ended);
    const leadsThere = ({ outcome: told, request }) => (told === 'unknown' ? request.release <= version : told === 'migrated' && request.release === version);
    if (version < lowest) yield ['migration', `${id} was to be on version ${lowest} at least ${cite(ack)}`];
    if (!isFirst && !tried.some(leadsThere)) yield ['migration', `${id} was never moved to its version ${cite(ack)}`];
  }
}

/** Purchases are migrated to the same code, so only a shipment can differ or fail. */
const mustRefuse = ({ parcel, sends }, version) =>
  Boolean(parcel) &&
  (sends('book').length === 0 ||
    sends('book').some(({ request, answer }) => request.dialect !== dialectOf(version) || answer.needsVersion > version));

export function* deliveries(history) {
  for (const shipment of history.shipments.filter(({ outcome }) => outcome)) {
    const { id, outcome, ack, statuses } = shipment;
    const notices = shipment.sends('notify');
    if (outcome.state !== 'committed') {
      if (notices.length > 0) yield ['delivery', `${id} made its after-commit call, but ${cite(ack)}`];
      continue;
    }
    if (notices.some(({ request }) => request.booking !== outcome.result.booking)) yield ['delivery', `${id} told of another booking`];
    if (notices[0]?.arrived < notBefore(shipment)) yield ['delivery', `${id} made its after-commit call before it could commit`];
    const delivered = notices.find(({ manner, responded }) => manner === 'direct' && responded)?.responded;
    if (!delivered) yield ['delivery', `${id} committed, but none of its ${notices.length} notices got a 2xx ${cite(statuses.at(-1))}`];
    const isSilent = ({ status, answer, ended }) => status < 300 && answer?.state === 'committed' && !answer.afterCommit && ended < delivered;
    const silent = statuses.find(isSilent);
    if (silent) yield ['delivery', `${id} was delivered at ${clock(delivered)}, but showed nothing pending in ${cite(silent)}`];
    // If time ran out before every status was asked for again, the run has failed for that.
    if (history.all('end')[0].complete && statuses.at(-1).answer?.afterCommit) yield ['delivery', `${id} still has calls in ${cite(statuses.at(-1))}`];
  }
}
