// Long histories, what a checkpoint brings back, and the rewinds that are hardest to follow.
import { equal, groupBy, range, sleep } from '../rig/basics.mjs';
import { putOf } from './stage.mjs';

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
  async 'W1, B4: a rewind that shifts items pays nobody twice, and keeps the winner of a race'(stage) {
    await stage.up(3, 3);
    const jobs = ['items', 'loop', 'indexes', 'deep items', 'race of calls', 'race with a timer'].flatMap((mode) => range(4).map((index) => ({ mode, id: `${mode.replaceAll(' ', '-')}-${index}`, isEarly: index < 2 })));
    await Promise.all(jobs.map(async ({ id, mode }) => {
      await stage.transact({ put: (mode.startsWith('race') ? ['quick'] : ['b', 'c', 'd']).map((name) => seatOf(id, name)) });
      await stage.start(id, mode.startsWith('race') ? 'races' : 'pays', id, mode);
    }));
    await stage.untilAtGates(jobs.map(({ id }) => id));
    const rewind = async ({ id, mode }) => {
      await stage.transact(mode.startsWith('race') ? { take: [{ channel: 'seats', key: id, match: {} }], put: [seatOf(id, 'slow')] } : { put: [seatOf(id, 'a')] });
      await stage.open(id);
      const { state, reason, rewinds } = await stage.end(id);
      stage.expect(state === 'committed' && rewinds > 0, `${id} is ${state} ${reason}, after ${rewinds} rewinds`);
      const onces = stage.calls.filter(({ workflow, path }) => workflow === id && path.endsWith('/once'));
      const twice = [...groupBy(onces, ({ what }) => what)].filter(([, sends]) => sends.length > 1);
      stage.expect(twice.length === 0, `W1: ${id} sent ${twice.map(([what, sends]) => `"${what}" with ${sends.map(({ text }) => text).join(' and then ')}`).join('; ')}`);
    };
    await Promise.all(jobs.filter(({ isEarly }) => isEarly).map(rewind));
    await restartAll(stage);
    await Promise.all(jobs.filter(({ isEarly }) => !isEarly).map(rewind));
  },
};
