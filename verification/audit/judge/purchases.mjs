// Each purchase's outcome against what its services really said.
import { ARENA } from '../load/bookings.mjs';
import { equal } from '../rig/basics.mjs';
import { cite, earliest } from './history.mjs';

const ANSWERING = ['direct', 'later', 'overtake'];
const FAILING = ['fail', 'fail-later'];

export function* purchases(history) {
  for (const workflow of history.workflows.filter(({ outcome, wish }) => outcome && !wish)) {
    const { id, input, outcome, ack } = workflow;
    if (outcome.state === 'aborted' && !hasReason(history, workflow)) {
      yield ['reasons', `${id} had no cause for ${cite(ack)}`];
    }
    if (outcome.state === 'committed' && input) {
      for (const complaint of result(history, workflow)) yield ['4', `${id} ${complaint} ${cite(ack)}`];
    }
  }
}

function* result(history, purchase) {
  const { id, input, outcome, calls } = purchase;
  const order = outcome.result;
  const source = (ref) => calls.find(({ answer, manner }) => answer.ref === ref && ANSWERING.includes(manner));
  const refs = [order.credit, order.approval, ...order.quotes];
  const strays = refs.filter((ref) => !source(ref) || !couldStand(purchase, source(ref)));
  if (strays.length > 0) return yield `used ${strays}, which was not given, was refused, or came second`;

  if (order.order !== id || !equal(order.lines, input.lines)) yield 'is not the order that was placed';
  if (!source(order.credit).answer.ok || !source(order.approval).answer.approved) yield 'was not allowed';

  const quotes = order.quotes.map(source);
  const quoted = new Set(quotes.map(({ slot }) => slot));
  const best = quotes.reduce((a, b) => (b.answer.amount < a.answer.amount ? b : a), quotes[0]);
  if (order.amount !== best?.answer.amount || order.supplier !== best.slot) yield 'did not take the first lowest quote';
  const wanted = input.firstQuotes || input.suppliers.length;
  if (quoted.size !== quotes.length || quotes.length < input.minQuotes || quotes.length > wanted) {
    yield `has ${quotes.length} quotes`;
  }
  const dropped = input.suppliers.filter((supplier) => !quoted.has(supplier.name) && owesQuote(history, purchase, supplier));
  if (quotes.length < wanted && dropped.length > 0) yield `dropped the quote of ${dropped.map(({ name }) => name)}`;

  if ((order.digest === null) !== !input.rounds) yield 'has a digest only if it has no negotiation';
  for (let round = input.reportEvery; round <= input.rounds; round += input.reportEvery) {
    const [report] = purchase.sends(`report-${round}`);
    if (!report) yield `did not report round ${round}`;
    else if (round === input.rounds && report.request.digest !== order.digest) yield 'reported another digest';
  }
}

/** An answer by callback stands only if it was posted, not refused, and no other was confirmed before. */
export function couldStand(purchase, { slot, manner, answer, responded }) {
  const replies = purchase.replies(slot);
  const own = replies.filter(({ body, status }) => body.ref === answer.ref && (status < 400 || status >= 500));
  const given = manner === 'direct' ? responded : own[0]?.sent;
  const rival = earliest(replies.filter(({ body, status, answer: said }) => status === 200 && !said.repeat && body.ref !== answer.ref));
  return Boolean(given) && !rival;
}

export const isConfirmed = (purchase, slot) => purchase.replies(slot).some(({ status }) => status === 200);

/** No fault uses up an attempt. */
function hasFailed({ input, sends }, slot) {
  const attempts = input.suppliers.some(({ name, keyed }) => name === slot && !keyed) ? 1 : (input.attempts ?? 1);
  const manners = sends(slot).map(({ manner }) => manner);
  return manners.some((manner) => FAILING.includes(manner)) || manners.filter((manner) => manner === 'refuse').length >= attempts;
}

/** A timer is never early, and does not beat an answer that was confirmed. */
const mayHaveExpired = (purchase, slot, timeout) =>
  purchase.ack.ended - purchase.began >= timeout && !isConfirmed(purchase, slot);

/** Whether nothing can excuse the absence of this supplier's quote. */
function owesQuote(history, purchase, { name, keyed }) {
  if (hasFailed(purchase, name) || mayHaveExpired(purchase, name, purchase.input.quoteTimeoutMs)) return false;
  if (keyed || isConfirmed(purchase, name)) return true;
  const [send] = purchase.sends(name);
  return send?.manner !== 'hang-up' && !history.isDisturbed(purchase.began, send?.responded ?? purchase.ack.ended);
}

function hasReason(history, workflow) {
  const { input, outcome, requests, ack } = workflow;
  const said = (slot, field) => workflow.sends(slot).some(({ answer }) => answer[field] === false);
  const expired = (slot) => mayHaveExpired(workflow, slot, input.approvalTimeoutMs);
  const wasCancelled = requests.some(({ op, sent }) => op === 'cancel' && sent < ack.ended);
  if (workflow.parcel && outcome.reason === 'cancelled') return wasCancelled;
  if (workflow.parcel && outcome.reason === 'declined') return said('book', 'ok');
  if (outcome.reason === 'reserved') return workflow.transaction?.take?.some(({ channel, key }) => channel === 'seats' && key !== ARENA);
  // Where the reason is an observation, the replay checks it at its position.
  if (!input) return outcome.reason === 'no-match' && Boolean(outcome.position);
  switch (outcome.reason) {
    case 'sold-out':
    case 'no-funds':
      return Boolean(outcome.position);
    case 'cancelled':
      return wasCancelled;
    case 'rejected':
      return said('approver', 'approved');
    case 'approval-expired':
      return expired('approver');
    case 'no-credit':
      return said('credit', 'ok') || hasFailed(workflow, 'credit') || expired('credit');
    case 'too-few-quotes':
      return input.suppliers.filter((supplier) => owesQuote(history, workflow, supplier)).length < input.minQuotes;
    default:
      return false;
  }
}
