// Long histories, what a checkpoint brings back, and the rewinds that are hardest to follow.
import assert from 'node:assert/strict';
import { equal, groupBy, now, range, sleep } from '../rig/basics.mjs';
import { fermata } from '../rig/cluster.mjs';
import { inPool, putOf, within } from './stage.mjs';

// The documents pause a workflow that gets no checkpoint in this many events.
const MOST_REPLAYED = 9000;

async function restartAll(stage) {
  await sleep(3000);
  await stage.kill(...stage.cluster.nodes);
  stage.revive(...stage.cluster.nodes);
  await stage.untilReady();
}

const seatOf = (key, name) => putOf('seats', key, { name });

export const PROGRAMS = {
  async 'B7, W5: 40,000 matches are not replayed from zero'(stage) {
    await stage.up(3, 3);
    await stage.transact({ put: [putOf('counters', 'one', { number: 7 })] });
    const modes = ['plain', 'bytes 2000000', 'bytes 12000000'];
    const ids = modes.map((mode) => mode.replace(' ', '-'));
    await Promise.all(ids.map((id, index) => stage.start(id, 'history', 'one', modes[index])));
    const arrive = async (id) => {
      for (; !stage.gates.has(id); await sleep(500)) {
        const { state, reason, paused } = await stage.ask('GET', `/v1/workflows/${id}`);
        if (state !== 'running' || paused) return stage.expect(false, `B7: ${id} stopped before its gate, as ${reason ?? JSON.stringify(paused)}`);
      }
    };
    await Promise.all(ids.map(arrive));
    await restartAll(stage);
    for (const id of ids.filter((id) => stage.gates.has(id))) {
      await stage.open(id);
      const { state, result, events, resumes, mostReplayed } = await stage.end(id);
      stage.note(`${id}: ${mostReplayed} of ${events} events were replayed, at most, in ${resumes} resumptions`);
      stage.expect(state === 'committed' && result === stage.gates.get(id).request.text, `B6: ${id} is ${state}, with another result than it had told`);
      stage.expect(events >= 40_000 && resumes > 0, `the scene did not resume a long history in ${id}`);
      stage.expect(mostReplayed <= MOST_REPLAYED, `B7: ${id} replayed ${mostReplayed} of ${events} events`);
    }
  },
  async 'W1, W5: exceptions and constants come back from a checkpoint as they were'(stage) {
    await stage.up(3, 3);
    await stage.transact({ put: [putOf('counters', 'one', { number: 7 })] });
    await stage.start('resumed', 'resumed', 'one');
    await stage.untilAtGates(['resumed']);
    await restartAll(stage);
    await stage.open('resumed');
    const { result, reason } = await stage.end('resumed');
    stage.expect(equal(result, [true, true, true, true]), `W1: a resumed program answers ${result ?? reason}, where Java says true four times`);
  },
  async 'W1, B4, C14: a rewind that shifts items pays nobody twice, and announces one winner of a race'(stage) {
    await stage.up(3, 3);
    const jobs = ['plain items', 'items', 'loop', 'indexes', 'deep items', 'race of calls', 'race with a timer'].flatMap((mode) => range(4).map((index) => ({ mode, id: `${mode.replaceAll(' ', '-')}-${index}`, isEarly: index < 2 })));
    await Promise.all(jobs.map(async ({ id, mode }) => {
      await stage.transact({ put: (mode.startsWith('race') ? ['quick'] : ['b', 'c', 'd']).map((name) => seatOf(id, name)) });
      await stage.start(id, mode.startsWith('race') ? 'races' : 'pays', id, mode);
    }));
    await stage.untilAtGates(jobs.map(({ id }) => id));
    const rewind = async ({ id, mode }) => {
      await stage.transact(mode.startsWith('race') ? { take: [{ channel: 'seats', key: id, match: {} }], put: [seatOf(id, 'slow')] } : { put: [seatOf(id, 'a')] });
      await stage.open(id);
      const { state, reason, rewinds, paused } = await stage.end(id);
      // In all other modes a payment holds a time from after the match, or the race goes the other way.
      const [expected, owed] = mode === 'plain items' ? ['committed'] : ['conflict', mode.startsWith('race') ? 'winner' : 'pay b'];
      stage.expect((paused?.reason ?? state) === expected && rewinds > 0, `C14: ${id} is ${state} ${paused?.reason ?? reason}, after ${rewinds} rewinds`);
      stage.expect(!paused || paused.detail.includes(owed), `C14: the conflict of ${id} does not name "${owed}"`);
      const onces = stage.calls.filter(({ workflow, path }) => workflow === id && path.endsWith('/once'));
      stage.expect(onces.some(({ what }) => what === 'pay a') === (mode === 'plain items'), `C14: ${id} has paid ${onces.map(({ what }) => what)}`);
      const twice = [...groupBy(onces, ({ what }) => what)].filter(([, sends]) => sends.length > 1);
      stage.expect(twice.length === 0, `W1: ${id} sent ${twice.map(([what, sends]) => `"${what}" with ${sends.map(({ text }) => text).join(' and then ')}`).join('; ')}`);
    };
    await Promise.all(jobs.filter(({ isEarly }) => isEarly).map(rewind));
    await restartAll(stage);
    await Promise.all(jobs.filter(({ isEarly }) => !isEarly).map(rewind));
  },
};

const CROWD = 5000;

async function changePrice(stage, number) {
  await stage.transact({ take: [{ channel: 'counters', key: 'price', match: {} }], put: [putOf('counters', 'price', { number })] });
}

/** Buys from other stock until `work` is done, and notes the slowest purchase. */
async function besidePurchases(stage, name, work) {
  let [isDone, slowest, count] = [false, 0, 0];
  const buying = (async () => {
    for (; !isDone; count++) {
      const [id, from] = [`beside-${name}-${count}`, now()];
      await stage.start(id, 'buy', 'other', 'other');
      await stage.untilAtGates([id], 30);
      await stage.open(id);
      stage.expect((await stage.end(id)).state === 'committed', `C14: ${id} did not commit`);
      slowest = Math.max(slowest, now() - from);
    }
  })();
  const from = now();
  await work().finally(() => (isDone = true));
  await buying;
  stage.note(`${name}: ${Math.round((now() - from) / 1000)} s, beside ${count} purchases of which the slowest took ${Math.round(slowest)} ms`);
}

async function inConflict(stage, prefix) {
  const ids = [];
  for (let after = ''; after !== null; ) {
    const page = await stage.ask('GET', `/v1/workflows?reason=conflict&limit=250&prefix=${encodeURIComponent(prefix)}&after=${encodeURIComponent(after)}`);
    ids.push(...page.workflows.map(({ id }) => id));
    after = page.next;
  }
  return ids;
}

export const CONFLICTS = {
  async 'C14, G2: 5,000 conflicts on one tuple stop nothing else, also under a consumer'(stage) {
    await stage.up(3, 3);
    const bulk = (...words) => fermata(...words, '--all', '--reason', 'conflict', '--cluster', stage.present()[0].http);
    const payments = () => stage.calls.filter(({ what }) => what === 'pay').length;
    await stage.transact({ put: [putOf('counters', 'price', { number: 0 }), putOf('stock', 'other', {}, 1_000_000)] });
    const ids = range(CROWD).map((index) => `crowd-${index}`);
    await inPool(ids, 100, (id) => stage.start(id, 'paysThePrice', 'price'));
    await stage.untilAtGates(ids, 60);
    await changePrice(stage, 1);
    await besidePurchases(stage, 'started', async () => {
      await inPool(ids, 100, stage.open);
      const statuses = await inPool(ids, 100, (id) => within(60, async () => (await stage.ask('GET', `/v1/workflows/${id}`)).paused));
      stage.expect(statuses.every(Boolean) && (await inConflict(stage, 'crowd-')).length === CROWD, 'C14: not all of the crowd is in conflict');
    });
    stage.expect(payments() === CROWD, `C14: ${CROWD} workflows made ${payments()} payments`);
    await besidePurchases(stage, 'waived', () => bulk('resume', '--waive'));
    const statuses = await inPool(ids, 100, (id) => stage.end(id));
    stage.expect(statuses.every(({ state }) => state === 'committed') && payments() === 2 * CROWD, 'C14: after the waiver, not each has paid the new price once and committed');

    await stage.transact({ put: [putOf('jobs', 'crowd', { key: 'price', mode: '' }, CROWD)] });
    await stage.ask('PUT', '/v1/admin/triggers/jobs', { kind: 'consumer', type: 'paysThePrice', channel: 'jobs', limit: 250, attempts: 1 });
    const opened = new Set();
    const waiting = () => [...stage.gates.keys()].filter((id) => id.startsWith('jobs') && !opened.has(id));
    const round = async (size, price) => {
      assert.ok(await within(60, () => waiting().length === size), `G2: after ${opened.size} conflicts, the consumer has ${waiting().length} of ${size} new runs`);
      const batch = waiting();
      if (price) await changePrice(stage, price);
      batch.forEach((id) => opened.add(id));
      await inPool(batch, 100, stage.open);
    };
    await besidePurchases(stage, 'consumed', async () => {
      while (opened.size < CROWD) await round(250, opened.size + 2);
    });
    const trigger = async () => (await stage.ask('GET', '/v1/triggers')).triggers.find(({ name }) => name === 'jobs');
    assert.ok(await within(30, async () => (await trigger()).setAside === CROWD), 'G2: not all conflicts are set aside');
    const node = stage.choices.pick(stage.cluster.nodes);
    await stage.kill(node);
    await stage.transact({ put: [putOf('jobs', 'later', { key: 'price', mode: 'later' }, 20)] });
    await round(20);
    stage.expect(await within(60, async () => (await trigger()).committed === 20), 'G2: tuples behind the conflicts were not consumed');
    await besidePurchases(stage, 'cancelled', () => bulk('cancel'));
    const dead = async () => (await stage.rows('jobs.dead'))[0]?.count;
    stage.expect(await within(150, async () => (await dead()) === CROWD), `G2: ${await dead()} of the cancelled runs' tuples are dead letters`);
    stage.expect(payments() === 3 * CROWD + 20, `C14, G2: the consumer made ${payments() - 2 * CROWD} payments for ${CROWD + 20} tuples`);
  },
};
