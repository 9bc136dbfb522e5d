// Bookings: prepares, reservations, messages, progress, labels and the notice of the end. Their tuples are judged by the replay.
import { ARENA, FIXED_TARIFF, RETURNING_TARIFF } from '../load/bookings.mjs';
import { FOREVER } from '../load/orders.mjs';
import { canonical, clock, equal, groupBy, sum } from '../rig/basics.mjs';
import { cite, earliest, effectsOf, isSuccess } from './history.mjs';

const SHORTAGES = ['sold-out', 'contested', 'reserved'];

const distinct = (events, field) => new Set(events.map((event) => event[field])).size;
export const isAnswer = ({ op, status }) => op === 'note' && (status === 200 || status === 422);
const namesIn = ({ answer }) => (answer.names ?? answer.detail).split(' ');
const notesOf = ({ requests }) => requests.filter(({ op }) => op === 'note');
const isCommitted = ({ outcome }) => outcome?.state === 'committed';

/** A booking prepares only once it has its seats, its label and its progress. */
export const seatedAt = ({ votes }) => votes.find(({ step }) => step === 'prepare')?.arrived ?? Infinity;

/** Whether its reservation was granted before this span, and cannot have run out within it. */
const isReserved = (booking, from, until) => seatedAt(booking) < from && until < booking.began + booking.wish.reserveMs;

export function* prepares(history) {
  for (const booking of history.bookings.filter(({ outcome }) => outcome)) {
    const { id, votes, ack, outcome: { result } } = booking;
    const confirmed = [];
    for (const [name, sends] of groupBy(votes, ({ name }) => name)) {
      const steps = groupBy(sends, ({ step }) => step);
      const say = (what) => ['prepares', `${id} ${sends[0].operation} ${name} ${what} ${cite(ack)}`];
      if (steps.has('confirm') === steps.has('release')) yield say(`got ${[...steps.keys()].join(', ')}, not one ending`);
      if (distinct(sends, 'key') !== steps.size || [...steps.values()].some((same) => distinct(same, 'key') > 1)) yield say('has not one key for each step');
      if (!steps.has('confirm')) continue;
      const yes = steps.get('prepare')?.find(({ status }) => status === 200);
      if (yes) confirmed.push(yes);
      if (!yes || steps.get('confirm').some(({ request }) => !equal(request, { request: yes.request, answer: yes.answer }))) yield say('was confirmed without its yes');
    }
    const actual = confirmed.map(({ operation, request, answer }) => `${operation} ${request.cents}${operation === 'card' ? ` ${answer.ref}` : ''}`).sort();
    const due = isCommitted(booking) ? [`card ${result.cents} ${result.hold}`, `debit ${result.cents}`] : [];
    if (!equal(actual, due)) yield ['prepares', `${id} has confirmed [${actual}], not [${due}] ${cite(ack)}`];
    const confirm = votes.find(({ step }) => step === 'confirm');
    const stale = isCommitted(booking) && history.seatReads.find(({ first, position }) => first.sent > confirm?.arrived && position <= ack.answer.position);
    if (stale) yield ['prepares', `${id} was confirmed at ${clock(confirm.arrived)}, before its commit: ${cite(stale.first)}`];
  }
}

/** Each read of seats and each committed take, with the seats that it left, and those that later commits had reserved by then. */
function* seatings(history) {
  const seatsIn = (ops, show) => sum(ops.filter(({ channel, key }) => channel === 'seats' && key === show).map(({ count }) => count));
  const commits = history.commits.filter(({ wish, transaction }) => wish || transaction).sort((a, b) => (a.outcome.position < b.outcome.position ? -1 : 1));
  for (const [show, holders] of groupBy(history.bookings.filter(isCommitted), ({ wish }) => wish.show)) {
    const reserved = (position, from, until) =>
      sum(holders.filter((holder) => holder.outcome.position > position && isReserved(holder, from, until)).map(({ wish }) => wish.seats));
    let left = 0;
    for (const commit of commits) {
      const { take, put } = effectsOf(commit);
      left += seatsIn(put, show) - seatsIn(take, show);
      if (seatsIn(take, show) === 0) continue;
      const from = commit.votes.find(({ operation }) => operation === 'debit')?.arrived ?? commit.began;
      yield { show, left, reserved: reserved(commit.outcome.position, from, commit.ack.ended), seen: commit.ack };
    }
    for (const { first, position, rows } of history.seatReads) {
      yield { show, left: rows(0).find(({ key }) => key === show)?.count ?? 0, reserved: reserved(position, first.sent, first.ended), seen: first };
    }
  }
}

export function* reservations(history) {
  for (const { show, left, reserved, seen } of seatings(history)) {
    if (left < reserved) yield ['reservations', `${show} had ${reserved} seats reserved, and ${left} after ${cite(seen)}`];
  }
  for (const booking of history.bookings) {
    const { id, ack, outcome } = booking;
    if (SHORTAGES.includes(outcome?.reason) && isReserved(booking, ack.ended, ack.ended)) yield ['reservations', `${id} lost what it had reserved ${cite(ack)}`];
  }
  for (const { show, state } of history.all('clearance')) {
    if (state !== 'committed') yield ['reservations', `the seats of ${show} could not be taken after all bookings had ended`];
  }
}

export function* messages(history) {
  for (const booking of history.bookings) {
    const notes = notesOf(booking);
    const told = notes.filter(isAnswer);
    const taken = booking.outcome?.result?.notes ?? told.map(namesIn).reduce((a, b) => (b.length > a.length ? b : a), []);
    const byName = groupBy(notes, ({ body }) => body.name);
    const say = (what) => ['messages', `${booking.id} took [${taken}], ${what}`];
    if (new Set(taken).size < taken.length || taken.some((name) => !byName.has(name))) yield say('which were not each sent once');
    for (const reply of told) {
      const isOfThatRun = equal(namesIn(reply), taken.slice(0, taken.indexOf(reply.body.name) + 1));
      if (!isOfThatRun || (reply.status === 422) !== (reply.body.wants === 'refusal')) yield say(`yet answered ${cite(reply)}`);
    }
    for (const [name, sends] of byName) {
      const durable = earliest(sends.filter((send) => isAnswer(send) || send.status === 202));
      const ahead = taken.includes(name) ? taken.slice(0, taken.indexOf(name)) : taken;
      const overtaker = ahead.find((other) => byName.get(other)?.[0].sent > durable?.ended);
      if (overtaker) yield say(`though ${overtaker} was sent after ${cite(durable)}`);
      const answered = earliest(sends.filter(isAnswer));
      const denial = sends.find(({ status, sent }) => (status === 410 && taken.includes(name)) || (status === 202 && sent > answered?.ended));
      if (denial) yield say(`yet had no answer for ${cite(denial)}`);
    }
  }
}

/** A conflict that was waived needs its cause: the booking has met two prices. */
export function* conflicts(history) {
  for (const { id, votes, requests } of history.bookings.filter(isCommitted)) {
    const waiver = requests.find(({ op }) => op === 'waive');
    const charges = votes.filter(({ operation, step }) => operation === 'card' && step === 'prepare').map(({ request }) => request);
    if (waiver && distinct(charges, 'cents') < 2) yield ['messages', `${id} was paused though its price had not changed ${cite(waiver)}`];
  }
}

export function* notices(history) {
  const essence = ({ id, state, position, reason, result }) => canonical([id, state, position ?? null, reason ?? null, result ?? null]);
  const byWorkflow = groupBy(history.all('notice'), ({ workflow }) => workflow);
  for (const booking of history.bookings.filter(({ outcome }) => outcome)) {
    const { id, wish, ack, outcome } = booking;
    const sends = byWorkflow.get(id) ?? [];
    if (distinct(sends, 'key') !== 1) yield ['notices', `the end of ${id} was told under ${distinct(sends, 'key')} keys ${cite(ack)}`];
    for (const { request, bytes } of sends) {
      const hasLabels = seatedAt(booking) === Infinity || equal(request.labels, { guest: [wish.to] });
      if (essence(request) !== essence(outcome) || !hasLabels) yield ['notices', `the desk was told ${bytes} of ${cite(ack)}`];
    }
  }
  for (const [key, sends] of groupBy([...history.all('notice'), ...history.all('vote')], ({ key }) => key)) {
    if (distinct(sends, 'workflow') > 1 || distinct(sends, 'path') > 1) yield ['notices', `different calls share the key ${key}`];
  }
}

/** The bookings that matched throughout. One that commits is running until its last note is sent. */
export function dueIn({ label, guest, onlyRunning, from, until }, history) {
  if (label !== 'guest') return [];
  const ranOn = (booking) => isCommitted(booking) && notesOf(booking).find(({ body }) => body.name === 'last')?.sent > until;
  return history.bookings.filter((booking) => booking.wish.to === guest && seatedAt(booking) < from && (!onlyRunning || ranOn(booking)));
}

export function* lists(history) {
  const bookings = new Map(history.bookings.map((booking) => [booking.id, booking]));
  for (const listing of history.all('listing')) {
    const { label, guest, onlyRunning, from, ids } = listing;
    const say = (what) => ['labels', `the list of ${onlyRunning ? 'running' : 'all'} with ${label}=${guest} at ${clock(from)} ${what}`];
    if (new Set(ids).size < ids.length) yield say('has a workflow twice');
    for (const { id } of dueIn(listing, history)) if (!ids.includes(id)) yield say(`lacks ${id}`);
    for (const id of ids) {
      const booking = bookings.get(id);
      if (booking?.wish.to !== guest) yield say(`has ${id}, which never had that label`);
      else if ((onlyRunning || label === 'extra') && booking.ack?.ended < from) yield say(`has ${cite(booking.ack)}`);
    }
  }
}

/** The statuses that were asked for after a booking's first call. */
export const reportsOf = (booking) => booking.statuses.filter((status) => status.op === 'await' && isSuccess(status) && status.sent > seatedAt(booking));

export const isNeverRewound = ({ wish }) => wish.tariff === FIXED_TARIFF && wish.reserveMs === FOREVER;

export function* progress(history) {
  for (const booking of history.bookings) {
    for (const report of reportsOf(booking)) {
      const { state, progress, labels } = report.answer;
      const heard = isNeverRewound(booking) ? booking.requests.filter((note) => isAnswer(note) && note.ended < report.sent) : [];
      const least = Math.max(0, ...heard.map((note) => namesIn(note).length));
      const isCurrent = state === 'running' ? progress?.notes >= least : !progress;
      if (!isCurrent || !equal(labels?.guest, [booking.wish.to])) yield ['labels', `after ${least} replies, ${canonical({ progress, labels })} in ${cite(report)}`];
    }
  }
}

export function* bookingReasons(history) {
  for (const { id, wish, votes, requests, ack, outcome } of history.bookings.filter((booking) => booking.outcome && !isCommitted(booking))) {
    const saidNo = (wanted) => votes.some(({ operation, status }) => operation === wanted && status === 402);
    const isFounded = {
      'sold-out': outcome.position, // The replay judges it there.
      contested: wish.reserveMs > 0 && wish.show !== ARENA,
      reserved: wish.reserveMs < FOREVER && wish.show !== ARENA,
      unpaid: saidNo('card'),
      vetoed: saidNo('debit'),
      withdrawn: requests.some(({ body }) => body?.wants === 'abort'),
      cancelled: requests.some(({ op }) => op === 'cancel'),
    }[outcome.reason];
    if (!isFounded) yield ['reasons', `${id} had no cause for ${cite(ack)}`];
  }
}

export const BOOKING_RULES = [prepares, reservations, messages, conflicts, notices, lists, progress, bookingReasons];

export function coverageOfBookings(history) {
  const { bookings, workflows } = history;
  const steps = (wanted) => distinct(history.all('vote').filter(({ step }) => step === wanted), 'key');
  const aborts = (reason) => workflows.filter(({ outcome }) => outcome?.reason === reason).length;
  const notes = (wanted) => bookings.flatMap(notesOf).filter(({ status }) => status === wanted).length;
  const committedAfter = (field) => bookings.filter((booking) => isCommitted(booking) && booking.outcome[field] > 0).length;
  const returned = bookings.filter((booking) => isCommitted(booking) && booking.outcome.rewinds > 0 && booking.wish.tariff === RETURNING_TARIFF);
  const ends = distinct(history.all('notice'), 'key');
  return {
    prepares: { confirmed: steps('confirm'), released: steps('release'), vetoed: aborts('vetoed') },
    reservations: {
      'takes and reads beside one': [...seatings(history)].filter(({ reserved }) => reserved > 0).length,
      'rivals refused': aborts('reserved'),
      contested: aborts('contested'),
      clearances: history.all('clearance').length,
    },
    messages: {
      replies: notes(200),
      refusals: notes(422),
      'too late': notes(410),
      'commits after a rewind': committedAfter('rewinds'),
      'of them at the same price': returned.length,
      'after a resumption': committedAfter('resumes'),
    },
    notices: { ends, repeats: history.all('notice').length - ends },
    labels: {
      lists: history.all('listing').length,
      'workflows due in them': sum(history.all('listing').map((listing) => dueIn(listing, history).length)),
      statuses: bookings.flatMap(reportsOf).length,
    },
  };
}
