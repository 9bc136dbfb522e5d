// Schedules and expiry, as the tallies of load/office.mjs show them. Triggers go by the wall clock, so all machines' must agree within the margin.
import { groupBy } from '../rig/basics.mjs';
import { cite } from './history.mjs';

const CLOCK_MARGIN_MILLIS = 200;
const [OFFERS, LAPSED, TICKS] = [4, 5, 6];

export const offersOf = ({ commits }) =>
  commits.flatMap(({ transaction, outcome: { position } }) =>
    (transaction?.put ?? []).filter(({ channel }) => channel === 'offers').map((op) => ({ ...op, position })));

export const ticksOf = (tally) => tally.rows(TICKS).map(({ tuple, count }) => ({ at: Date.parse(tuple.at), count }));

/** Each copy of an offer is in exactly one place. It lapses after its time and not before, and never if it has none. */
export function* expiry(history) {
  const offersAt = groupBy(offersOf(history), ({ key }) => key);
  const [closing] = history.all('closing');
  for (const { first, position, queries: [{ key }], rows } of history.tallies) {
    const [open, lapsed] = [OFFERS, LAPSED].map((index) => new Map(rows(index).map(({ tuple, count }) => [tuple.id, count])));
    const made = new Map((offersAt.get(key) ?? []).filter((offer) => offer.position < position).map((offer) => [offer.tuple.id, offer]));
    for (const id of new Set([...made.keys(), ...open.keys(), ...lapsed.keys()])) {
      const [left, gone, offer] = [open.get(id) ?? 0, lapsed.get(id) ?? 0, made.get(id)];
      const until = offer?.tuple.until ?? Infinity;
      const isEarly = gone > 0 && first.endedByWallClock + CLOCK_MARGIN_MILLIS < until;
      const isOverdue = first.last && left > 0 && until < closing.at;
      if (left + gone !== offer?.count || isEarly || isOverdue) {
        yield ['triggers', `${id} has ${offer?.count ?? 0} copies until ${until}, but ${left} are open and ${gone} have lapsed ${cite(first)}`];
      }
    }
  }
}

/** The schedule runs each second and misses nothing, so each of its times runs once, and none early. */
export function* schedule(history) {
  const defined = history.requests.find(({ op, status, body }) => op === 'define' && status === 200 && body.kind === 'schedule');
  const [closing] = history.all('closing');
  for (const tally of history.tallies.filter(({ queries }) => queries[0].key === 'a0')) {
    const { first } = tally;
    const ticks = ticksOf(tally);
    for (const { at, count } of ticks.filter(({ at, count }) => count > 1 || first.endedByWallClock + CLOCK_MARGIN_MILLIS < at)) {
      yield ['triggers', `the time ${at} has run ${count} times ${cite(first)}`];
    }
    if (!first.last) continue;
    const times = new Set(ticks.map(({ at }) => at));
    // A new trigger may take a second to start.
    for (let at = 1000 * Math.ceil(defined.endedByWallClock / 1000 + 1); at < closing.at; at += 1000) {
      if (!times.has(at)) yield ['triggers', `the time ${new Date(at).toISOString()} never ran ${cite(first)}`];
    }
  }
}
