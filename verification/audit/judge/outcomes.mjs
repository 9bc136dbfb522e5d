// What clients were told: it never changes, it has the contract's form, and in the end there is an outcome.
import { canonical, clock } from '../rig/basics.mjs';
import { cite, earliest, isSuccess, showsEnd } from './history.mjs';

const EXPECTED_STATUSES = {
  start: [202],
  transact: [200],
  await: [200],
  cancel: [200],
  clash: [409],
  reply: [200, 410],
  read: [200, 410],
  place: [200],
  inspect: [200],
  deploy: [200],
  migrate: [200],
  resume: [200],
  waive: [200],
  list: [200],
  resend: [200, 404],
  reshard: [200],
  define: [200],
  pause: [200],
  changes: [200],
  tally: [200, 410],
  peek: [200],
  census: [200, 202],
  note: [200, 202, 410, 422],
};

const essence = ({ state, position, result, reason }) => canonical([state, position, result, reason]);

export function* outcomes(history) {
  for (const { id, statuses, ack } of history.workflows) {
    const accepted = earliest(statuses.filter(isSuccess));
    for (const request of statuses) {
      if (request.status === 404 && request.sent > accepted?.ended) {
        yield ['1', `${cite(accepted)} was forgotten: ${cite(request)}`];
      }
      if (!isSuccess(request)) continue;
      const changed = showsEnd(request) ? essence(request.answer) !== essence(ack.answer) : request.sent > ack?.ended;
      if (changed) yield ['1', `${cite(ack)} became ${cite(request)}`];
      if (!showsEnd(request) && (request.op === 'cancel' || request.op === 'transact')) {
        yield ['answers', `not a final status: ${cite(request)}`];
      }
    }
    if (!ack) yield ['finishes', `${id} has no outcome; the last word was ${cite(statuses.at(-1))}`];
  }
}

export function* answers(history) {
  for (const request of history.requests) {
    const { op, status, type, retryAfter, answer } = request;
    if (status === 0) continue;
    if (status < 500 && status !== 429 && !EXPECTED_STATUSES[op].includes(status)) {
      yield ['answers', `unexpected ${cite(request)}`];
    }
    if (status >= 400 && !(type?.startsWith('application/problem+json') && answer.status === status)) {
      yield ['answers', `no problem document: ${cite(request)}`];
    }
    if (status === 429 && !retryAfter) yield ['answers', `no Retry-After: ${cite(request)}`];
  }
  const began = new Map(history.snapshots.map(({ first }) => [first.snapshot, first.sent]));
  for (const page of history.requests.filter(({ op, status }) => op === 'read' && status === 410)) {
    const age = Math.round(page.ended - (began.get(page.snapshot) ?? page.sent));
    if (age < 30_000) yield ['answers', `a snapshot lasted under ${age} ms, not 30 s: ${cite(page)}`];
  }
  for (const { pages, position } of history.snapshots) {
    for (const page of pages) {
      if (page.answer.position !== position) yield ['2', `a page left the snapshot ${position}: ${cite(page)}`];
      if (page.answer.results.flat().length > page.body.limit) yield ['answers', `over the limit: ${cite(page)}`];
    }
  }
}

export function* ending(history) {
  const [{ complete, layout }] = history.all('end');
  if (!complete) yield ['finishes', 'the last reads and questions were not all answered'];
  for (const shard of layout?.shards ?? []) {
    if (shard.committing || shard.holds) yield ['finishes', `left unsettled: ${canonical(shard)}`];
  }
  for (const { name, millis } of history.all('unready').filter(({ millis }) => millis > 60_000)) {
    yield ['finishes', `${Math.round(millis / 1000)} s after "${name}", some node was still not ready`];
  }
  for (const { node, at } of history.all('crash')) {
    yield ['finishes', `${node} had stopped by itself at ${clock(at)}; see its log`];
  }
}
