// Clusters that must come back by themselves: reboots beside a node that is down, and full disks around a resharding.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import fs from 'node:fs';
import { equal, now, range, sleep } from '../rig/basics.mjs';
import { fermata, isAlive } from '../rig/cluster.mjs';
import { run } from '../rig/remote.mjs';
import { inPool, Ledger, putOf, within } from './stage.mjs';

const SERVICE_SECONDS = 45;
const STOCK = 1_000_000;

/** Workflows that buy from one stock or raise one of two counters. Each waits at a gate for a moment. */
class Errands {
  #ended = [];
  #isOpen = true;
  #workers;

  async open(stage) {
    this.stage = stage;
    await stage.transact({ put: [putOf('stock', 'item', {}, STOCK), ...range(2).map((index) => putOf('counters', `c${index}`, { number: 0 }))] });
    this.#workers = Promise.all(range(12).map((worker) => this.#work(worker)));
    this.#workers.catch(({ message }) => stage.expect(false, message));
    return this;
  }

  async #work(worker) {
    const { stage } = this;
    const [type, key] = worker < 4 ? ['increment', `c${worker % 2}`] : ['buy', 'item'];
    for (let turn = 0; this.#isOpen; turn++) {
      const id = `e${worker}-${turn}`;
      await stage.start(id, type, key, `s${worker}`);
      await within(Infinity, () => stage.gates.has(id));
      await sleep(stage.dice.between(0, 600));
      await stage.open(id);
      const status = await stage.end(id);
      stage.expect(status.state === 'committed', `R7: ${id} is ${JSON.stringify(status)}`);
      this.#ended.push({ ...status, id, key });
    }
  }

  async close() {
    const { stage } = this;
    this.#isOpen = false;
    assert.ok(await stage.inTime(60, this.#workers), 'R6: workflows have not ended a minute after the repair');
    const endedAt = (key) => this.#ended.filter((errand) => errand.key === key);
    for (const key of ['c0', 'c1']) {
      const seen = endedAt(key).sort((a, b) => (a.position < b.position ? -1 : 1)).map(({ result }) => result);
      stage.expect(equal(seen, range(seen.length)), `B3: ${key} was seen as ${seen}`);
      stage.expect(equal((await stage.rows('counters', key)).map(({ tuple, count }) => [tuple.number, count]), [[seen.length, 1]]), `B1: ${key} is not at ${seen.length}`);
    }
    const sold = (await stage.rows('sold')).flatMap(({ tuple, count }) => range(count).map(() => tuple.name));
    stage.expect(equal(sold.sort(), endedAt('item').map(({ id }) => id).sort()), 'B1, B2: the sales are not those that were acknowledged');
    stage.expect((await stage.rows('stock', 'item'))[0].count === STOCK - sold.length, 'B2: the stock does not fit the sales');
    stage.note(`${this.#ended.length} workflows`);
  }
}

async function underLoad(stage, play) {
  const [ledger, errands] = [new Ledger(stage), await new Errands().open(stage)];
  await sleep(2000);
  await play(stage, stage.choices.shuffled(stage.cluster.nodes)).catch(({ message }) => stage.expect(false, message));
  await ledger.close();
  await errands.close();
  await stage.expectNoHolds();
}

const withLoad = (shape, play) => (stage) => stage.up(...shape).then(() => underLoad(stage, play));

const withTokenStore = (count, play, ...shards) => (stage) => {
  fs.mkdirSync(`${stage.cluster.dir}-tokens`);
  return withLoad([count, count, [`--token-store=file:${stage.cluster.dir}-tokens`], ...shards], play)(stage);
};

async function waitsOf(stage) {
  const layout = await stage.cluster.layout(stage.present()[0]);
  const groups = layout ? [{ id: 'control', ...layout.sequencer }, ...layout.shards] : [];
  return JSON.stringify(groups.filter(({ leader, waiting }) => !leader || Object.keys(waiting ?? {}).length > 0).map(({ id, leader, replicas, waiting }) => ({ id, leader, replicas, waiting })));
}

async function expectService(stage, when) {
  if (!(await stage.serves(SERVICE_SECONDS))) assert.fail(`nothing is served for ${SERVICE_SECONDS} s ${when}: ${await waitsOf(stage)}`);
}

async function reboot(stage, node) {
  await stage.stop(node);
  await stage.powerOff(node);
  stage.revive(node);
}

async function repair(stage) {
  await stage.heal();
  stage.thaw(...stage.away);
  stage.revive(...stage.dead);
  await stage.untilReady();
}

const reshard = (stage, shards) => stage.ask('PUT', '/v1/admin/shards', { shards });
const shardsOf = async (stage) => (await stage.layout()).shards.length;

async function untilResharded(stage, shards) {
  if (!(await within(90, async () => (await shardsOf(stage)) === shards))) assert.fail(`N9: only ${await shardsOf(stage)} of ${shards} shards after 90 s: ${await waitsOf(stage)}`);
}

/** For each pause: one node goes, and after that pause another reboots. The pauses near 20 s meet the dropping of the first. */
const afterPauses = (how, pauses) => async (stage, nodes) => {
  for (const seconds of pauses) {
    const [absent, node] = stage.choices.shuffled(nodes);
    await stage[how](absent);
    await sleep(1000 * seconds);
    await reboot(stage, node);
    await expectService(stage, `after ${node.id} rebooted, ${seconds} s after the ${how} of ${absent.id}`);
    await repair(stage);
  }
};

async function inTurn(stage, others, times) {
  for (const turn of range(times)) {
    const node = turn < 2 ? others[0] : stage.choices.pick(others);
    await reboot(stage, node);
    await expectService(stage, `after reboot ${turn + 1}, of ${node.id}`);
    await sleep(stage.choices.between(0, 4000));
  }
}

/** Starts a node, and cuts its power as soon as another has logged that it is a learner. */
async function dieAsLearner(stage, node) {
  const mentions = () => stage.cluster.nodes.map(({ log }) => fs.readFileSync(log, 'utf8')).join().split(`learners [${node.id}]`).length;
  const [before, deadline] = [mentions(), now() + 60_000];
  stage.revive(node);
  for (; mentions() === before; await sleep(5)) assert.ok(now() < deadline, `the scene never saw ${node.id} as a learner`);
  await stage.powerOff(node);
  await sleep(2000);
}

export const CLEAN_REBOOTS = {
  'N4: a clean reboot at several moments after a kill': withLoad([3, 3], afterPauses('kill', [2, 0.5, 5, 18, 19.5, 21, 23])),
  'N4: a clean reboot just after a stop': withLoad([3, 3], afterPauses('stop', [2, 0.5, 0, 0])),
  'N4: a clean reboot just after a kill': withLoad([3, 3], afterPauses('kill', [0.2, 0, 0, 0])),
  'N4: a clean reboot beside a frozen node': withLoad([3, 3], afterPauses('freeze', [5, 2, 20])),
  'N4: the two that are left reboot in turn': withLoad([3, 3], async (stage, [absent, ...others]) => {
    await stage.kill(absent);
    await sleep(2000);
    await inTurn(stage, others, 8);
  }),
  'N4: a node reboots again while it starts': withLoad([3, 3], async (stage, [absent, node]) => {
    await stage.kill(absent);
    await sleep(2000);
    for (const turn of range(16)) {
      await reboot(stage, node);
      await sleep(600 + 100 * turn);
      await reboot(stage, node);
      await expectService(stage, `after ${node.id} rebooted again, ${600 + 100 * turn} ms after its start`);
    }
  }),
  'N4: a clean reboot after the absent node was back for a moment': withLoad([3, 3], async (stage, [absent, ...others]) => {
    await stage.kill(absent);
    for (const turn of range(10)) {
      const node = stage.choices.pick(others);
      await sleep(turn === 4 ? 25_000 : 1000);
      stage.revive(absent);
      await sleep(stage.choices.between(800, 2500));
      await stage.powerOff(absent);
      await sleep(2000);
      await reboot(stage, node);
      await expectService(stage, `after reboot ${turn + 1}, of ${node.id}`);
    }
  }),
  'N4: a clean reboot after a dropped node died while it is being taken back': withLoad([3, 3], async (stage, [absent, node]) => {
    await stage.kill(absent);
    await sleep(26_000);
    await dieAsLearner(stage, absent);
    await reboot(stage, node);
    await expectService(stage, 'after that reboot');
  }),
  'U2: a node that died as a learner does not go on with an old disk': withLoad([3, 3], async (stage, [absent, frail, witness]) => {
    await stage.kill(absent);
    await sleep(26_000);
    await dieAsLearner(stage, absent);
    await stage.stop(frail);
    await stage.powerOff(frail);
    await stage.cluster.copyDisk(frail);
    stage.revive(frail);
    await expectService(stage, 'after that reboot');
    await sleep(3000);
    await stage.kill(witness);
    await stage.powerOff(frail);
    await stage.spoilDisk(frail, 'old');
    stage.revive(frail, absent);
    await sleep(15_000);
  }),
  'N4: a clean reboot after a replaced node died while it gets replicas again': withLoad([4, 3], async (stage, [absent, ...others]) => {
    await stage.kill(absent);
    await sleep(26_000);
    await dieAsLearner(stage, absent);
    await inTurn(stage, others, 4);
  }),
  'N4: processes crash around a clean reboot, and no other machine reboots': withLoad([3, 3], async (stage, [absent, ...others]) => {
    const { choices } = stage;
    const crash = (node) => stage.kill(node).then(() => stage.revive(node));
    for (const turn of range(14)) {
      // The absent node returns before it is dropped, so that most reboots need a token.
      if (turn % 2 === 0) await repair(stage).then(() => stage.kill(absent)).then(() => sleep(2000));
      const [node, holder] = choices.shuffled(others);
      const way = choices.pick(['the holder crashes meanwhile', 'the holder stops meanwhile', 'the holder crashes afterwards', 'it crashes afterwards']);
      await stage.stop(node);
      await stage.powerOff(node);
      if (way === 'the holder crashes meanwhile') await crash(holder);
      if (way === 'the holder stops meanwhile') await stage.stop(holder).then(() => stage.revive(holder));
      stage.revive(node);
      if (way.endsWith('afterwards')) await sleep(choices.between(800, 2200)).then(() => crash(way.startsWith('it') ? node : holder));
      await expectService(stage, `after reboot ${turn + 1}, of ${node.id}, where ${way}`);
    }
  }),
  'N4: four of five reboot in turn': withLoad([5, 5], async (stage, [absent, ...others]) => {
    await stage.kill(absent);
    await sleep(2000);
    await inTurn(stage, others, 8);
  }),
  'N4, N7: clean reboots while a dead node is rebuilt on spare ones': withLoad([5, 3], async (stage, [absent, ...others]) => {
    await stage.kill(absent);
    await sleep(16_000);
    await inTurn(stage, others, 6);
  }),
  'N4, N9: a node dies during a resharding, and the others reboot': withLoad([3, 3, [], 2], async (stage, [absent, ...others]) => {
    await reshard(stage, 16);
    await within(60, async () => (await shardsOf(stage)) > 3);
    await sleep(stage.choices.between(0, 800));
    await stage.kill(absent);
    await sleep(2000);
    await inTurn(stage, others, 6);
    await repair(stage);
    await untilResharded(stage, 16);
  }),
};

/** `count` nodes die once there are `moment` shards. The resharding must end without them, and a backup must be possible again. */
const losing = (count, moment, blow = 'powerOff') => async (stage, nodes) => {
  const { leader } = (await stage.layout()).sequencer;
  const lost = nodes.toSorted((a, b) => (b.id === leader) - (a.id === leader)).slice(moment % 2).slice(0, count);
  await reshard(stage, 12);
  await within(60, async () => (await shardsOf(stage)) >= moment);
  await sleep(stage.choices.between(0, 400));
  await stage[blow](...lost);
  const [lostAt, shards] = [now(), await shardsOf(stage)];
  assert.ok(shards < 12, 'the scene came too late for the resharding');
  await expectService(stage, 'after the loss');
  await untilResharded(stage, 12);
  stage.note(`${lost.map(({ id }) => id)} died at ${shards} shards, and there were 12 after ${Math.round((now() - lostAt) / 1000)} s`);
  await expectService(stage, 'after the resharding');
  const backup = () => fermata('backup', `${stage.cluster.dir}/n0.old`, '--cluster', stage.present().map(({ http }) => http).join()).then(() => true, () => false);
  stage.expect(await within(30, backup), 'N9, O3: no backup can be taken after the resharding');
};

/** A node loses its power and its disk, and those that were dead return. Returns that node. */
async function loseAThird(stage) {
  const [absent, [third]] = [[...stage.dead], stage.present()];
  await stage.powerOff(third);
  await stage.spoilDisk(third, 'empty');
  stage.revive(...absent);
  return third;
}

export const LASTING_LOSSES = {
  'U1, N9: one of three nodes dies for good during a resharding': withLoad([3, 3, [], 2], losing(1, 3)),
  'U1, N9: one of five nodes, with five replicas, dies for good during a resharding': withLoad([5, 5, [], 2], losing(1, 3)),
  'U1, N9: the sequencer of three nodes dies for good as a resharding begins': withLoad([3, 3, [], 2], losing(1, 2)),
  'U1, N9: two of five nodes, with five replicas, die for good during a resharding': withLoad([5, 5, [], 2], losing(2, 4)),
  'U1, N7, N9: afterwards a second of five dies, and a third once the first is back': withLoad([5, 5, [], 2], async (stage, nodes) => {
    await losing(1, 3)(stage, nodes);
    const [first] = stage.dead;
    const [second, third] = stage.choices.shuffled(stage.present());
    await stage.kill(second);
    await expectService(stage, 'after the second death');
    stage.revive(first);
    await sleep(15_000);
    await stage.kill(third);
    await expectService(stage, `after the third death, 15 s after ${first.id} was started`);
  }),
  'U2, N9: afterwards the two that missed the splits meet only an old disk': withLoad([5, 5, [], 2], async (stage, nodes) => {
    await losing(2, 4)(stage, nodes);
    const [absent, [frail, ...witnesses]] = [[...stage.dead], stage.present()];
    await stage.copyDisk(frail);
    await sleep(3000);
    await stage.kill(frail, ...witnesses);
    await stage.spoilDisk(frail, 'old');
    stage.revive(frail, ...absent);
    await sleep(25_000);
  }),
  'B1, N15, U2: afterwards a third is lost for good, the two that missed the splits return, and the four wait for a blank third': withLoad([5, 5, [], 2], async (stage, nodes) => {
    await losing(2, 4)(stage, nodes);
    const third = await loseAThird(stage);
    // The four cannot tell that the third has committed nothing with the two, whose disks may be old copies.
    stage.expect(!(await stage.serves(SERVICE_SECONDS)), 'U2: two proven replicas and two that had lost power have served');
    const isTold = async () => (await waitsOf(stage)).includes(`from ${third.id}. Bring each back, or start a blank node`);
    stage.expect(await within(10, isTold), `the status does not say what to do about ${third.id}: ${await waitsOf(stage)}`);
    stage.revive(third);
    await expectService(stage, `after a blank node had taken the id ${third.id}`);
  }),
  'B1, N15: the same with a token store, where the four need nobody': withTokenStore(5, async (stage, nodes) => {
    await losing(2, 4)(stage, nodes);
    await sleep(30_000);
    await loseAThird(stage);
    await expectService(stage, 'after the two had returned');
  }, 2),
  'B1, N15: the same with no store, where the two were killed and their machines stayed up': withLoad([5, 5, [], 2], async (stage, nodes) => {
    await losing(2, 4, 'kill')(stage, nodes);
    await loseAThird(stage);
    await expectService(stage, 'after the two had returned');
  }),
};

/** Three nodes on disks of their own, with 120 MB of tuples. Whatever `write` adds is read back at the end. */
const onSmallDisks = (play) => async (stage) => {
  const nodes = await stage.up(3, 3, [], 2);
  for (const node of nodes) await stage.stop(node);
  for (const { data } of nodes) {
    fs.renameSync(data, `${data}.aside`);
    fs.mkdirSync(data);
    await run('mount', ['-t', 'tmpfs', '-o', 'size=2500m,mode=700', 'disk', data]);
    await run('cp', ['-a', `${data}.aside/.`, data]);
  }
  await repair(stage);
  const texts = [];
  const write = (count) => inPool(range(count), 2, () => {
    const index = texts.push(randomBytes(375_000).toString('base64')) - 1;
    return stage.transact({ put: [putOf('heavy', `k${index}`, { text: texts[index] })] });
  });
  try {
    await write(240);
    await underLoad(stage, (_, shuffled) => play(stage, shuffled, write));
    await inPool(texts, 4, async (text, index) => stage.expect(equal((await stage.rows('heavy', `k${index}`)).map(({ tuple, count }) => [tuple.text === text, count]), [[true, 1]]), `B1: k${index} has changed`));
  } finally {
    await stage.kill(...nodes);
    for (const { data } of nodes) await run('umount', ['--lazy', data]);
  }
};

function usedOf({ data }) {
  const { blocks, bfree, bsize } = fs.statfsSync(data);
  return (blocks - bfree) * bsize;
}

async function fill(stage, node, percent) {
  let used;
  // A disk cannot shrink below what a running node has written meanwhile.
  const shrink = () => run('mount', ['-o', `remount,size=${Math.ceil(((used = usedOf(node)) * 100) / percent)}`, node.data]).then(() => true, () => false);
  assert.ok(await within(20, shrink), 'the scene could not shrink a disk');
  stage.note(`${node.id} has ${used >> 20} MB on a disk that is ${percent}% full`);
}

const makeRoom = (node) => run('mount', ['-o', 'remount,size=2500m', node.data]);

/** Starts a node again whenever it exits, until it has been ready for 5 s. */
async function supervise(stage, node, seconds = 90) {
  let [exits, unreadyAt] = [0, now()];
  stage.revive(node);
  const isReady = await within(seconds, async () => {
    if (!isAlive(node) && ++exits) await sleep(1000).then(() => stage.revive(node));
    if ((await stage.send(node, 'GET', '/health/ready', undefined, { timeout: 2000 })).status !== 200) unreadyAt = now();
    return now() - unreadyAt > 5000;
  });
  stage.expect(isReady, `N1: ${node.id} is not ready after ${seconds} s and ${exits} exits, with ${usedOf(node) >> 20} MB used: ${await waitsOf(stage)}`);
  stage.note(`${node.id} exited ${exits} times, and now uses ${usedOf(node) >> 20} MB`);
  await makeRoom(node);
  if (!isAlive(node)) stage.dead.add(node);
}

/** The disks of `nodes` fill up until a node has exited, and get room again. */
async function overflow(stage, nodes, write) {
  for (const node of nodes) await fill(stage, node, 99.9);
  const writing = write(40);
  assert.ok(await within(60, () => !nodes.every(isAlive)), 'N6: no node exited');
  await sleep(3000);
  for (const node of nodes) await makeRoom(node);
  await sleep(1000);
  nodes.filter((node) => !isAlive(node)).forEach((node) => stage.dead.add(node));
  await repair(stage);
  await writing;
}

export const FULL_DISKS = {
  'N1, N9: a node dies during a resharding, and returns on a disk that is 70% full': onSmallDisks(async (stage, [node], write) => {
    await reshard(stage, 8);
    await within(60, async () => (await shardsOf(stage)) > 2);
    await stage.kill(node);
    await Promise.all([write(40), sleep(40_000)]);
    stage.note(`it returns to ${await shardsOf(stage)} shards`);
    await fill(stage, node, 70);
    await supervise(stage, node);
    await untilResharded(stage, 8);
  }),
  'N1, N9: a node goes just after a resharding, and returns much later on a disk that is 70% full': onSmallDisks(async (stage, [node], write) => {
    await reshard(stage, 8);
    await untilResharded(stage, 8);
    await stage.kill(node);
    await Promise.all([write(40), sleep(130_000)]);
    await fill(stage, node, 70);
    await supervise(stage, node);
  }),
  'N9: a resharding takes at most twice the space, and gives it back': onSmallDisks(async (stage, [node]) => {
    const megabytes = async () => parseInt((await run('du', ['-sm', `${node.data}/state`]).catch((partial) => partial)).stdout);
    await sleep(10_000);
    const sizes = [await megabytes()];
    await reshard(stage, 8);
    await untilResharded(stage, 8);
    for (const _ of range(13)) await sleep(sizes.length > 1 ? 10_000 : 0).then(async () => sizes.push(await megabytes()));
    stage.note(`the states took ${sizes[0]} MB before, and every 10 s afterwards ${sizes.slice(1).join(', ')}`);
    stage.expect(sizes.at(-1) < 2 * sizes[0], `two minutes after a resharding the states take ${sizes.at(-1)} MB, and before it ${sizes[0]}`);
  }),
  'N6, N9: one disk fills during a resharding, and all of them after it': onSmallDisks(async (stage, nodes, write) => {
    await reshard(stage, 8);
    await within(60, async () => (await shardsOf(stage)) > 2);
    await overflow(stage, nodes.slice(0, 1), write);
    await untilResharded(stage, 8);
    await overflow(stage, nodes, write);
  }),
  'N6, N9: a resharding fills all disks, and ends once there is room': onSmallDisks(async (stage, nodes) => {
    for (const node of nodes) await fill(stage, node, 90);
    await reshard(stage, 8);
    await sleep(20_000);
    for (const node of nodes) await makeRoom(node);
    await sleep(2000);
    nodes.filter((node) => !isAlive(node)).forEach((node) => stage.dead.add(node));
    stage.note(`${stage.dead.size} nodes had exited`);
    await repair(stage);
    await untilResharded(stage, 8);
  }),
};

/** Faults in any order, among an operator's own steps. Only the first node ever loses its disk. Afterwards all that was begun must end. */
async function doChores(stage, nodes) {
  const { choices } = stage;
  const running = () => nodes.filter((node) => !stage.dead.has(node));
  const command = (...words) => stage.inTime(3, fermata(...words, '--cluster', stage.present().map(({ http }) => http).join()).catch(() => {}));
  const spare = nodes.length > stage.cluster.replicas ? nodes.at(-1) : undefined;
  let shards = await shardsOf(stage);
  const steps = {
    kill: () => stage.kill(choices.pick(running())),
    power: () => stage.powerOff(choices.pick(running())),
    reboot: () => reboot(stage, choices.pick(running())),
    cut: () => stage.heal().then(() => stage.cutOff(choices.pick(nodes))),
    heal: () => stage.heal(),
    start: () => stage.revive(choices.pick([...stage.dead])),
    async pause() {
      const node = choices.pick(running());
      stage.freeze(node);
      await sleep(choices.between(500, 5000));
      stage.thaw(node);
    },
    async wipe() {
      await stage.powerOff(nodes[0]);
      await stage.spoilDisk(nodes[0], 'empty');
      stage.revive(nodes[0]);
    },
    async reshard() {
      const { status } = await stage.send(choices.pick(running()), 'PUT', '/v1/admin/shards', { shards: shards + 3 }, { timeout: 2000 });
      if (status > 0 && status < 300) shards += 3;
    },
    drain: () => command('drain', spare.id, ...(choices.chance(0.5) ? ['--undo'] : [])),
    backup: () => command('backup', `${stage.cluster.dir}/n0.old`),
  };
  for (let step = 0; step < 36; step++) {
    const faults = stage.dead.size < 2 && { kill: 1, power: 1, reboot: 3, pause: 1 };
    await steps[choices.weighted({ ...faults, cut: 0.7, heal: 2, wipe: 0.7, start: 3 * stage.dead.size ** 2, reshard: 3, drain: spare ? 2 : 0, backup: 0.7 })]();
    await sleep(choices.between(0, 2500));
  }
  await repair(stage);
  if (!(await within(90, async () => (await shardsOf(stage)) >= shards))) assert.fail(`N9: only ${await shardsOf(stage)} of ${shards} shards after 90 s: ${await waitsOf(stage)}`);
  stage.note(`it ended with ${await shardsOf(stage)} shards`);
  if (spare) stage.expect(await stage.inTime(60, fermata('drain', spare.id, '--cluster', nodes[0].http)), 'N8: a drain has not ended a minute after the repair');
}

export const CHORES = {
  'R6, N1, N9: faults among reshardings and backups, on three nodes': withLoad([3, 3, [], 2], doChores),
  'R6, N1, N8, N9: faults among reshardings, drains and backups, on five nodes': withLoad([5, 3, [], 2], doChores),
};

async function evict(stage, ...nodes) {
  await Promise.all(nodes.map((node) => stage.stop(node)));
  await stage.powerOff(...nodes);
}

export const EVICTIONS = {
  'N16: two are evicted and one returns, and a dead node returns empty after another was evicted': withLoad([3, 3], async (stage, [first, second]) => {
    await evict(stage, first, second);
    stage.revive(first);
    await expectService(stage, 'after one of two evicted nodes had returned');
    await repair(stage);
    await sleep(3000);
    await stage.powerOff(first);
    await stage.spoilDisk(first, 'empty');
    await sleep(2000);
    await evict(stage, second);
    stage.revive(first);
    await expectService(stage, 'after the dead node had returned empty');
  }),
  'N17, U2: with a token store all are evicted and two return, and a used token admits no old disk': withTokenStore(3, async (stage, [absent, frail, witness]) => {
    await evict(stage, absent, frail, witness);
    await stage.cluster.copyDisk(frail);
    stage.revive(frail, witness);
    await expectService(stage, 'after two of three evicted nodes had returned');
    await sleep(3000);
    await stage.kill(witness);
    await stage.powerOff(frail);
    await stage.spoilDisk(frail, 'old');
    stage.revive(frail, absent);
    stage.expect(!(await stage.serves(12)), 'U2: an old disk and a node that was behind have served');
  }),
};
