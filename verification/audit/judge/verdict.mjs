// All that there is to say about one record.
import { forge } from './forgeries.mjs';
import { coverage, judge } from './judge.mjs';
import { toldFaults } from './told.mjs';

export function verdictOn(lines, told = []) {
  const record = lines.map((line) => JSON.parse(line));
  record.push(...toldFaults(told, record));
  const { caught, missed } = forge(record);
  const all = (kind) => record.filter((event) => event.kind === kind);
  const faults = all('fault').map(({ name, from, until }) => `${name} (${Math.round((until - from) / 1000)} s)`);
  const outages = all('outage').map(({ shards, committing }) => `${shards.length} (${committing ?? '?'} committing)`);
  const skipped = all('skipped').map(({ name }) => name);
  const cutShort = all('bookings').length > 0 ? skipped.map((name) => ['finishes', `there was no time for "${name}"`]) : [];
  return {
    complaints: [...judge(record), ...cutShort, ...missed.map((name) => ['judge', `not caught: ${name}`])],
    coverage: { ...coverage(record), judge: { 'forgeries caught': caught.length } },
    notes: [
      `faults: ${faults.join(', ')}`,
      `shards without a majority: ${outages.join(', ')}`,
      ...(skipped.length > 0 ? [`NO TIME FOR: ${skipped.join(', ')}`] : []),
    ],
  };
}
