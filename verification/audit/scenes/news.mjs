// Keys, 409, unreadable replies, timed-out waits, expiry and the pause after a restore, under load and faults.
import assert from 'node:assert/strict';
import fs from 'node:fs';
import { now, range, sleep } from '../rig/basics.mjs';
import { fermata } from '../rig/cluster.mjs';
import { exchange, isUnknown } from '../rig/http.mjs';
import { compile } from '../rig/programs.mjs';
import { inPool, Ledger, putOf, within } from './stage.mjs';

const callsOf = (stage, id, what) => stage.calls.filter((call) => call.workflow === id && (!what || call.what === what));
const distinct = (calls, field) => new Set(calls.map((call) => call[field])).size;
const check = (holds, text, status) => assert.ok(holds, `${text}: ${JSON.stringify(status)}`);

async function up(stage) {
  const [jar, nodes] = await Promise.all([compile(stage.cluster.command, 'News'), stage.up(3, 3)]);
  const options = { headers: { 'content-type': 'application/java-archive' }, timeout: 60_000 };
  const { status, answer } = await exchange(nodes[0].http, 'POST', `/v1/admin/programs?service=desk=${stage.service}`, jar, options);
  assert.equal(status, 200, JSON.stringify(answer));
  const usual = stage.onCall.bind(stage);
  stage.mended = new Set();
  stage.onCall = (call, { respond, hangUp }) => {
    const [{ what }, earlier] = [call.request, callsOf(stage, call.workflow).length];
    const act = {
      broken: () => (earlier === 0 ? hangUp() : earlier <= 8 && (respond(409, {}), true)),
      proxied: () => earlier <= 8 && (respond(earlier === 0 ? 502 : 409, {}), true),
      taken: () => earlier === 0 && (respond(409, {}), true),
      declined: () => (respond(earlier === 0 ? 503 : 402, {}), true),
      down: () => !stage.mended.has(call.workflow) && (respond(503, {}), true),
    }[what];
    usual(call, { respond: (...response) => (act && act() !== false) || respond(...response) });
  };
  return nodes;
}

async function reply(stage, id, body) {
  for (;; await sleep(200)) {
    const response = await stage.send(stage.dice.pick(stage.present()) ?? stage.cluster.nodes[0], 'POST', `/v1/replies/${stage.gates.get(id).token}`, body);
    if (!isUnknown(response) && response.status !== 429) return response.status;
  }
}

function cases(stage) {
  const run = (id, mode, key = id) => stage.start(id, 'sends', key, mode).then(() => stage.end(id));
  const inProgress = (mode) => async (id) => {
    const status = await run(id, mode);
    const calls = callsOf(stage, id);
    check(status.result === mode && distinct(calls, 'key') === 1 && distinct(calls, 'name') === 1, `C16: after ${calls.length} sends`, status);
  };
  return {
    broken: inProgress('broken'),
    proxied: inProgress('proxied'),
    async taken(id) {
      const { isQuiet } = stage;
      const status = await run(id, 'taken');
      const isRefused = status.result === 'REFUSED 409 false' && callsOf(stage, id).length === 1;
      check(isRefused || (!(isQuiet && stage.isQuiet) && status.result === 'taken'), 'C16: a first 409', status);
    },
    async declined(id) {
      const status = await run(id, 'declined');
      check(status.result === 'REFUSED 402 true', 'C17: a refusal after an unknown outcome', status);
    },
    async business(id) {
      await Promise.all([run(`${id}a`, 'business', id), run(`${id}b`, 'business', id), run(`${id}c`, 'business', `${id}c`)]);
      const [a, b, c] = ['a', 'b', 'c'].map((suffix) => callsOf(stage, id + suffix));
      check(distinct([...a, ...b], 'key') === 1 && distinct([...a, ...b], 'name') === 2 && a[0].key !== c[0].key, 'C18, C21: business keys', [a, b, c].flat().map(({ key, name }) => [key, name]));
    },
    async unreadable(id) {
      await stage.start(id, 'sends', id, 'gate');
      await stage.untilAtGates([id]);
      const statuses = [await reply(stage, id, { text: { not: 'text' } }), await reply(stage, id, { text: id })];
      const status = await stage.end(id);
      check(statuses.join() === '400,200' && status.result === id, `C20: the replies got ${statuses}`, status);
    },
    async reminds(id) {
      await stage.start(id, 'reminds', id);
      await within(90, () => callsOf(stage, id).some(({ text }) => text === '2'));
      await sleep(stage.dice.between(0, 1200));
      await stage.transact({ put: [putOf('replies', id, { text: id })] });
      const status = await stage.end(id);
      const [reminders, thanks] = [callsOf(stage, id, 'remind'), callsOf(stage, id, 'thank')];
      check(status.state === 'committed' && distinct(reminders, 'key') === status.result && distinct(thanks, 'key') === 1, `W16: ${distinct(reminders, 'key')} reminders`, status);
      check((await stage.rows('replies', id)).length === 0, 'W16: the reply is still there', status);
    },
    async spare(id) {
      await stage.start(id, 'givesUp', id);
      await stage.untilAtGates([id]);
      await stage.transact({ put: [putOf('replies', id, { text: id })] });
      await stage.open(id);
      const status = await stage.end(id);
      check(status.result === id && (await stage.rows('replies', id)).length === 0, 'W17: a spare reply', status);
    },
    async attempts(id) {
      await stage.transact({ put: [putOf('bills', id, { key: id, mode: '' })] });
      check(await within(90, async () => (await stage.rows('bills.dead', id)).length === 1), 'G2: no dead letter', id);
      const calls = stage.calls.filter(({ what, text }) => what === 'attempt' && text === id);
      check(distinct(calls, 'workflow') === 2 && distinct(calls, 'key') === 1, 'C18: the attempts', calls.map(({ workflow, key }) => [workflow, key]));
    },
    async expires(id) {
      const due = 1000 * Math.ceil(Date.now() / 1000 + 3);
      const local = new Date(due + 9 * 3_600_000).toISOString().slice(0, 19);
      await stage.transact({ put: [putOf('seconds', id, { until: due / 1000 }), putOf('tokyo', id, { until: local }), putOf('unsaid', id, { until: due / 1000 })] });
      await Promise.all(['seconds', 'tokyo'].map(async (channel) => {
        check(await within(90, () => sleep(300).then(async () => (await stage.rows(channel, id)).length === 0)), `G6: it stays on ${channel}`, id);
        check(Date.now() >= due, `G6: it went early from ${channel}`, id);
      }));
      check((await stage.rows('unsaid', id)).length === 1, 'G6: a number without a unit has expired', id);
    },
    async down(id) {
      const status = await run(id, 'down');
      check(status.paused?.reason === 'key-expired', 'C19: it is not paused', status);
      const calls = callsOf(stage, id);
      const span = calls.at(-1)?.arrived - calls[0]?.arrived;
      // A frozen worker may let go of a send late.
      check(!(span > 4000) || calls.at(-1).arrived > stage.frozenAt, `C19: it was sent for ${span} ms`, status);
      stage.mended.add(id);
      await stage.ask('DELETE', `/v1/admin/pauses/${id}`);
      let last;
      // Its lifetime begins anew, and a fault may outlast it again.
      while ((last = await stage.end(id)).paused?.reason === 'key-expired') await stage.ask('DELETE', `/v1/admin/pauses/${id}`);
      check(last.result === 'down' && distinct(callsOf(stage, id), 'key') === 1, 'C19: after the resume', last);
    },
  };
}

export const NEWS = {
  async 'C16 to C21, W16, W17, G6: keys, 409, replies, timed-out waits and expiry, under kills, a cut and a pause'(stage) {
    const nodes = await up(stage);
    const define = (name, spec) => stage.ask('PUT', `/v1/admin/triggers/${name}`, { channel: name, ...spec });
    await define('bills', { kind: 'consumer', type: 'paysAndFails', attempts: 2 });
    for (const [name, more] of Object.entries({ seconds: { unit: 'seconds' }, tokyo: { zone: 'Asia/Tokyo' }, unsaid: {} })) await define(name, { kind: 'expiry', field: 'until', ...more });
    const ledger = new Ledger(stage);
    const counts = {};
    let isLoaded = (stage.isQuiet = true);
    const load = Promise.all(Object.entries(cases(stage)).flatMap(([name, play]) => range(4).map(async (worker) => {
      for (let index = 0; isLoaded; index++, await sleep(200)) {
        const id = `${name}-${worker}-${index}`;
        await play(id).catch(({ message }) => stage.expect(false, `${id}: ${message}`));
        counts[name] = (counts[name] ?? 0) + 1;
      }
    })));
    await sleep(8000);
    stage.isQuiet = false;
    const restart = async (...some) => {
      await stage.kill(...some);
      await sleep(2000);
      stage.revive(...some);
    };
    const faults = [
      () => restart(nodes[0]),
      () => stage.cutOff(nodes[1]).then(() => sleep(4000)).then(() => stage.heal()),
      () => restart(...nodes),
      () => restart(nodes[2]),
      async () => {
        stage.frozenAt = now();
        stage.freeze(nodes[1]);
        await sleep(4000);
        stage.thaw(nodes[1]);
      },
    ];
    for (const fault of faults) await fault().then(() => stage.untilReady()).then(() => sleep(3000));
    isLoaded = false;
    await load;
    await ledger.close();
    stage.note(JSON.stringify(counts));
  },

  async 'O9: a restored workflow asks its questions, pauses before its deed, and then sends it under its old key'(stage) {
    const nodes = await up(stage);
    const { cluster } = stage;
    const ids = range(200).map((index) => `p${index}`);
    const file = `${cluster.dir}/early.backup`;
    await Promise.all(ids.map((id) => stage.start(id, 'paysLater', id)));
    await stage.untilAtGates(ids);
    await fermata('backup', file, '--cluster', nodes[0].http);
    await Promise.all(ids.slice(0, 100).map((id) => stage.open(id).then(() => stage.end(id))));
    await stage.kill(...nodes);
    cluster.dir += '-restored';
    await fermata('restore', file, '--dir', cluster.dir, '--port', 28000);
    cluster.reload();
    const from = now();
    const sent = (what) => stage.calls.filter((call) => call.what === what && call.arrived > from);
    const restart = (...some) => stage.kill(...some).then(() => stage.revive(...some)).then(() => stage.untilReady());
    await Promise.all([...ids.map((id, index) => sleep(5 * index).then(() => stage.open(id))), sleep(400).then(() => restart(cluster.nodes[1]))]);
    await Promise.all(ids.map(stage.end, stage));
    await restart(...cluster.nodes);
    await sleep(2000);
    const unpaused = (await Promise.all(ids.map(stage.end, stage))).filter(({ paused }) => paused?.reason !== 'restored');
    check(unpaused.length === 0 && sent('pay').length === 0, `O9: ${sent('pay').length} deeds, and ${unpaused.length} are not paused`, unpaused[0]);
    check(distinct(sent('price'), 'workflow') === ids.length, 'O9: questions were held back', sent('price').length);
    await fermata('resume', '--all', '--reason', 'restored', '--cluster', cluster.nodes[0].http);
    await restart(cluster.nodes[2]);
    for (const id of ids) {
      const status = await stage.end(id);
      stage.expect(status.result === 'pay' && distinct(callsOf(stage, id, 'pay'), 'key') === 1, `O9, C18: ${distinct(callsOf(stage, id, 'pay'), 'key')} keys, and ${JSON.stringify(status)}`);
    }
    stage.note(`${ids.length} paused, and ${sent('pay').length} deeds after the resume`);
  },
};

export const PROMOTION = {
  async 'A1 to A3, A6: an archive is kept through a kill, a pause, a cut and a wipe, and promoted after the loss of all nodes'(stage) {
    const nodes = await up(stage);
    const { cluster } = stage;
    const archive = `file:${cluster.dir}-archive`;
    fs.mkdirSync(`${cluster.dir}-archive`);
    const catchUp = () => fermata('archive', archive, '--standby', '--cluster', nodes.map(({ http }) => http).join());
    await catchUp();
    const acks = [];
    let isOpen = true;
    const repeat = (width, work) => range(width).forEach(async (worker) => {
      for (let turn = 0; isOpen; await sleep(30)) await work(`${worker}-${turn++}`);
    });
    // Nothing is sent twice, so that no request of the old cluster's reaches the new one.
    const once = (...request) => stage.send(stage.dice.pick(nodes), ...request, { timeout: 2000 });
    repeat(12, async (name) => {
      const { answer } = await once('PUT', `/v1/transactions/a${name}`, { put: ['a', 'b'].map((side) => putOf('archived', side + name)) });
      if (answer?.state === 'committed') acks.push({ name, position: answer.position });
    });
    repeat(24, async (name) => {
      const id = `p${name}`;
      await once('PUT', `/v1/workflows/${id}`, { type: 'paysLater', input: { key: id, mode: '' } });
      if ((await within(2, () => stage.gates.has(id))) && isOpen) await once('POST', `/v1/replies/${stage.gates.get(id).token}`, { text: 'go' });
      await sleep(200);
    });
    await sleep(2000);
    await stage.kill(nodes[0]).then(() => sleep(2000)).then(() => stage.revive(nodes[0])).then(() => stage.untilReady());
    stage.freeze(nodes[1]);
    await sleep(3000).then(() => stage.thaw(nodes[1]));
    await stage.cutOff(nodes[2]).then(() => sleep(3000)).then(() => stage.heal()).then(() => stage.untilReady());
    await stage.kill(nodes[1]).then(() => stage.spoilDisk(nodes[1], 'empty')).then(() => stage.revive(nodes[1])).then(() => stage.untilReady());
    await catchUp();
    await sleep(2000);
    isOpen = false;
    await stage.kill(...nodes);
    await fermata('archive', archive, '--verify');
    const paid = [...new Set(stage.calls.filter(({ what }) => what === 'pay').map(({ workflow }) => workflow))];
    cluster.dir += '-promoted';
    const { stdout } = await fermata('promote', archive, '--dir', cluster.dir, '--port', 28000);
    cluster.reload();
    const counts = new Map((await stage.rows('archived')).map(({ key, count }) => [key, count]));
    const torn = [...counts.keys()].filter((key) => ['a', 'b'].some((side) => counts.get(side + key.slice(1)) !== 1));
    stage.expect(torn.length === 0, `A1, B2: torn or doubled: ${torn}`);
    const [kept, lost] = [true, false].map((isThere) => acks.filter(({ name }) => counts.has(`a${name}`) === isThere));
    stage.expect(lost.length === 0, `A1, A2: acknowledged commits are lost: ${lost.map(({ name }) => name)}`);
    await inPool(kept, 32, async ({ name, position }) => {
      const again = await stage.transact({ put: ['a', 'b'].map((side) => putOf('archived', side + name)) }, `a${name}`);
      stage.expect(again.position === position, `A1: ${name} was at ${position} and is at ${again.position}`);
    });
    stage.expect((await stage.rows('archived')).every(({ count }) => count === 1), 'A1, R1: a repeat committed again');
    stage.expect(kept.length > 0 && paid.length > 0, 'the scene had no cases');
    stage.note(`${kept.length} commits kept: ${stdout.replace(/\s+/g, ' ')}`);
    // No gate is opened again: a cut that has a deed has the reply before it.
    const ends = Promise.all(paid.map(async (id) => {
      const status = await stage.end(id);
      stage.expect(status.result === 'pay' && distinct(callsOf(stage, id, 'pay'), 'key') === 1, `A3: ${distinct(callsOf(stage, id, 'pay'), 'key')} keys, and ${JSON.stringify(status)}`);
    }));
    stage.expect(await stage.inTime(45, ends), 'A3: a workflow whose deed had left does not end after the promotion');
    stage.note(`${paid.length} deeds had left`);
  },
};
