// The parts that run the rough load, each with faults of its own.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { Faults } from '../load/faults.mjs';
import { watchElections } from '../load/watch.mjs';
import { Dice, now, sleep, until } from '../rig/basics.mjs';
import { fermata } from '../rig/cluster.mjs';
import { exchange } from '../rig/http.mjs';
import { fitClock, fitDisk, losePower, setClock } from '../rig/machines.mjs';
import { run } from '../rig/remote.mjs';
import { KINDS, lineOf, RoughLoad } from './load.mjs';

const PATIENCE_MILLIS = 60_000;
// The last workflows wait for over half a minute at their gates.
const ENDING_MILLIS = 70_000;
const OUTAGE_MILLIS = 14_000;
const DAY_SECONDS = 86_400;

const succeeds = (...words) => fermata(...words).then(() => true, () => false);

class RoughTrial extends Faults {
  constructor(cluster, seed, deadline) {
    const load = new RoughLoad(cluster, seed);
    super(cluster, load.record, new Dice(seed + 2));
    Object.assign(this, { load, deadline });
  }

  expect = (text, holds) => this.record.push({ kind: 'expectation', text, holds: Boolean(holds) });
  note = (text) => this.record.push({ kind: 'note', text });
  untilReady = () => until(now() + PATIENCE_MILLIS, () => this.recovered());
  urls = (nodes = this.cluster.nodes) => nodes.map(({ http }) => http).join();
  usual = (...names) => Object.fromEntries(names.map((name) => [name, this.plan[name]]));
  suffer = (plan) => this.inflict(plan, this.deadline - ENDING_MILLIS, this.deadline - ENDING_MILLIS / 2);

  async begin(options) {
    await this.load.prepare(options);
    watchElections(this.cluster, this.record, new Dice(1));
  }

  async refit(fit) {
    await this.cluster.kill(this.cluster.nodes);
    await Promise.all(this.cluster.nodes.map(fit));
    this.cluster.start(this.cluster.nodes);
    await this.untilReady();
  }

  async end(rules) {
    const complete = await Promise.race([this.load.takeStock(this.deadline).then(() => true), sleep(this.deadline - now())]);
    return this.close(complete, rules);
  }

  async close(complete, rules) {
    const layout = await this.cluster.layout(this.cluster.nodes[0]);
    await this.recovered();
    this.record.push({ kind: 'end', rough: true, rules, complete: Boolean(complete), layout });
    return this.record.map(lineOf);
  }

  /** Once the command has returned, the nodes are destroyed at the worst moment: just after a split onto them, if one comes. */
  async drainWhileResharding(shards) {
    const { cluster } = this;
    const serving = async () => (await cluster.layout(cluster.nodes[0]))?.shards.length ?? 0;
    await this.load.client.insist({ op: 'reshard' }, 'PUT', '/v1/admin/shards', { shards });
    const [staying, leaving] = [cluster.nodes.slice(0, 3), cluster.nodes.slice(3)];
    await Promise.all(leaving.map(async (node) => {
      const drained = await Promise.race([succeeds('drain', node.id, '--cluster', this.urls(staying)), sleep(2 * PATIENCE_MILLIS)]);
      this.expect(`the drain of ${node.id} succeeds`, drained);
      if (!drained) return;
      this.note(`${node.id} was drained when ${await serving()} of ${shards} shards served`);
      const isUsed = async () => (await cluster.layout(staying[0]))?.shards.some(({ replicas }) => replicas.includes(node.id));
      this.expect(`${node.id} has no replica after its drain`, !(await until(now() + 5000, isUsed)));
      cluster.nodes.splice(cluster.nodes.indexOf(node), 1);
      await cluster.kill([node]);
      await cluster.wipeDisk(node);
    }));
    this.expect('the resharding ends without the drained nodes', await until(now() + PATIENCE_MILLIS, async () => (await serving()) === shards));
  }

  /** A third node stands still for a moment first, so that starts are left half done. */
  async longOutage(shard, strike, repair) {
    const { sequencer, shards } = this.layout;
    const inSequencer = ({ id }) => Number(sequencer.replicas.includes(id));
    const home = shards[shard] ?? this.dice.pick(shards);
    const nodes = this.dice.shuffled(this.cluster.nodes.filter(({ id }) => home.replicas.includes(id))).sort((a, b) => inSequencer(a) - inSequencer(b)).slice(0, 2);
    const third = this.dice.pick(this.cluster.nodes.filter((node) => !nodes.includes(node)));
    await this.frozen([third], () => sleep(200).then(() => strike(nodes)));
    await sleep(OUTAGE_MILLIS);
    await repair(nodes);
  }

  async cutPower(nodes) {
    await this.cluster.kill(nodes);
    const dropped = await Promise.all(nodes.map(losePower));
    this.expect('a power cut drops a write that was not synced', dropped.some(Boolean));
    nodes.forEach((node) => this.cluster.reboot(node));
  }

  /** Parks workflows at every kind of wait. None of them throws, since an older build may not survive that. */
  async park() {
    Object.assign(this.load, { era: 'old', holds: true });
    this.load.start(KINDS.filter((kind) => kind !== 'fails'));
    await sleep(15_000);
  }

  async restartAs(node, command) {
    await this.during({ kind: 'rolling', node: node.id }, async () => {
      await this.cluster.stop(node);
      node.command = command;
      this.cluster.start([node]);
      this.expect(`${node.id} is ready after its restart`, await this.untilReady());
    });
  }

  /** Replaces the cluster by a restored one at the same addresses. The command is killed once, and leaders again and again. */
  async replace() {
    const { cluster, load } = this;
    const file = `${cluster.dir}/last.backup`;
    const target = ['--cluster', this.urls()];
    const old = (...words) => once(spawn(cluster.command, [...words, ...target], { stdio: 'ignore' }), 'exit');
    await old('read-only');
    await sleep(2500);
    this.expect('the backup succeeds', (await old('backup', file))[0] === 0);
    await cluster.kill(cluster.nodes);
    for (const node of cluster.nodes) {
      await cluster.wipeDisk(node);
      node.command = cluster.upgraded(node).filter((word, index, words) => ![word, words[index - 1]].includes('--cluster-id'));
      cluster.reboot(node);
    }
    await Promise.all(cluster.nodes.map(this.untilLive));
    const words = ['restore', file, '--last-state', ...target, '--peers', cluster.nodes.map(({ peer }) => peer).join()];
    const layout = () => cluster.layout(this.dice.pick(cluster.nodes));
    const first = spawn(cluster.newCommand, words, { stdio: 'ignore' });
    await until(now() + PATIENCE_MILLIS, async () => (await layout())?.shards?.some(({ leader }) => leader));
    await sleep(this.dice.between(200, 600));
    first.kill('SIGKILL');
    const from = now();
    await sleep(3000);
    const read = await exchange(cluster.nodes[0].http, 'POST', '/v1/reads', { queries: [{ channel: 'marbles' }] });
    const calls = load.record.filter(({ kind, arrived }) => kind === 'call' && arrived > from);
    this.expect('a half-loaded cluster answers no read and makes no call', read.status !== 200 && calls.length === 0);

    let [restored, tries, blows] = [false, 0, 0];
    const striking = (async () => {
      for (await sleep(1000); !restored && blows < 8; await sleep(this.dice.between(200, 900))) {
        const node = this.dice.pick(cluster.nodes);
        await this.recovered();
        if (++blows % 3 > 0) await this.frozen([node], () => sleep(1500));
        else await this.restart([node], () => {}).then(() => this.untilLive(node));
      }
    })();
    while (!restored && ++tries <= 5) restored = await succeeds(...words);
    await striking;
    this.note(`the restore took ${tries} more runs of its command, under ${blows} faults`);
    this.expect('the restore succeeds', restored);
  }
}

async function restore(trial) {
  const { cluster, load } = trial;
  await cluster.up(3, 3);
  await trial.begin();
  await load.ballast(8000, 2000);
  await trial.park();
  load.stop();
  await trial.suffer({ 'restore under faults': () => trial.replace() });
  Object.assign(load, { holds: false, era: 'w' });
  load.start();
  await trial.suffer(trial.usual('kill a minority', 'kill all'));
  return trial.end();
}

const PARTS = {
  async rough(trial) {
    await trial.cluster.up(5, 3);
    await trial.begin();
    await trial.load.ballast(1500, 20_000);
    trial.load.start();
    await sleep(10_000);
    await trial.suffer({
      ...trial.usual('kill a minority', 'freeze a minority', 'cut off the sequencer', 'old-disk trap', 'wipe a minority', 'kill all'),
      'drain two nodes during a resharding': () => trial.drainWhileResharding(20),
    });
    return trial.end();
  },

  async drain(trial) {
    await trial.cluster.up(5, 3, [], 3);
    await trial.begin();
    await trial.load.ballast(1000, 60_000);
    trial.load.start(['job', 'tally', 'marble', 'lock', 'read']);
    await sleep(3000);
    await trial.suffer({ 'drain two nodes during a resharding': () => trial.drainWhileResharding(24), ...trial.usual('kill a minority') });
    return trial.end(['rough-calls', 'rough-effects', 'rough-order', 'rough-failures', 'rough-ends']);
  },

  'parked-read-only': (trial) => PARTS.parked(trial, { byTheManual: true }),

  async parked(trial, { byTheManual } = {}) {
    const { cluster, load } = trial;
    await cluster.up(3, 3);
    await trial.begin();
    await trial.park();
    load.era = 'mixed';
    const [first] = cluster.nodes;
    const before = (await cluster.layout(first)).format;
    const upgrade = { kind: 'fault', name: 'stop all for an upgrade' };
    const target = ['--cluster', trial.urls()];
    const backup = `${cluster.dir}/before.backup`;
    const step = async (command, ...words) => {
      const complaint = await run(command, words).then(() => '', ({ stdout, stderr }) => `: ${(stdout + stderr).slice(-2000)}`);
      trial.expect(`the step '${words[0]}' succeeds${complaint}`, !complaint);
    };
    if (byTheManual) {
      await step(cluster.command, 'backup', backup, ...target);
      await step(cluster.newCommand, 'upgrade', '--check', backup);
    }
    await trial.during(upgrade, async () => {
      if (byTheManual) await step(cluster.command, 'read-only', ...target).then(() => sleep(2500));
      await Promise.all(cluster.nodes.map((node) => cluster.stop(node)));
      upgrade.stopped = now();
      for (const node of cluster.nodes) node.command = cluster.upgraded(node);
      cluster.start(cluster.nodes);
      trial.expect('all are ready after the upgrade', await trial.untilReady());
      if (byTheManual) await step(cluster.newCommand, 'read-only', '--undo', ...target);
    });
    const isNewest = (layout) => layout?.nodes.every(({ maxFormat }) => maxFormat === layout.format);
    trial.expect('the newest format is switched on', await until(now() + PATIENCE_MILLIS, async () => isNewest(await cluster.layout(first))));
    await sleep(2000);
    trial.note(`from format ${before} to ${(await cluster.layout(first))?.format}`);
    Object.assign(load, { holds: false, era: 'w' });
    load.start();
    await sleep(5000);
    await trial.suffer(trial.usual('kill a minority', 'kill all'));
    return trial.end();
  },

  async forgetful(trial) {
    const { cluster, load } = trial;
    await cluster.up(5, 3, ['--journal-retention=1s', '--outcome-retention=5s']);
    await trial.begin();
    // The triggers are stored under the empty key.
    const { shard } = (await load.client.insist({ op: 'place' }, 'GET', '/v1/placement?key=')).answer;
    load.forgetful = true;
    load.start(['parent', 'job', 'read'], 6);
    await sleep(5000);
    const killing = [(nodes) => cluster.kill(nodes), (nodes) => cluster.start(nodes)];
    await trial.suffer({
      "kill two of the triggers' shard for long": () => trial.longOutage(shard, ...killing),
      'kill two of a shard for long': () => trial.longOutage(undefined, ...killing),
      'freeze two of a shard for long': () => trial.longOutage(undefined, (nodes) => cluster.signal(nodes, 'SIGSTOP'), (nodes) => cluster.signal(nodes, 'SIGCONT')),
      'cut off two of a shard for long': () => trial.longOutage(undefined, (nodes) => cluster.cutOff(nodes), cluster.heal),
    });
    return trial.end(['rough-calls', 'rough-effects', 'rough-order', 'rough-failures', 'rough-ends']);
  },

  restore,
  'old-backup': restore,

  async power(trial) {
    const { cluster, load, dice } = trial;
    await cluster.up(3, 3);
    await trial.refit(fitDisk);
    await trial.begin();
    load.start();
    await sleep(8000);
    const cut = (count) => () => sleep(dice.between(1000, 4000)).then(() => trial.cutPower(dice.shuffled(cluster.nodes).slice(0, count)));
    await trial.suffer({
      'cut the power of all': cut(3),
      'cut the power of one': cut(1),
      'cut the power of two': cut(2),
      'cut the power of all, and again as they recover': () => cut(3)().then(() => trial.untilLive(cluster.nodes[0])).then(cut(3)),
      'cut the power of all during a resharding': () => load.client.insist({ op: 'reshard' }, 'PUT', '/v1/admin/shards', { shards: 12 }).then(cut(3)),
    });
    return trial.end();
  },

  /** It has no schedule, since the documents let that follow one node's wall clock. */
  async clocks(trial) {
    const { cluster, load } = trial;
    await cluster.up(3, 3);
    await trial.refit(fitClock);
    await trial.begin({ schedule: false });
    load.start();
    await sleep(8000);
    const jump = (seconds, then) => async () => {
      setClock(trial.minority()[0], seconds);
      await sleep(6000);
      await then?.();
    };
    await trial.suffer({
      'a clock jumps an hour ahead': jump(3600),
      'a clock jumps a day back, and its node is killed': jump(-DAY_SECONDS, trial.plan['kill a minority']),
      'a clock jumps past all retentions, and its node freezes': jump(30 * DAY_SECONDS, trial.plan['freeze a minority']),
      'a clock jumps a year back, and all are killed': jump(-365 * DAY_SECONDS, trial.plan['kill all']),
      'all clocks are set right': () => cluster.nodes.forEach((node) => setClock(node, 0)),
    });
    const isOff = ({ request, arrived }) => request?.what === 'stamp' && Math.abs(Date.parse(request.text.split(' ')[0]) - arrived) > 1_000_000;
    trial.expect('a program has read a clock that had jumped', load.record.some(isOff));
    return trial.end();
  },
};

export const ROUGH_PARTS = Object.keys(PARTS);

/** Returns the lines of the record. */
export function roughTrial(name, cluster, seed, deadline) {
  const trial = new RoughTrial(cluster, seed, deadline);
  return Promise.race([PARTS[name](trial), sleep(deadline + 5000 - now()).then(() => trial.close(false))]);
}
