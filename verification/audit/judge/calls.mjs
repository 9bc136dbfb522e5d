// What the services saw: which calls came twice, and whether they were allowed to.
import { canonical, clock, equal, groupBy, sum } from '../rig/basics.mjs';
import { cite, earliest } from './history.mjs';

// A send that was decided in time still has to cross a busy machine.
export const TRANSIT_MILLIS = 2000;
// A node that is told to stop gives its calls this long.
const STOP_GRACE_MILLIS = 4000;

export function* calls(history) {
  for (const purchase of [...history.purchases, ...history.shipments]) {
    for (const [slot, sends] of groupBy(purchase.calls, ({ slot }) => slot)) {
      const name = `${purchase.id} ${slot}, sent at ${sends.map(({ arrived }) => clock(arrived)).join(' and ')},`;
      for (const complaint of repeats(history, purchase, slot, sends)) yield ['4', `${name} ${complaint}`];
      const [{ request, workflow }] = sends;
      if (workflow !== purchase.id || (purchase.input && !equal(request, expectedRequest(purchase, sends[0])))) {
        yield ['answers', `${name} has the wrong form: ${workflow} ${canonical(request)}`];
      }
    }
  }
  for (const field of ['key', 'token']) {
    for (const [value, sends] of groupBy(history.all('call'), (call) => call[field])) {
      if (new Set(sends.map(({ order, slot }) => `${order} ${slot}`)).size > 1) {
        yield ['4', `different calls share the ${field} ${value}`];
      }
    }
  }
}

function* repeats(history, purchase, slot, sends) {
  if (sends.length === 1) return;
  if (slot === 'label' || purchase.input?.suppliers.some(({ name, keyed }) => name === slot && !keyed)) yield 'is a once call';
  for (const field of ['key', 'token', 'bytes']) {
    const values = new Set(sends.map((send) => send[field]));
    if (values.size > 1) yield `changed its ${field}: ${[...values].join(' to ')}`;
  }

  const recorded = earliest(purchase.replies(slot).filter(({ status }) => status === 200));
  for (const [index, repeat] of sends.slice(1).entries()) {
    const before = sends[index];
    if (history.overlaps('freeze', repeat.arrived - TRANSIT_MILLIS, repeat.arrived)) continue;
    if (repeat.arrived > recorded?.ended + TRANSIT_MILLIS) yield `was fetched again after ${cite(recorded)}`;
    // Only a call that the stopped process may have sent is excused, and none that came after its exit.
    const exitAfter = (from) => history.all('exit').find(({ at }) => at >= from)?.at ?? Infinity;
    const outlasts = ({ from, until }) =>
      before.arrived < Math.min(until, exitAfter(from) + TRANSIT_MILLIS) && before.responded - Math.max(before.arrived, from) > STOP_GRACE_MILLIS;
    if (history.all('rolling').some((restart) => restart.from < repeat.arrived && outlasts(restart))) continue;
    const answered = Math.min(before.responded ?? Infinity, repeat.arrived);
    if (before.manner !== 'hang-up' && !isRetry(purchase, sends.slice(0, index + 1), repeat) && !history.isDisturbed(before.arrived, answered)) {
      yield `was fetched again, though nothing was lost; the first was answered at ${clock(answered)}`;
    }
  }
}

/** Whether the last of the `earlier` sends got a status after which the call is to be sent again. */
function isRetry({ input, requests }, earlier, repeat) {
  const { manner, status, slot, responded } = earlier.at(-1);
  if (manner !== 'refuse') return false;
  if (status === 400) {
    const mayHaveActed = (resend) => resend.status !== 200 || resend.ended > responded;
    return requests.some((request) => request.op === 'resend' && request.sent < repeat.arrived && mayHaveActed(request));
  }
  const attempts = input ? (input.attempts ?? 1) : { book: 10, notify: Infinity }[slot];
  return earlier.filter((send) => send.manner === 'refuse').length < attempts;
}

function expectedRequest({ id: order, input }, { path, slot, request: { round, digest } }) {
  const listValue = sum(input.lines.map(({ quantity, price }) => quantity * price));
  return {
    '/supplier/quote': { order, supplier: slot, lines: input.lines },
    '/credit/check': { order, buyer: input.buyer, listValue },
    '/approver/approve': { order, buyer: input.buyer, listValue },
    '/auditor/report': round > 0 && round <= input.rounds && round % input.reportEvery === 0 && { order, round, digest },
  }[path];
}
