// One forgery for each complaint of bookings.mjs. `says` is a part of the complaint that it must draw.
import { ARENA } from '../load/bookings.mjs';
import { bookingReasons, conflicts, dueIn, isAnswer, isNeverRewound, lists, messages, notices, prepares, progress, reportsOf, reservations, seatedAt } from './bookings.mjs';
import { amend, repeat, retell, rewrite, swap } from './doctoring.mjs';
import { purchases } from './purchases.mjs';
import { replay } from './replay.mjs';

const steadySales = ({ bookings }) => bookings.filter((booking) => booking.outcome?.result && isNeverRewound(booking));
const sale = (history) => steadySales(history)[0];
const confirm = (history) => sale(history).votes.find(({ step }) => step === 'confirm');
const notice = (history) => history.all('notice').find(({ workflow }) => workflow === sale(history).id);
const reply = (history) => sale(history).requests.find(isAnswer);
const without = (record, { key }) => record.filter((event) => event.key !== key);

function retake(record, history, change) {
  const { result } = sale(history).outcome;
  return retell(record, sale(history), { result: { ...result, notes: change(result.notes) } });
}

function relist(record, history, change) {
  const listing = history.all('listing').findLast((listing) => dueIn(listing, history).length > 0);
  return swap(record, listing, change(listing.ids));
}

/** A booking, and a read of its seats while they were reserved. */
function watched(history) {
  for (const booking of steadySales(history)) {
    const read = history.seatReads.find(({ first, position }) => first.sent > seatedAt(booking) && position < booking.outcome.position);
    if (read) return { booking, read, row: read.rows(0).find(({ key }) => key === booking.wish.show) };
  }
}

const forgery = (promise, rule, says, doctor) => [promise, rule, doctor, { says, withoutPurchases: true }];

export const BOOKING_FORGERIES = {
  'a prepare gets no ending': forgery('prepares', prepares, 'not one ending', (record, history) => without(record, confirm(history))),
  'a prepare gets both endings': forgery('prepares', prepares, 'not one ending', (record, history) => repeat(record, confirm(history), { step: 'release', key: 'other' })),
  'a confirm comes under two keys': forgery('prepares', prepares, 'one key', (record, history) => repeat(record, confirm(history), { key: 'other' })),
  'a confirm has another answer': forgery('prepares', prepares, 'without its yes', (record, history) => repeat(record, confirm(history), { request: {} })),
  'an abort is confirmed': forgery('prepares', prepares, 'has confirmed', (record, history) => retell(record, sale(history), { state: 'aborted' })),
  'a commit is released': forgery('prepares', prepares, 'has confirmed', (record, history) => repeat(without(record, confirm(history)), confirm(history), { step: 'release' })),
  'a confirm precedes its commit': forgery('prepares', prepares, 'before its commit', (record, history) =>
    swap(record, watched(history).booking.votes.find(({ step }) => step === 'confirm'), { arrived: 0 })),
  'a rival takes reserved seats': forgery('reservations', reservations, 'forged-rival', (record, history) => {
    const { read: { first, position }, row: { key, count } } = watched(history);
    const body = { take: [{ channel: 'seats', key, count }] };
    return repeat(record, first, { op: 'transact', id: 'forged-rival', path: 'forged-rival', body, answer: { state: 'committed', position } });
  }),
  'a read shows a reservation': forgery('2', replay, 'seats', (record, history) => {
    const { booking, read, row } = watched(history);
    return rewrite(record, read.first, (rows) => rows.map((other) => (other === row ? { ...row, count: row.count - booking.wish.seats } : other)));
  }),
  'a holder is sold out': forgery('reservations', reservations, 'lost what', (record, history) => retell(record, sale(history), { state: 'aborted', reason: 'sold-out' })),
  'a reservation outlives its workflow': forgery('reservations', reservations, 'could not be taken', (record, history) =>
    swap(record, history.all('clearance')[0], { state: 'aborted' })),
  'a message is taken twice': forgery('messages', messages, 'each sent once', (record, history) => retake(record, history, (notes) => [...notes, notes[0]])),
  'a message is lost': forgery('messages', messages, 'was sent after', (record, history) => retake(record, history, (notes) => notes.slice(1))),
  'messages change places': forgery('messages', messages, 'was sent after', (record, history) => retake(record, history, (notes) => notes.toReversed())),
  'a reply is of another run': forgery('messages', messages, 'yet answered', (record, history) => amend(record, reply(history), { names: 'other' })),
  'a reply is forgotten': forgery('messages', messages, 'no answer', (record, history) => repeat(record, reply(history), { status: 410 })),
  'an end is not told': forgery('notices', notices, 'under 0 keys', (record, history) => without(record, notice(history))),
  'an end is told under two keys': forgery('notices', notices, 'under 2 keys', (record, history) => repeat(record, notice(history), { key: 'other' })),
  'another end is told': forgery('notices', notices, 'the desk was told', (record, history) =>
    repeat(record, notice(history), { request: { ...notice(history).request, state: 'aborted' } })),
  'two ends share a key': forgery('notices', notices, 'share the key', (record, history) => repeat(record, notice(history), { workflow: 'other' })),
  'a list lacks a workflow': forgery('labels', lists, 'lacks', (record, history) => relist(record, history, () => ({ ids: [] }))),
  'a list has a workflow twice': forgery('labels', lists, 'twice', (record, history) => relist(record, history, (ids) => ({ ids: [...ids, ids[0]] }))),
  'a list has a stranger': forgery('labels', lists, 'never had', (record, history) => relist(record, history, () => ({ guest: 'other' }))),
  "a branch's label outlasts it": forgery('labels', lists, 'has [', (record, history) => relist(record, history, () => ({ label: 'extra' }))),
  'progress is behind a reply': forgery('labels', progress, 'replies', (record, history) =>
    amend(record, reportsOf(sale(history)).at(-1), { state: 'running', progress: { notes: 0 } })),
  'a booking is paused for nothing': forgery('messages', conflicts, 'had not changed', (record, history) =>
    repeat(record, reportsOf(sale(history))[0], { op: 'waive' })),
  'a label is lost': forgery('labels', progress, 'replies', (record, history) => amend(record, reportsOf(sale(history)).at(-1), { labels: {} })),
  'free seats are called contested': forgery('reasons', bookingReasons, 'no cause', (record, history) =>
    retell(record, history.bookings.find(({ wish, outcome }) => wish.show === ARENA && wish.reserveMs > 0 && outcome), { state: 'aborted', reason: 'contested' })),
  'free seats are called reserved': forgery('reasons', purchases, 'no cause', (record, history) =>
    retell(record, history.commits.find(({ transaction }) => transaction?.take?.[0]?.key === ARENA), { state: 'aborted', reason: 'reserved' })),
  'a booking is vetoed by nobody': forgery('reasons', bookingReasons, 'no cause', (record, history) => retell(record, sale(history), { state: 'aborted', reason: 'vetoed' })),
};
