// Hot counters, pulled calls and timed ids, all at once, under every kind of fault. Each load is judged from its record.
import assert from 'node:assert/strict';
import { groupBy, sleep, sum } from '../rig/basics.mjs';
import { exchange } from '../rig/http.mjs';
import { fitClock, setClock } from '../rig/machines.mjs';
import { compile } from '../rig/programs.mjs';
import { within } from '../scenes/stage.mjs';
import { Counters } from './counters.mjs';
import { Leases } from './leases.mjs';
import { TimedIds } from './timed-ids.mjs';

const AWAY_MILLIS = 4000;
// Long enough for every client to learn its outcome across a fault, and short enough for purges within a scene.
const RETENTIONS = ['--journal-retention=5s', '--outcome-retention=45s'];

/** The groups' leaders, once each has one that is not among `gone`. */
async function leadersWithout(stage, gone) {
  let leaders;
  const areChosen = await within(30, async () => {
    leaders = (await stage.layout()).shards.map(({ leader }) => leader);
    return leaders.every((leader) => leader && leader !== gone?.id);
  });
  stage.expect(areChosen, `N22: without ${gone?.id} the leaders are ${leaders}`);
  return leaders;
}

const away = (blow, repair) => async (stage, node) => {
  await stage[blow](node);
  await sleep(AWAY_MILLIS);
  const leaders = await leadersWithout(stage, node);
  stage.note(`${blow} ${node.id}: the others lead ${[...groupBy(leaders, (leader) => leader).values()].map(({ length }) => length).join(', ')} shards`);
  await stage[repair](node);
};

const onDisk = (how) => async (stage, node) => {
  if (how === 'old') await stage.copyDisk(node).then(() => sleep(3000));
  await stage.powerOff(node);
  await stage.spoilDisk(node, how);
  stage.revive(node);
};

export const FAULTS = {
  kill: away('kill', 'revive'),
  freeze: away('freeze', 'thaw'),
  cut: away('cutOff', 'heal'),
  stop: away('stop', 'revive'),
  old: onDisk('old'),
  empty: onDisk('empty'),
  /** Its successors have barely begun when it is back, and the next node goes. */
  async blinks(stage) {
    for (const node of stage.choices.shuffled([...stage.cluster.nodes, ...stage.cluster.nodes])) {
      stage.freeze(node);
      await sleep(stage.choices.between(150, 600));
      stage.thaw(node);
      await sleep(stage.choices.between(0, 500));
    }
  },
  async deaf(stage, node) {
    await stage.cluster.drop(stage.cluster.nodes.filter((other) => other !== node), [node]);
    await sleep(AWAY_MILLIS);
    await stage.heal();
  },
  async all(stage) {
    await stage.kill(...stage.cluster.nodes);
    stage.revive(...stage.cluster.nodes);
  },
  async reshard(stage, node) {
    await stage.ask('PUT', '/v1/admin/shards', { shards: (await stage.layout()).shards.length + 2 });
    await FAULTS.freeze(stage, node);
  },
};

/** The leader of the hottest counter, of the service's claims, or any node. */
export async function victimOf(stage) {
  const key = stage.choices.pick(['a', 'mill', null]);
  if (!key) return stage.choices.pick(stage.cluster.nodes);
  return stage.nodeOf((await leadersWithout(stage))[await stage.shardOf(`key=${key}`)]);
}

async function chainedAttempts({ cluster }) {
  const pages = await Promise.all(cluster.nodes.map(({ http }) => exchange(http, 'GET', '/metrics')));
  return sum(pages.flatMap(({ answer }) => [...`${answer}`.matchAll(/^fermata_chained_attempts_total\S* (\S+)/gm)]).map(([, count]) => Number(count)));
}

export function judge(stage, { constructor: kind, record }) {
  stage.write({ kind: 'history', of: kind.name, record });
  const complaints = [...kind.judge(record)];
  complaints.slice(0, 20).forEach((complaint) => stage.expect(false, complaint));
  for (const [name, forge] of complaints.length > 0 ? [] : Object.entries(kind.FORGERIES)) {
    const forged = structuredClone(record);
    forge(forged);
    stage.expect(!kind.judge(forged).next().done, `the judge does not notice that ${name}`);
  }
}

const underFaults = (names) => async (stage) => {
  const { cluster } = stage;
  const [jar] = await Promise.all([compile(cluster.command, 'Busy'), cluster.up(3, 3, RETENTIONS, 4)]);
  const { status, answer } = await exchange(cluster.nodes[0].http, 'POST', '/v1/admin/programs?service=mill=pull', jar, { headers: { 'content-type': 'application/java-archive' }, timeout: 90_000 });
  assert.equal(status, 200, JSON.stringify(answer));
  const hasty = stage.choices.pick(cluster.nodes);
  await stage.kill(hasty);
  await fitClock(hasty);
  stage.revive(hasty);
  await stage.untilReady();

  let [isBusy, chained] = [true, 0];
  const timedIds = new TimedIds(stage);
  const loads = [new Counters(stage), new Leases(stage), timedIds];
  const running = Promise.all(loads.map((load) => load.run(() => isBusy)));
  for (const [turn, name] of stage.choices.shuffled(names).entries()) {
    // A shard forgets ids only under a leader that has lasted for a while.
    if (turn === names.length / 2) stage.expect(await within(90, () => timedIds.hasForgotten), 'no id has expired');
    await sleep(stage.choices.between(3000, 5000));
    setClock(hasty, turn % 3 === 0 ? 0 : 3600);
    chained = Math.max(chained, await chainedAttempts(stage));
    await FAULTS[name](stage, await victimOf(stage));
    await stage.untilReady();
  }
  isBusy = false;
  assert.ok(await stage.inTime(60, running), 'R6: requests have no outcome a minute after the repair');
  for (const load of loads) stage.note(await load.finish());
  stage.note(`at least ${chained} attempts were chained`);
  stage.expect(chained > 0, 'no attempt was chained');
  stage.expectNoCrash();
  await stage.expectNoHolds();
  loads.forEach((load) => judge(stage, load));
};

export const BUSY = {
  'H1, H2, Y1 to Y4, Z1, Z2, N22: crashes and lost disks': underFaults(['kill', 'stop', 'old', 'empty', 'all', 'freeze', 'cut', 'blinks']),
  'H1, H2, Y1 to Y4, Z1, Z2, N22: pauses, cuts and a resharding': underFaults(['freeze', 'freeze', 'cut', 'cut', 'deaf', 'deaf', 'blinks', 'blinks', 'blinks', 'reshard', 'kill', 'old']),
};
