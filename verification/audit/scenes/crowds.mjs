// The brief's failures at scale, and more work than a cluster can take.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { equal, now, range, sleep, sum } from '../rig/basics.mjs';
import { isUnknown } from '../rig/http.mjs';
import { inPool, putOf, within } from './stage.mjs';

const CROWD = 5000;
const IN_FLIGHT = 2200;
const WIDTH = 200;

const seconds = (from) => ((now() - from) / 1000).toFixed(1);
const namesOf = (rows) => rows.flatMap(({ tuple, count }) => range(count).map(() => tuple.name)).sort();
const committed = (statuses) => statuses.filter(({ state }) => state === 'committed');
const byPosition = (a, b) => (a.position < b.position ? -1 : 1);

/** Parks a crowd on one key, lets `meanwhile` work there, and kills the key's leader before and during the release. */
async function crowd(stage, type, key, meanwhile) {
  const ids = range(CROWD).map((index) => `${key}-${index}`);
  await inPool(ids, WIDTH, (id, index) => stage.start(id, type, key, `${key}${index % 50}`));
  await stage.untilAtGates(ids);
  stage.expect(await stage.inTime(10, meanwhile()), `B8: waiting workflows keep a transaction from committing on ${key}`);
  const shard = await stage.shardOf(`key=${key}`);
  const strike = async () => {
    let leader;
    await within(30, async () => (leader = stage.nodeOf((await stage.layout()).shards[shard].leader)));
    await stage.kill(leader);
    await sleep(1000);
    stage.revive(leader);
  };
  await strike();
  await stage.untilReady();
  const from = now();
  await inPool(ids, WIDTH, (id, index) => Promise.all([stage.open(id), index === CROWD / 2 && strike()]));
  const statuses = await inPool(ids, WIDTH, (id) => stage.end(id));
  stage.note(`${key}: ${committed(statuses).length} of ${CROWD} committed in ${seconds(from)} s, with at most ${Math.max(...statuses.map(({ rewinds }) => rewinds))} rewinds`);
  const places = committed(statuses).sort(byPosition).flatMap(({ rewinds }, place) => (rewinds > 0 ? [place + 1] : []));
  if (places.length > 0) stage.note(`${key}: ${places.length} of those were rewound, from place ${places[0]} to ${places.at(-1)} of the order`);
  await stage.untilReady();
  await stage.expectNoHolds();
  return statuses;
}

async function sale(stage, key, units) {
  await stage.transact({ put: [putOf('stock', key, {}, units + 1)] });
  const statuses = await crowd(stage, 'buy', key, () => stage.transact({ take: [{ channel: 'stock', key, match: {} }] }));
  const buyers = committed(statuses);
  const last = buyers.toSorted(byPosition).at(-1).position;
  stage.expect(buyers.length === units && (await stage.rows('stock', key)).length === 0, `B8: ${buyers.length} bought the ${units} units of ${key}`);
  stage.expect(statuses.every(({ state, reason, position }) => state === 'committed' || (reason === 'sold-out' && position > last)), `R7: an abort on ${key} is not true`);
  stage.expect(buyers.every(({ id, result }) => result === `for ${id}`), 'R9: a result has another answer than its own');
  stage.expect(equal(namesOf(await stage.rows('sold')).filter((id) => id.startsWith(key)), buyers.map(({ id }) => id).sort()), `B2: the receipts of ${key} are not its buyers'`);
  return statuses;
}

/** Two nodes whose loss stops one shard, and a home whose leader can then die without stopping the home or the control group. */
function castOf({ nodes, shards, sequencer }) {
  const survives = (lost) => ({ replicas }) => 2 * replicas.filter((id) => lost.includes(id)).length < replicas.length;
  for (const pair of nodes.flatMap((a) => nodes.filter((b) => a.id < b.id).map((b) => [a.id, b.id]))) {
    const stopped = shards.find((shard) => !survives(pair)(shard));
    const home = shards.find(({ replicas, leader }) => !replicas.some((id) => pair.includes(id)) && survives([...pair, leader])(sequencer));
    if (stopped && home) return { pair, stopped, home };
  }
  assert.fail('no layout for this scene');
}

async function firstNames(stage, prefix, kind, shard, count) {
  const names = [];
  for (let from = 0; names.length < count; from += 500) {
    const batch = range(500).map((index) => `${prefix}${from + index}`);
    const shards = await inPool(batch, 50, (name) => stage.shardOf(`${kind}=${name}`));
    names.push(...batch.filter((_, index) => shards[index] === shard));
  }
  return names.slice(0, count);
}

async function lostCoordinator(stage, round, withSuccessor) {
  const { pair, stopped, home } = castOf(await stage.layout());
  const [[from], [to], [aside]] = await Promise.all([[`from${round}-`, home], [`to${round}-`, stopped], [`aside${round}-`, home]].map(([prefix, { id }]) => firstNames(stage, prefix, 'key', id, 1)));
  const [bystanders, ids] = [await firstNames(stage, `by${round}-`, 'workflow', home.id, 20), await firstNames(stage, `c${round}-`, 'workflow', home.id, IN_FLIGHT)];
  await stage.transact({ put: [putOf('stock', from, {}, IN_FLIGHT), putOf('stock', aside, {}, bystanders.length)] });
  await inPool(ids, WIDTH, (id) => stage.start(id, 'buy', from, to));
  await stage.untilAtGates(ids);
  let isReading = true;
  const reading = (async () => {
    for (; isReading; await sleep(200)) {
      const { status, answer } = await stage.send(stage.dice.pick(stage.present()), 'POST', '/v1/reads', { queries: [{ channel: 'stock', key: from }, { channel: 'sold', key: to }], limit: 10_000 });
      if (status === 200) stage.expect(sum(answer.results.flat().map(({ count }) => count)) === IN_FLIGHT, `B9: a commit is half applied at ${answer.position}`);
    }
  })();

  const frozen = pair.map(stage.nodeOf);
  stage.freeze(...frozen);
  await inPool(ids, WIDTH, stage.open);
  let shard;
  await within(20, async () => (shard = (await stage.layout()).shards[home.id]).committing >= 2000);
  stage.expect(shard.committing >= 2000, `the scene had only ${shard.committing} commits in flight`);
  const passing = Promise.all(bystanders.map(async (id) => {
    await stage.start(id, 'buy', aside, aside);
    await within(60, () => stage.gates.has(id));
    await stage.open(id);
    assert.equal((await stage.end(id)).state, 'committed');
  }));
  stage.expect(await stage.inTime(15, passing), 'R17: workflows that need no missing shard did not commit in 15 s');
  const early = await inPool(ids.slice(0, 300), 50, (id) => stage.ask('GET', `/v1/workflows/${id}`));
  stage.expect(early.every(({ state }) => state === 'running'), 'B5: a workflow ended while its shard had no majority');

  // The commits begin to move again just as their coordinator dies.
  const leader = stage.nodeOf(shard.leader);
  stage.thaw(...frozen);
  await sleep(stage.choices.between(0, 400));
  await stage.kill(leader);
  const death = now();
  if (withSuccessor) {
    let next;
    await within(30, async () => ![null, leader.id].includes((next = (await stage.layout()).shards[home.id].leader)));
    await stage.kill(stage.nodeOf(next));
    stage.revive(stage.nodeOf(next));
  }
  const statuses = await inPool(ids, WIDTH, (id) => stage.end(id));
  stage.note(`${shard.committing} commits were in flight, and all had ended ${seconds(death)} s after the death of their coordinator${withSuccessor ? ' and its successor' : ''}`);
  stage.expect(committed(statuses).length === IN_FLIGHT && new Set(statuses.map(({ position }) => position)).size === IN_FLIGHT, 'B9: not all committed at a position of their own');
  stage.expect(equal(namesOf(await stage.rows('sold', to)), ids.toSorted()) && (await stage.rows('stock', from)).length === 0, 'B9: effects are missing or doubled');
  await stage.expectNoHolds();
  stage.revive(leader);
  await stage.untilReady();
  const again = await inPool(ids, WIDTH, (id) => stage.end(id));
  stage.expect(again.every(({ position }, index) => position === statuses[index].position), 'R1: an outcome changed');
  isReading = false;
  await reading;
}

/** Starts workflows from `width` clients that never back off, and then holds the cluster to each 202 and each 429. */
async function flood(stage, name, width, millis, modeOf, meanwhile) {
  const answers = new Map();
  const end = now() + millis;
  let next = 0;
  await Promise.all([meanwhile?.(), ...range(width).map(async () => {
    while (now() < end) {
      const id = `${name}-${next++}`;
      const { status } = await stage.send(stage.dice.pick(stage.present()), 'PUT', `/v1/workflows/${id}`, { type: 'heavy', input: { key: `f${next % 64}`, mode: modeOf() } });
      answers.set(id, status);
      if (status === 0) await sleep(100);
    }
  })]);
  const idsWith = (test) => [...answers].filter(([, status]) => test(status)).map(([id]) => id);
  const [accepted, refused, unknown] = [idsWith((status) => status === 202), idsWith((status) => status === 429), idsWith((status) => isUnknown({ status }))];
  stage.expectNoCrash();
  stage.revive(...stage.dead);
  const from = now();
  const statuses = await inPool(accepted, 50, (id) => stage.end(id));
  stage.note(`${name}: ${accepted.length} accepted, ${refused.length} refused and ${unknown.length} unknown. All had ended ${seconds(from)} s after the flood`);
  stage.expect(refused.length > 0, `the flood ${name} was no overload`);
  stage.expect(committed(statuses).length === accepted.length, `R19: accepted work ended as ${JSON.stringify(statuses.find(({ state }) => state !== 'committed'))}`);
  const receipts = namesOf(await stage.rows('sold'));
  const sold = new Set(receipts);
  stage.expect(sold.size === receipts.length && accepted.every((id) => sold.has(id)), `B1: receipts of ${name} are missing or doubled`);
  stage.expect(!refused.some((id) => sold.has(id)), `R4: a start of ${name} got 429, and committed`);
  await stage.untilReady();
}

const smallHeaps = (stage) => stage.up(3, 3, [], 8, ['-Xmx512m']);

export const CROWDS = {
  async 'B8, W9: 5,000 wait for one item, with enough stock and with too little'(stage) {
    await stage.up(3, 3);
    await sale(stage, 'ample', CROWD);
    await sale(stage, 'scarce', CROWD / 5);
  },
  async 'W9: with a hundred times the stock, and no fault, nobody is rewound'(stage) {
    await stage.up(3, 3);
    for (const key of ['first', 'second']) {
      await stage.transact({ put: [putOf('stock', key, {}, 100 * CROWD)] });
      const ids = range(CROWD).map((index) => `${key}-${index}`);
      const rewound = (statuses) => statuses.filter(({ rewinds }) => rewinds > 0).map(({ id }) => id);
      await inPool(ids, WIDTH, (id, index) => stage.start(id, 'buy', key, `${key}${index % 50}`));
      await stage.untilAtGates(ids);
      const early = rewound(await inPool(ids, WIDTH, (id) => stage.ask('GET', `/v1/workflows/${id}`)));
      await inPool(ids, WIDTH, stage.open);
      const all = rewound(await inPool(ids, WIDTH, (id) => stage.end(id)));
      stage.expect(all.length === 0, `W9: ${all.length} were rewound, ${early.length} of them before their gate: ${all.slice(0, 10)}`);
    }
  },
  async 'B8, W9: 5,000 wait to change one counter'(stage) {
    await stage.up(3, 3);
    await stage.transact({ put: [putOf('counters', 'counter', { number: -1 })] });
    const change = { take: [{ channel: 'counters', key: 'counter', match: {} }], put: [putOf('counters', 'counter', { number: 0 })] };
    const statuses = await crowd(stage, 'increment', 'counter', () => stage.transact(change));
    stage.expect(equal(committed(statuses).sort(byPosition).map(({ result }) => result), range(CROWD)), 'B3: the counter was not counted up in the order of the positions');
    stage.expect(equal((await stage.rows('counters')).map(({ tuple }) => tuple.number), [CROWD]), 'B1: the counter ends at another number');
  },
  async 'B9, B5, R17: a coordinator dies with 2,000 commits in flight'(stage) {
    await stage.up(7, 3, ['--rebuild-after=10m'], 12);
    await lostCoordinator(stage, 1, false);
    await lostCoordinator(stage, 2, true);
  },
};

export const FLOODS = {
  async 'R19: a flood of busy workflows on a cold cluster, with a kill'(stage) {
    const [node] = await smallHeaps(stage);
    await flood(stage, 'busy', 3000, 20_000, () => 'busy', () => sleep(6000).then(() => stage.kill(node)).then(() => stage.revive(node)));
  },
  async 'R19: floods of large inputs, large answers and large memories'(stage) {
    await smallHeaps(stage);
    const input = randomBytes(450_000).toString('base64');
    await flood(stage, 'inputs', 200, 8000, () => input);
    await flood(stage, 'answers', 300, 4000, () => 'answer');
    await flood(stage, 'hoards', 2000, 15_000, () => 'hoard');
  },
  async 'R17, R19: a flood while some shards have no majority'(stage) {
    await stage.up(5, 3, ['--rebuild-after=10m'], 8, ['-Xmx512m']);
    const { shards, sequencer } = await stage.layout();
    const pairs = shards.flatMap(({ replicas }) => replicas.map((id) => replicas.filter((other) => other !== id)));
    const pair = pairs.find((ids) => 2 * ids.filter((id) => sequencer.replicas.includes(id)).length < sequencer.replicas.length);
    const sound = shards.find(({ replicas }) => !pair.every((id) => replicas.includes(id)));
    const [[key], ids] = [await firstNames(stage, 'k', 'key', sound.id, 1), await firstNames(stage, 'by', 'workflow', sound.id, 10)];
    await stage.kill(...pair.map(stage.nodeOf));
    const input = randomBytes(75_000).toString('base64');
    await flood(stage, 'backlog', 300, 25_000, () => input, async () => {
      await sleep(27_000);
      const passing = Promise.all(ids.map((id) => stage.start(id, 'heavy', key).then(() => stage.end(id))));
      stage.expect(await stage.inTime(45, passing), 'R17: workflows that need no missing shard did not commit in the 45 s after a flood');
    });
  },
};
