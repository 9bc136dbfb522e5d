// How long workflows take, and the services that they wait for. The figures are of the last five to ten seconds.

import { badge, card, count, link, millis, note, span, table } from './dom.js';

const MOST_ROWS = 12;

const quantiles = (latency) => (latency ? [millis(latency.p50), millis(latency.p99)] : ['–', '–']);
const openCalls = ({ inFlight, accepted, waiting }) => inFlight + accepted + waiting;
const slowness = ({ callMillis }) => callMillis?.p99 ?? 0;
const highest = (items, measure) => items.toSorted((a, b) => measure(b) - measure(a));
const omitted = (items) => items.length > MOST_ROWS && note(`${count(items.length - MOST_ROWS)} more are not shown.`);

/** The type of which most workflows have ended. */
export const busiest = (types) => highest(types, ({ endsPerSecond }) => endsPerSecond)[0];

export function typesCard(types, phases) {
  const rows = highest(types, ({ endsPerSecond }) => endsPerSecond).slice(0, MOST_ROWS).map(({ type, endsPerSecond, durationMillis }) =>
    [type.includes('/') ? type : link('workflows', { type }, type), count(endsPerSecond), ...quantiles(durationMillis)]);
  const names = { run: 'Running on', prepare: 'Preparing the shards', decision: 'Logging the decision' };
  return card('From start to end',
    rows.length > 0 ? table(['Type', 'Ends/s#', 'p50#', 'p99#'], rows) : note('No workflow has ended in the last few seconds.'),
    omitted(types),
    phases.run && table(['After the last answer', 'p50#', 'p99#'], Object.entries(names).map(([phase, name]) => [name, ...quantiles(phases[phase])])));
}

/** A service that never answers has no times, so the one with most open calls is named too. */
export function servicesCard(services) {
  const [slowest] = highest(services, slowness);
  const [fullest] = highest(services, openCalls);
  const isNamed = (service) => service === slowest || service === fullest;
  const rows = highest(highest(services, slowness), isNamed).slice(0, MOST_ROWS).map((service) => [
    service.service,
    count(service.callsPerSecond),
    count(service.failuresPerSecond),
    ...quantiles(service.callMillis),
    count(service.inFlight),
    count(service.accepted),
    count(service.waiting),
    [service.backingOff ? badge('down', 'backing off') : service.failuresPerSecond > 0 && badge('waiting', 'failing'),
      service.failed > 0 && badge('down', `${count(service.failed)} undelivered`)],
  ]);
  return card('Services', rows.length === 0 ? note('No call is open, and none has ended in the last few seconds.') : [
    span('need',
      slowest.callMillis && `Slowest: ${slowest.service}, with a p99 of ${millis(slowness(slowest))}. `,
      openCalls(fullest) > 0 && `Most open calls: ${fullest.service}, with ${count(openCalls(fullest))}.`),
    table(['Service', 'Calls/s#', 'Failures/s#', 'p50#', 'p99#', 'In flight#', 'Accepted#', 'Waiting#', ''], rows),
    omitted(services),
    note('An accepted call has got a 202, and no answer yet. A waiting one waits for a retry, for room or for a worker.'),
  ]);
}
