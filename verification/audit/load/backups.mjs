// Backups that are taken while faults happen, and what clusters that are restored from them show.
import { now, range, sleep } from '../rig/basics.mjs';
import { fermata } from '../rig/cluster.mjs';
import { exchange, isUnknown } from '../rig/http.mjs';
import { CHANNELS } from './orders.mjs';

const RESTORED = 'http://127.0.0.1:28100';
// Nothing listens there, so a restored workflow waits at its next call.
const NO_SERVICES = ['supplier', 'credit', 'approver', 'auditor', 'courier'].map((name) => `--service=${name}=http://127.0.0.1:9`);

export class Backups {
  #taken = [];

  constructor(cluster) {
    this.cluster = cluster;
  }

  /** The same faults, each of which begins up to 2.5 s after a backup has. A backup may fail, if it says so. */
  during(plan, { record, dice }) {
    const withBackup = (fault) => () => Promise.all([this.#take(record, dice), sleep(dice.between(500, 2500)).then(fault)]);
    return Object.fromEntries(Object.entries(plan).map(([name, fault]) => [`${name} during a backup`, withBackup(fault)]));
  }

  async #take(record, dice) {
    const event = { kind: 'backup', file: `${this.cluster.dir}/${record.length}.backup`, from: now() };
    const urls = dice.shuffled(this.cluster.nodes).map(({ http }) => http);
    try {
      event.position = JSON.parse((await fermata('backup', event.file, '--cluster', urls, '--json')).stdout).position;
      this.#taken.push(event);
    } catch (error) {
      event.failure = error.stderr ?? error.message;
    }
    record.push(Object.assign(event, { until: now() }));
  }

  /** Restores each backup in turn, and asks it for these workflows. The old cluster must have been stopped. */
  async restoreAll(ids) {
    const events = [];
    for (const { file, position, from, until } of this.#taken) {
      const event = { kind: 'restore', position, from, until };
      try {
        await fermata('backup', '--verify', file);
        await fermata('restore', file, '--dir', `${file}.restored`, '--port', new URL(RESTORED).port, ...NO_SERVICES);
        Object.assign(event, await readAll(position), { statuses: await statusesOf(ids) });
      } catch (error) {
        event.failure = error.stderr ?? error.message;
      }
      await fermata('down', '--dir', `${file}.restored`).catch(() => {});
      events.push(event);
    }
    return events;
  }
}

async function ask(method, path, body) {
  for (let tries = 0; tries < 50; tries++, await sleep(200)) {
    const response = await exchange(RESTORED, method, path, body);
    if (response.status === 200 || response.status === 404) return response.answer;
    if (!isUnknown(response) && response.status !== 429) throw new Error(`${path}: ${JSON.stringify(response.answer)}`);
  }
  throw new Error(`${path} was not answered`);
}

/** A restored cluster goes on at once, so this takes a snapshot, and the changes since the backup's position. */
async function readAll(position) {
  const queries = CHANNELS.map((channel) => ({ channel }));
  const pages = [await ask('POST', '/v1/reads', { queries, limit: 10_000 })];
  while (pages.at(-1).next) pages.push(await ask('POST', '/v1/reads', { queries, limit: 10_000, after: pages.at(-1).next }));
  const readAt = pages[0].position;
  const channels = queries.map(({ channel }, index) => ({ channel, rows: pages.flatMap(({ results }) => results[index]), changes: [] }));
  for (const { channel, changes } of channels) {
    for (let after = position; after < readAt; ) {
      const page = await ask('GET', `/v1/changes?${new URLSearchParams({ channel, after })}`);
      changes.push(...page.changes.filter((change) => change.position < readAt));
      after = page.next;
    }
  }
  return { readAt, channels };
}

async function statusesOf(ids) {
  const [left, statuses] = [[...ids], {}];
  const askers = range(32).map(async () => {
    for (let id; (id = left.pop()); ) {
      const { state = 'absent', position, result } = await ask('GET', `/v1/workflows/${id}`);
      statuses[id] = { state, position, result };
    }
  });
  await Promise.all(askers);
  return statuses;
}
