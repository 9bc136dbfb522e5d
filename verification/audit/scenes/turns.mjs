// Starts just after an ack, rewinds around timers and draws, migrations with open calls, and requests that a thawed node finds.
import assert from 'node:assert/strict';
import fs from 'node:fs';
import { equal, groupBy, now, range, sleep } from '../rig/basics.mjs';
import { fermata } from '../rig/cluster.mjs';
import { exchange } from '../rig/http.mjs';
import { compile, compileSource } from '../rig/programs.mjs';
import { inPool, putOf, within } from './stage.mjs';

const JAR = { headers: { 'content-type': 'application/java-archive' }, timeout: 60_000 };

const seatOf = (key, name) => putOf('seats', key, { name });
const takeOf = (channel, key, match = {}) => ({ channel, key, match });
const callsOf = (stage, id, what) => stage.calls.filter((call) => call.workflow === id && call.what === what);
const noticesOf = (stage, id) => stage.calls.filter(({ workflow, path }) => workflow === id && path.endsWith('/withdrawn'));
const told = ({ state, result, reason, paused }) => `${state} ${JSON.stringify(result ?? reason ?? paused) ?? ''}`;
const replaceSeat = (stage, id) => stage.transact({ take: [takeOf('seats', id, { name: 'b' })], put: [seatOf(id, 'a')] });

async function deploy(stage, jar) {
  const { status, answer } = await exchange(stage.cluster.nodes[0].http, 'POST', `/v1/admin/programs?service=desk=${stage.service}`, jar, JAR);
  assert.equal(status, 200, JSON.stringify(answer));
}

async function up(stage, ...shape) {
  const [jar] = await Promise.all([compile(stage.cluster.command, 'Turns'), stage.up(...shape)]);
  await deploy(stage, jar);
}

/** The final status, or that after `seconds`. */
async function endOf(stage, id, seconds = 20) {
  let status;
  await within(seconds, async () => (status = await stage.ask('GET', `/v1/workflows/${id}?wait=1s`)).state !== 'running' || status.paused);
  return status;
}

async function park(stage, id, type, mode, put = [seatOf(id, 'b')]) {
  await stage.transact({ put });
  await stage.start(id, type, id, mode);
  await stage.untilAtGates([id], 30);
}

/** Plays the cases side by side. Each gets its name, which is also its workflow's id and its key. */
function playAll(stage, cases) {
  return Promise.all(Object.entries(cases).map(([id, play]) => play(id).catch(({ message }) => stage.expect(false, `${id}: ${message}`))));
}

async function follow(stage, name, modes, count) {
  const failures = await inPool(range(count), 8, async (index) => {
    const [key, mode] = [`${name}-${index}`, modes[index % modes.length]];
    const isParent = mode.startsWith('parent');
    if (!isParent) await stage.transact({ put: [seatOf(key, 'a')] });
    await stage.start(key, 'follows', key, mode);
    const id = isParent ? (await stage.end(key)).result : key;
    if (isParent) await within(60, async () => (await stage.send(stage.dice.pick(stage.present()), 'GET', `/v1/workflows/${encodeURIComponent(id)}`)).status === 200);
    const status = await stage.end(encodeURIComponent(id));
    if (callsOf(stage, id, 'saw').some(({ text }) => text !== '1')) return `${mode}: a service was told of no seat`;
    return status.result === 'saw 1' ? null : `${mode}: ${told(status)}, after ${callsOf(stage, id, 'quote').length} calls for a quote`;
  });
  for (const [failure, cases] of groupBy(failures.filter(Boolean), (failure) => failure)) stage.expect(false, `B3: ${cases.length} of ${count / modes.length} ${name}, ${failure}`);
  stage.note(`${count} ${name} starts`);
}

function assertOwes(status, what) {
  assert.ok(status.paused?.reason === 'conflict' && status.paused.detail.includes(what), `C14: it owes "${what}", and is ${told(status)}`);
}

/** The changed item becomes the newest. Unless the items are sorted it moves, and so gets another random number. */
async function changedItem(stage, id, mode) {
  const orderOf = (name, status, version) => putOf('orders', id, { name, status, changed: 1000 * version, version });
  await stage.transact({ put: [orderOf('x', 'new', 1)] });
  await park(stage, id, 'changedItem', mode, [orderOf('y', 'new', 1)]);
  await stage.transact({ take: [takeOf('orders', id, { name: 'x' })], put: [orderOf('x', 'packed', 2)] });
  await stage.open(id);
  const status = await endOf(stage, id);
  assert.ok(['x', 'y'].every((name) => callsOf(stage, id, `pay ${name}`).length === 1), 'C5: an item that kept its name was paid twice');
  if (mode === 'sorted') assert.ok(status.state === 'committed', `W1: it is ${told(status)}`);
  else assertOwes(status, 'pay x');
}

async function earlyTimer(stage, id, mode) {
  await park(stage, id, 'timers', mode);
  const from = now();
  await (mode === 'loop' ? stage.transact({ put: [seatOf(id, 'a')] }) : replaceSeat(stage, id));
  await stage.open(id);
  await within(20, async () => (await stage.ask('GET', `/v1/workflows/${id}`)).paused);
  const waited = now() - from;
  assertOwes(await endOf(stage, id), 'pay b');
  assert.ok(waited >= 4000, `W4: a new item's sleep of 4 s ended after ${Math.round(waited)} ms`);
  assert.ok(callsOf(stage, id, 'pay a').length === 0, 'C14: the new item was paid while the old one was owed');
  const { paused } = await stage.ask('GET', `/v1/workflows/${id}`);
  await fermata('resume', id, '--waive', '--pause', paused.id, '--cluster', stage.present()[0].http);
  assert.equal((await endOf(stage, id)).state, 'committed');
  assert.ok(callsOf(stage, id, 'pay a').length === 1, 'C14: after the waiver, the new item was not paid once');
  assert.ok(callsOf(stage, id, 'pay b').length === 1, 'C5: the old item was paid again');
}

const rewinds = (stage) => ({
  'timer-in-loop': (id) => earlyTimer(stage, id, 'loop'),
  'timer-in-fork': (id) => earlyTimer(stage, id, 'fork'),
  async 'other-way'(id) {
    await park(stage, id, 'otherWay');
    await sleep(5000);
    const from = Date.now();
    await replaceSeat(stage, id);
    await stage.open(id);
    const { result } = await endOf(stage, id);
    assert.ok(Number(result) > from - 1000, `W1: now() at a line that had never run was ${from - result} ms old`);
  },
  'changed-item': (id) => changedItem(stage, id, 'sorted'),
  'moved-item': (id) => changedItem(stage, id, ''),
  async approvals(id) {
    await park(stage, id, 'approvals', '', [seatOf(id, 'b'), seatOf(id, 'c')]);
    await stage.transact({ put: [seatOf(id, 'a')] });
    await stage.open(id);
    const status = await endOf(stage, id);
    assert.ok(status.state === 'committed', `R6: with both answers recorded, it is ${told(status)}`);
  },
  async watched(id) {
    await park(stage, id, 'watched');
    await stage.transact({ take: [takeOf('seats', id)] });
    await stage.open(id);
    assert.ok(await within(20, () => callsOf(stage, id, 'hold').length > 0), 'it placed no back order');
    await stage.transact({ put: [putOf('signs', id, { name: 'withdrawal' })] });
    const status = await endOf(stage, id);
    assert.ok(status.reason === 'withdrawn', `W6: 20 s after its watcher's tuple came, it is ${told(status)}`);
  },
  async torn(id) {
    await park(stage, id, 'torn', '', [seatOf(`${id}-far`, 'permit')]);
    await sleep(1000);
    await stage.transact({ take: [takeOf('seats', `${id}-far`)], put: [putOf('signs', id, { name: 'permit' })] });
    await stage.open(id);
    await sleep(4000);
    await stage.send(stage.present()[0], 'POST', `/v1/replies/${callsOf(stage, id, 'hold')[0].token}`, { text: 'paid' });
    const status = await endOf(stage, id);
    assert.ok(status.result === 'paid' && noticesOf(stage, id).length === 0, `C6, C10: on a view that was never true, ${noticesOf(stage, id).length} notices were sent, and it is ${told(status)}`);
  },
  async clock(id) {
    await stage.start(id, 'clock', id);
    const { result } = await endOf(stage, id, 40);
    assert.ok(result[1] - result[0] >= 1900 && result[2] - result[1] >= 1900, `W1: readings of the clock, 2 s apart, are ${result}`);
  },
});

/** Each case parks, waits for `deployed`, and migrates. A refusal is always right, but for the two that must be moved. */
function migrations(stage, deployed) {
  const migrate = async (id, allowRepeats = false) => {
    await deployed();
    const [{ outcome }] = (await stage.ask('POST', '/v1/admin/migrations', { ids: [id], allowRepeats })).results;
    stage.note(`${id}: ${outcome}`);
    return outcome === 'migrated';
  };
  const begin = (id, put) => park(stage, id, 'mended', id, put);
  const onces = (id) => stage.calls.filter(({ workflow, path }) => workflow === id && path.endsWith('/once'));
  const rewindAfterwards = async (id) => {
    await begin(id);
    const isMoved = await migrate(id);
    await replaceSeat(stage, id);
    await stage.open(id);
    const status = await endOf(stage, id);
    assert.ok(onces(id).length === 1, `M2: a once call was made with ${onces(id).map(({ text }) => text).join(' and then ')}`);
    assert.ok(isMoved || id !== 'draws', 'M2: it was not moved, though its code is the same');
    // The new run reads the clock anew, or asks for the other version's charge.
    if (isMoved) assertOwes(status, id === 'draws' ? 'pay' : 'charge 0');
    else assert.ok(status.state === 'committed', `M2: it is ${told(status)}`);
  };
  return {
    draws: rewindAfterwards,
    'cancelled-call': rewindAfterwards,
    async timeout(id) {
      await begin(id);
      const isMoved = await migrate(id);
      const status = await endOf(stage, id, 30);
      assert.ok(status.state === (isMoved ? 'running' : 'aborted'), `M2, C9: it has the timeout of the other version, and is ${told(status)}`);
    },
    async 'open-call'(id) {
      await begin(id);
      await replaceSeat(stage, id);
      await stage.open(id);
      assert.ok(await within(15, () => callsOf(stage, id, 'rewound').length > 0), 'it was not rewound');
      await migrate(id);
      await sleep(3000);
      await stage.ask('POST', `/v1/replies/${onces(id)[0].token}`, { text: 'charged' });
      const status = await endOf(stage, id, 10);
      assert.ok(onces(id).length === 1 && status.state === 'committed', `M2: it charged ${onces(id).map(({ text }) => text).join(' and then ')}, and is ${told(status)}`);
    },
    async 'old-call'(id) {
      await begin(id);
      assert.ok(await migrate(id, true), 'M2: it was refused though repeats are allowed');
      assert.ok(await within(15, () => noticesOf(stage, id).length > 0), 'C10: the call that nobody waits for got no notice');
      const { status } = await stage.send(stage.present()[0], 'POST', `/v1/replies/${stage.gates.get(id).token}`, { text: 'late' });
      assert.ok(status === 410, `R9: a reply to the old call got ${status}`);
    },
    async answer(id) {
      await begin(id);
      await stage.ask('PUT', `/v1/admin/pauses/${id}`);
      await stage.open(id);
      assert.ok(!(await migrate(id)), 'M2: it was moved to code that fails on a recorded answer');
      await stage.ask('DELETE', `/v1/admin/pauses/${id}`);
      assert.equal((await endOf(stage, id)).result, 'version 0');
    },
    async take(id) {
      await begin(id);
      await migrate(id);
      await stage.open(id);
      assert.ok((await endOf(stage, id, 10)).result !== 'version 1', 'M2: it passed a take of three on an empty channel');
    },
    async malformed(id) {
      await begin(id, [putOf('amounts', id, { cents: 500 })]);
      await migrate(id);
      await stage.open(id);
      const status = await endOf(stage, id);
      assert.ok(['0 found 0', '1 found 1'].includes(status.result), `M2, W6: with one tuple that only version 1 accepts, it is ${told(status)}`);
    },
  };
}

function oddities(stage) {
  const define = (name, spec) => stage.ask('PUT', `/v1/admin/triggers/${name}`, spec);
  const schedule = (name, cron) => define(name, { kind: 'schedule', type: 'idle', cron, input: { key: '', mode: '' } });
  const nextOf = async (name) => (await stage.ask('GET', '/v1/triggers')).triggers.find((trigger) => trigger.name === name).next;
  const fetch = async (id, text) => {
    await stage.start(id, 'fetches', id, text);
    const { result } = await endOf(stage, id);
    assert.ok([text, 'UNREADABLE'].includes(result), `C11: "${text}" in ISO-8859-1 was read as "${result}"`);
  };
  return {
    async 'short-month'(name) {
      await schedule(name, '0 0 9 30W 2,3 *');
      assert.ok(await within(10, async () => /-03-/.test(await nextOf(name))), 'G1: "30W" has no time in March');
    },
    async 'last-day'(name) {
      const month = ((new Date().getUTCMonth() + 1) % 12) + 1;
      await schedule(name, `0 0 9 L,31 ${[4, 6, 9, 11, 2].find((short) => short >= month) ?? 2} *`);
      assert.ok(await within(10, async () => /-(28|29|30)T/.test(await nextOf(name))), 'G1: a list with "L" leaves out the last day');
    },
    async coupons(name) {
      await stage.transact({ put: [putOf(name, 'k', { until: Date.now() + 3000 }, 10_000_000)] });
      await define(name, { kind: 'expiry', channel: name, field: 'until' });
      const end = now() + 25_000;
      const takes = await Promise.all(range(4).map(async () => {
        while (now() < end) if ((await stage.transact({ take: [takeOf(name, 'k')] })).state === 'aborted') return true;
      }));
      assert.ok(takes.every(Boolean), 'G3: a tuple that clients are taking had not expired 20 s after its time');
    },
    async 'key-field'(name) {
      await stage.transact({ put: [putOf(name, 'k', { mode: '', note: 'kept' })] });
      await define(name, { kind: 'consumer', type: 'forwards', channel: name, keyField: 'key', attempts: 1 });
      assert.ok(await within(15, async () => (await stage.rows('done'))[0]?.tuple.note === 'kept'), 'V3: an input that was put unchanged did not arrive whole');
    },
    async 'other-key'(name) {
      await stage.transact({ put: [putOf(name, 'eu', { name })] });
      await define(name, { kind: 'consumer', type: 'refuses', channel: name, key: 'eu', attempts: 100 });
      await within(20, () => stage.calls.filter(({ what }) => what === 'attempt').length >= 3);
      await define(name, { kind: 'consumer', type: 'accepts', channel: name, key: 'us' });
      await sleep(12_000);
      assert.ok((await stage.rows('signs', 'accepted')).length === 0, 'G2: a changed consumer gave a tuple of its old key to its new type');
    },
    latin: (id) => fetch(id, 'M\u00fcller'),
    'latin-that-is-also-utf-8': (id) => fetch(id, '\u00c3\u00bc'),
    async 'repeated-reply'(id) {
      await park(stage, id, 'mended', '');
      await stage.open(id);
      await stage.end(id);
      assert.ok(await within(40, async () => (await stage.send(stage.present()[0], 'GET', `/v1/admin/journals/${id}`)).status === 410), 'N14: its journal stays');
      await stage.open(id);
    },
  };
}

function versionJar(stage, type, version) {
  const source = `package audit; public final class Of${type} { public record Job(String key, String mode) {}
    @dev.fermata.api.Workflow public static int ${type}(dev.fermata.api.Flow flow, Job job) { return ${version}; } }`;
  return compileSource(stage.cluster.command, `Of${type}`, source);
}

/** Sends each request to a frozen node first, and then, once that has been given up, to another. Later requests must stand. */
async function thaws(stage, first) {
  const [near, , frozen] = await stage.up(3, 3);
  const jars = await Promise.all([1, 2].map((version) => versionJar(stage, 'release', version)));
  const specOf = (key) => ({ kind: 'schedule', type: 'idle', cron: '0 0 1 1 *', input: { key, mode: '' } });
  const jarFile = `${stage.cluster.dir}/first.jar`;
  fs.writeFileSync(jarFile, jars[0]);
  await stage.transact({ put: [putOf('stock', 'held')] });
  await stage.start('held', 'buy', 'held', 'held');
  await stage.untilAtGates(['held']);
  await stage.ask('PUT', '/v1/admin/pauses/held');
  await stage.ask('PUT', '/v1/admin/triggers/renewed', specOf('first'));

  stage.freeze(frozen);
  assert.ok(await stage.serves(30), 'N7: nothing is served beside a frozen node');
  await Promise.all([
    first(frozen, near, ['deploy', jarFile], 'POST', '/v1/admin/programs', jars[0], JAR),
    first(frozen, near, ['schedule', 'changed', 'idle', '0 0 1 1 *', '--input', JSON.stringify(specOf('first').input)], 'PUT', '/v1/admin/triggers/changed', specOf('first')),
    first(frozen, near, ['triggers', '--delete', 'renewed'], 'DELETE', '/v1/admin/triggers/renewed'),
    first(frozen, near, ['resume', 'held'], 'DELETE', '/v1/admin/pauses/held'),
  ]);
  assert.equal((await stage.send(near, 'POST', '/v1/admin/programs', jars[1], JAR)).status, 200);
  for (const name of ['changed', 'renewed']) await stage.ask('PUT', `/v1/admin/triggers/${name}`, specOf('second'));
  await stage.ask('PUT', '/v1/admin/pauses/held');
  stage.thaw(frozen);
  await stage.untilReady();
  await sleep(5000);
  await stage.start('release', 'release', '');
  stage.expect((await stage.end('release')).result === 2, 'W11: the thawed node brought back the older deploy');
  const { triggers } = await stage.ask('GET', '/v1/triggers');
  for (const name of ['changed', 'renewed']) {
    stage.expect(JSON.stringify(triggers.find((trigger) => trigger.name === name) ?? '').includes('second'), `G4: the thawed node undid the trigger "${name}"`);
  }
  stage.expect((await stage.ask('GET', '/v1/workflows/held')).paused, 'M1: the thawed node ended a later pause');

  stage.freeze(frozen);
  assert.ok(await stage.serves(30), 'N7: nothing is served beside a frozen node');
  await stage.ask('PUT', '/v1/admin/read-only');
  await first(frozen, near, ['read-only', '--undo'], 'DELETE', '/v1/admin/read-only');
  await stage.ask('PUT', '/v1/admin/read-only');
  stage.thaw(frozen);
  await sleep(8000);
  const { status } = await stage.send(near, 'PUT', '/v1/transactions/late', { put: [putOf('probes', 'late')] });
  stage.expect(status !== 200 && status !== 202, 'O7: the thawed node ended a later read-only');
}

export const TURNS = {
  async 'B3, W4: a workflow that is started just after an ack sees that commit'(stage) {
    await up(stage, 3, 3);
    await follow(stage, 'quiet', ['tell', 'quotes', 'abort', 'parent of tell', 'parent of quotes'], 200);
    const node = stage.choices.pick(stage.cluster.nodes);
    const strike = sleep(500).then(() => stage.kill(node)).then(() => sleep(2000)).then(() => stage.revive(node));
    await Promise.all([strike, follow(stage, 'troubled', ['tell', 'abort', 'parent of tell'], 1200)]);
  },
  async 'W1, W4, W6, C5, C6, C14: rewinds around timers, draws, watchers and cancelled calls'(stage) {
    await up(stage, 3, 3);
    await playAll(stage, rewinds(stage));
  },
  async 'M2, M3: migrations with open calls, recorded answers and rewinds'(stage) {
    const [jar] = await Promise.all([compile(stage.cluster.command, 'Turns', 1), up(stage, 3, 3)]);
    let waiting = 0;
    let deploying;
    const cases = migrations(stage, async () => {
      waiting++;
      await within(20, () => waiting === Object.keys(cases).length);
      await (deploying ??= deploy(stage, jar));
    });
    await playAll(stage, cases);
  },
};

export const ODDITIES = {
  async 'G1, G2, G3, V3, C11, R9: odd schedules, changed consumers, a busy expiry, a text answer and a late repeat'(stage) {
    await up(stage, 3, 3, ['--journal-retention=5s']);
    await playAll(stage, oddities(stage));
    await stage.ask('PUT', '/v1/admin/triggers/skips', { kind: 'schedule', type: 'lingers', cron: '*/2 * * * * *', input: { key: '', mode: '' } });
    await sleep(3000);
    stage.freeze(...stage.cluster.nodes);
    await sleep(8000);
    stage.thaw(...stage.cluster.nodes);
    await sleep(25_000);
    const times = stage.calls.filter(({ what }) => what === 'began').map(({ workflow }) => Date.parse(workflow.split('@')[1]));
    const [before, last] = [...new Set(times)].slice(-2);
    stage.expect(last - before > 5000, `G1: long after a pause of the nodes, runs of 5 s are for times ${last - before} ms apart`);
  },
};

export const THAWS = {
  'U1, U3, J1: a thawed node carries out no command that was repeated elsewhere': (stage) =>
    thaws(stage, (frozen, near, words) => fermata(...words, '--cluster', `${frozen.http},${near.http}`)),
  'U1, U3, R5: nor an HTTP request whose connection was closed': (stage) =>
    thaws(stage, async (frozen, near, _, method, path, body, options) => {
      await stage.send(frozen, method, path, body, { ...options, timeout: 3000, unstamped: true });
      assert.equal((await stage.send(near, method, path, body, options)).status, 200, path);
    }),
};

export const PEAK = {
  async 'B11, but for its 300 nodes: 50,000 live workflows, a million suspended branches and 64 shards, with a kill'(stage) {
    await up(stage, 4, 3, [], 64, ['-Xmx2g', '-XX:TieredStopAtLevel=4']);
    const ids = range(50_000).map((index) => `wide-${index}`);
    const keys = range(1000).map((index) => `w${index}`);
    const from = now();
    const lap = (what) => stage.note(`${what} after ${Math.round((now() - from) / 1000)} s`);
    await inPool(ids, 200, (id, index) => stage.start(id, 'wide', keys[index % keys.length]));
    await stage.untilAtGates(ids, 200);
    lap('all were suspended');
    const node = stage.choices.pick(stage.cluster.nodes);
    await stage.kill(node);
    stage.revive(node);
    await inPool(ids, 200, stage.open);
    await inPool(keys, 20, (key) => stage.transact({ put: range(19).map((index) => putOf('signs', key, { name: `s${index}` })) }));
    lap('all were released');
    const statuses = await inPool(ids, 200, (id) => stage.end(id));
    lap('all had ended');
    stage.expect(statuses.every(({ result }) => result === 20), `B11: one is ${told(statuses.find(({ result }) => result !== 20) ?? {})}`);
    const receipts = (await stage.rows('seats')).flatMap(({ tuple, count }) => range(count).map(() => tuple.name));
    stage.expect(equal(receipts.sort(), ids.map((id) => `for ${id}`).sort()), 'B1: receipts are missing or doubled');
    await stage.expectNoHolds();
  },
};
