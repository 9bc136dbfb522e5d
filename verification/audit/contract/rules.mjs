// Rules of the documents that no load meets, one by one, on three nodes. Each name begins with its id in journal/promises.md.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import fs from 'node:fs';
import path from 'node:path';
import { fileURLToPath } from 'node:url';
import { now, range, sleep, until } from '../rig/basics.mjs';
import { fermata, isAlive } from '../rig/cluster.mjs';
import { serve } from '../rig/door.mjs';
import { exchange } from '../rig/http.mjs';
import { compile, compileSource } from '../rig/programs.mjs';
import { run } from '../rig/remote.mjs';
import { answerOf, assertProblem, Desk } from './desk.mjs';

const BASE = 'http://127.0.0.1:28400';
const SECRET = randomBytes(16).toString('hex');
const SHARDS = 8;
const soon = (condition, seconds = 40) => until(now() + 1000 * seconds, condition);
const fails = (...words) => fermata(...words).then(() => false, ({ code }) => code === 1);

const small = (members, body) => `package audit; import dev.fermata.api.*; public final class Small { public record In() {} ${members}
  @Workflow public static void small(Flow flow, In in) throws Exception { ${body} } }`;

class RulesDesk extends Desk {
  deploy = (jar, query = '') => this.ask('POST', `/v1/admin/programs${query}`, jar, { 'content-type': 'application/java-archive' });
  deploySmall = async (members, body, query) => this.deploy(await compileSource(this.cluster.command, 'Small', small(members, body)), query);
  url = () => this.cluster.nodes[0].http;

  async begin(type, mode = '', key = this.fresh()) {
    const id = this.fresh();
    answerOf(await this.ask('PUT', `/v1/workflows/${id}`, { type, input: { key, mode } }), 202);
    const call = async () => (await soon(() => this.calls.some(({ workflow }) => workflow === id))) && this.calls.find(({ workflow }) => workflow === id);
    return { id, key, call };
  }

  async end({ id }) {
    let status;
    await soon(async () => (status = await this.status(id, '2s')).state !== 'running' || status.paused, 90);
    return status;
  }

  outcome = async (...words) => this.end(await this.begin(...words));
  put = (channel, key, ...tuples) => this.transact({ put: tuples.map((tuple) => ({ channel, key, tuple })) });
  tuples = async (channel, key) => (await this.rows(channel, key)).map(({ tuple }) => tuple);

  async askedAndAnswered() {
    const workflow = await this.begin('asks');
    const call = await workflow.call();
    call.respond(200, { number: 7 }, { 'set-cookie': `c=${SECRET}` });
    assert.equal((await this.end(workflow)).result, 7);
    return workflow;
  }
}

const TOGETHER = {
  async 'V1: a value comes back equal'(desk) {
    const key = desk.fresh();
    await desk.outcome('roundTrip', 'put', key);
    assert.equal((await desk.outcome('roundTrip', 'take', key)).result, true);
  },
  async 'V1: text is not changed'(desk) {
    for (const text of ['B@120', 'java.lang.Object@1a2b', 'x$$Lambda/0x0001@ab']) assert.equal((await desk.outcome('echo', text)).result, `[${text}]`);
  },
  async 'V2: matching compares as the type does'(desk) {
    const key = desk.fresh();
    await desk.put('offers', key, { price: 10.5, at: '2027-01-01T12:00:00.000Z', tags: ['b', 'a'] }, { price: 9, at: '2027-01-01T12:00:01Z', tags: ['a'] });
    assert.deepEqual((await desk.outcome('matches', '', key)).result, [1, 1, 1, 1]);
  },
  async 'V3: an unknown field is never lost'(desk) {
    for (const [mode, reason] of [['same', null], ['changed', 'unknown-field'], ['widened', undefined]]) {
      const key = desk.fresh();
      await desk.put('items', key, { number: 1, colour: 'red' });
      const status = await desk.outcome('narrow', mode, key);
      if (reason !== undefined) assert.equal(status.reason, reason);
      assert.deepEqual([...(await desk.tuples('items', key)), ...(await desk.tuples('archive', key))], [{ number: 1, colour: 'red' }], mode);
    }
  },
  async 'V5: a malformed tuple is passed over, stays and is reported'(desk) {
    const key = desk.fresh();
    await desk.put('items', key, { number: 'one' });
    const workflow = await desk.begin('narrow', 'same', key);
    assert.ok(await soon(async () => (await desk.status(workflow.id)).malformed));
    await desk.put('items', key, { number: 2 });
    assert.equal((await desk.end(workflow)).result, 2);
    assert.equal((await desk.tuples('items', key)).length, 2);
  },
  async 'R16: counts are exact up to 2^53'(desk) {
    const op = { channel: 'many', key: desk.fresh(), tuple: {} };
    await desk.transact({ put: [{ ...op, count: 2 ** 53 - 1 }] });
    await desk.transact({ put: [op] });
    assert.notEqual((await desk.ask('PUT', `/v1/transactions/${desk.fresh()}`, { put: [{ ...op, count: 2 }] })).answer.state, 'committed');
    assert.equal(await desk.count(op.channel, op.key), 2 ** 53);
  },
  async "G5: nobody changes the triggers' channels"(desk) {
    for (const channel of ['fermata.triggers', 'fermata.triggers.state']) {
      assertProblem(await desk.ask('PUT', `/v1/transactions/${desk.fresh()}`, { put: [{ channel, key: '', tuple: {} }] }), 400);
      assert.equal((await desk.outcome('meddles', channel)).reason, 'failed');
    }
  },
  async 'M4: an answer by hand must fit, and stands'(desk) {
    const workflow = await desk.begin('asks');
    const call = await workflow.call();
    call.respond(202, '');
    const byHand = (answer) => desk.ask('POST', `/v1/admin/answers/${workflow.id}?key=${encodeURIComponent(call.key)}`, answer);
    assertProblem(await byHand({ number: 'one' }), 400);
    answerOf(await byHand({ number: 1 }));
    await desk.reply(call, { number: 2 });
    assert.equal((await desk.end(workflow)).result, 1);
  },
  async 'C12: a limit is the most calls at once'(desk) {
    const workflows = await Promise.all(range(5 * SHARDS).map(() => desk.begin('asks', 'queue')));
    for (let answered = 0; answered < workflows.length; ) {
      const open = () => desk.calls.filter(({ path }) => path === '/narrow/queue').slice(answered);
      assert.ok(await soon(() => open().length > 0), 'calls are held back from a service that is well');
      await sleep(700);
      assert.ok(open().length <= SHARDS, `${open().length} calls are open`);
      answered += open().map((call) => call.respond(200, { number: 1 })).length;
    }
  },
  async 'W13: a line is logged once'(desk) {
    const { key } = await desk.askedAndAnswered();
    await sleep(3000);
    const lines = desk.cluster.nodes.flatMap(({ log }) => fs.readFileSync(log, 'utf8').split('\n'));
    assert.equal(lines.filter((line) => line.includes(`the line of ${key}`)).length, 1);
  },
  async 'W14: a replay sends nothing, and refuses other code'(desk) {
    const { id } = await desk.askedAndAnswered();
    const other = `${desk.cluster.dir}/other.jar`;
    fs.writeFileSync(other, await compile(desk.cluster.command, 'Rules', 1));
    await fermata('replay', id, '--cluster', desk.url());
    assert.ok(await fails('replay', id, '--cluster', desk.url(), '--jar', other));
    assert.equal(desk.calls.filter(({ workflow }) => workflow === id).length, 1);
  },
};

const IN_TURN = {
  async 'C13: a shared service is changed only on purpose'(desk) {
    const deploy = (query) => desk.deploySmall('', 'flow.call(Operation.of("narrow", "x", In.class), in);', `?service=narrow=${BASE}/other${query}`);
    assertProblem(await deploy(''), 409);
    answerOf(await deploy('&changeShared=narrow'));
  },
  async 'W2: a deploy refuses what could differ in a replay'(desk) {
    const bodies = ['new Thread().start();', 'new java.io.FileInputStream("x");', 'Class.forName("x");', 'System.nanoTime();', 'Math.random();', 'java.util.UUID.randomUUID();', 'System.getenv("x");'];
    for (const body of bodies) assertProblem(await desk.deploySmall('', body), 400, 422);
    assertProblem(await desk.deploySmall('static int runs;', 'runs++;'), 400, 422);
    assertProblem(await desk.deploySmall('static final java.util.List<In> ALL = new java.util.ArrayList<>();', 'ALL.add(in);'), 400, 422);
  },
  async 'W12: a deploy refuses bad records, a misspelt service and a runaway initializer'(desk) {
    assertProblem(await desk.deploySmall('public record Bad(Object any) {}', 'flow.put(Channels.named("x", Bad.class).at(""), new Bad(1));'), 400, 422);
    assertProblem(await desk.deploySmall('', 'flow.call(Operation.of("bank", "x", In.class), in);', `?service=bnak=${BASE}`), 400, 422);
    assertProblem(await desk.deploySmall('static final int N = spin(); static int spin() { while (true) {} }', 'flow.random(N);'), 400, 422);
  },
  async 'W8: a workflow within the limits commits'(desk) {
    for (const mode of ['bytes 1000000', 'tuples 80000', 'starts 1000', 'branches 9999']) {
      const { state, reason, detail } = await desk.outcome('limits', mode);
      assert.equal(state, 'committed', `${mode}: ${reason} ${detail}`);
    }
  },
  async 'W3, W8: a workflow beyond the limits commits nothing, and stops nobody'(desk) {
    for (const mode of ['bytes 1100000', 'tuples 1000000', 'starts 1001', 'branches 10002', 'loop 0', 'megabytes 100000']) {
      const workflow = await desk.begin('limits', mode);
      assert.equal((await desk.outcome('echo')).state, 'committed');
      const { state, paused } = await desk.end(workflow);
      assert.ok(state === 'aborted' || paused?.reason === 'runaway', `${mode} is ${state}`);
      assert.deepEqual(await desk.tuples('texts', workflow.key), []);
    }
    assert.ok(desk.cluster.nodes.every(isAlive));
  },
  async 'S5: credentials and cookies are kept nowhere'(desk) {
    const workflow = await desk.askedAndAnswered();
    assert.equal((await workflow.call()).authorization, SECRET);
    assert.ok(desk.calls.every(({ path, authorization }) => path.startsWith('/clerk') || !authorization));
    const views = await Promise.all([`inspections/${workflow.id}`, `admin/journals/${workflow.id}`, 'cluster'].map((view) => desk.ask('GET', `/v1/${view}`)));
    assert.ok(!JSON.stringify(views).includes(SECRET));
    await assert.rejects(run('grep', ['-rl', SECRET, ...desk.cluster.nodes.flatMap(({ data, log }) => [data, log])]), ({ stdout }) => stdout === '');
  },
  async 'O6: a restore overwrites no cluster'(desk) {
    const [file, key] = [`${desk.cluster.dir}/rules.backup`, desk.fresh()];
    await fermata('backup', file, '--cluster', desk.url());
    await desk.put('texts', key, { text: 'later' });
    assert.ok(await fails('restore', file, '--cluster', desk.url(), '--peers', desk.cluster.nodes.map(({ peer }) => peer)));
    assert.equal(await desk.count('texts', key), 1);
  },
  async 'F4, N14: changes and outcomes go after their retention, and say so'(desk) {
    const [first, id] = [await desk.put('brief', 'k', { number: 1 }), desk.fresh()];
    await desk.transact({ put: [{ channel: 'brief', key: 'k', tuple: { number: 2 } }] }, id);
    const from = now();
    const gone = {};
    await soon(async () => {
      await desk.put('texts', 'k', { text: desk.fresh() });
      const page = await desk.ask('GET', `/v1/changes?channel=brief&after=${first.position}`);
      if (page.status === 410) gone.change ??= now() - from;
      else assert.equal(answerOf(page).changes.length, 1);
      if ((await desk.ask('GET', `/v1/workflows/${id}`)).status === 404) gone.outcome ??= now() - from;
      return gone.change && gone.outcome;
    }, 120);
    assert.ok(gone.change > 44_000 && gone.outcome > 44_000, JSON.stringify(gone));
  },
  async 'J1: the Java client goes on through a kill and a freeze, and each call has its effect once'(desk) {
    const { cluster } = desk;
    const [home, source] = [path.dirname(cluster.command), fileURLToPath(new URL('../programs/Caller.java', import.meta.url))];
    const caller = run(cluster.nodes[0].command[0], ['-cp', `${home}/lib/*:${home}/cli/target/lib/*`, source, ...cluster.nodes.map(({ http }) => http)]);
    caller.catch(() => {});
    await soon(() => desk.count('notes', 'caller'), 20);
    await cluster.kill([cluster.nodes[0]]);
    cluster.start([cluster.nodes[0]]);
    await soon(() => cluster.isReady());
    cluster.signal([cluster.nodes[1]], 'SIGSTOP');
    await sleep(4000);
    cluster.signal([cluster.nodes[1]], 'SIGCONT');
    await soon(() => cluster.isReady());
    caller.child.stdin.on('error', () => {}).end('\n');
    const puts = Number((await caller).stdout);
    const [rows] = (await desk.read([{ channel: 'notes', key: 'caller' }], { limit: 10_000 })).results;
    assert.deepEqual(rows.map(({ count }) => count), range(puts).map(() => 1));
  },
  async "N10: a node does not run on another's folder, and a blank one founds nothing"({ cluster }) {
    const node = cluster.nodes[2];
    await cluster.stop(node);
    const code = await cluster.exitCodeOf(node.command.map((word) => (word === node.id ? 'n9' : word)));
    const blank = cluster.twinOf(node);
    blank.command = blank.command.map((word) => word.replace(/127\.0\.1\.\d:/g, '127.0.1.98:'));
    cluster.start([blank]);
    const isLive = await soon(async () => (await exchange(blank.http, 'GET', '/health/live')).status === 200);
    await sleep(5000);
    const { status } = await exchange(blank.http, 'PUT', '/v1/transactions/x', { put: [{ channel: 'x', key: 'x', tuple: {} }] });
    await cluster.kill([blank]);
    cluster.start([node]);
    assert.deepEqual([code, isLive, status], [1, true, 503]);
    assert.ok(await soon(() => cluster.isReady()));
  },
  async 'N2: damage to a file is found unread, and mended'(desk) {
    const { cluster } = desk;
    const texts = range(150).map(() => randomBytes(300_000).toString('base64'));
    for (const [index, text] of texts.entries()) await desk.put('heavy', `k${index}`, { text });
    const node = cluster.nodes[1];
    await cluster.stop(node);
    const files = fs.readdirSync(node.data, { recursive: true }).filter((name) => name.endsWith('.sst')).map((name) => `${node.data}/${name}`);
    const [largest] = files.sort((a, b) => fs.statSync(b).size - fs.statSync(a).size);
    const bytes = fs.readFileSync(largest);
    bytes[bytes.length >> 1] ^= 1;
    fs.writeFileSync(largest, bytes);
    cluster.start([node]);
    const metric = async (name) => Number(new RegExp(`^${name}\\S* (\\S+)`, 'm').exec((await exchange(node.http, 'GET', '/metrics')).answer)?.[1]);
    assert.ok(await soon(async () => (await metric('fermata_storage_damage_total')) > 0, 90), 'the damage was not found');
    assert.ok(await soon(async () => (await metric('fermata_storage_damaged_replicas')) === 0 && cluster.isReady()), 'it was not mended');
    for (const [index, text] of texts.entries()) assert.ok((await desk.tuples('heavy', `k${index}`))[0].text === text);
  },
  async 'N6: a node whose disk is full exits with 74, and nothing is lost'(desk) {
    const { cluster } = desk;
    const node = cluster.nodes[2];
    await cluster.stop(node);
    await cluster.copyDisk(node);
    const kibibytes = parseInt((await run('du', ['-sk', node.data])).stdout);
    await run('mount', ['-t', 'tmpfs', '-o', `size=${kibibytes + 500_000}k`, 'disk', node.data]);
    await run('cp', ['-a', `${node.data}.old/.`, node.data]);
    let code;
    cluster.exitCodeOf(node.command, 120_000).then((exit) => (code = exit));
    assert.ok(await soon(() => cluster.isReady()));
    await run('dd', ['if=/dev/zero', `of=${node.data}/filler`, 'bs=1M']).catch(() => {});
    let puts = 0;
    await soon(async () => (await desk.put('full', `k${puts++}`, { text: randomBytes(300_000).toString('base64') })) && code !== undefined, 60);
    assert.equal(code, 74);
    fs.rmSync(`${node.data}/filler`);
    cluster.start([node]);
    assert.ok(await soon(() => cluster.isReady()));
    for (const index of range(puts)) assert.equal(await desk.count('full', `k${index}`), 1);
  },
  async 'N13: an empty disk is never trusted'(desk) {
    const { cluster } = desk;
    const [behind, emptied, witness] = cluster.nodes;
    const key = desk.fresh();
    await cluster.kill([behind]);
    await desk.put('texts', key, { text: 'on two disks' });
    await cluster.kill([emptied, witness]);
    await cluster.wipeDisk(emptied);
    [behind, emptied].forEach((node) => cluster.reboot(node));
    const isAnswered = async () => (await exchange(behind.http, 'POST', '/v1/reads', { queries: [{ channel: 'texts', key }] })).status === 200;
    assert.ok(!(await soon(isAnswered, 12)));
    cluster.start([witness]);
    assert.ok(await soon(() => cluster.isReady()));
    assert.equal(await desk.count('texts', key), 1);
  },
};

export async function checkRules(cluster) {
  const [calls, complaints] = [[], []];
  const headers = `${cluster.dir}.headers`;
  fs.writeFileSync(headers, `${BASE}/clerk Authorization: ${SECRET}\n`, { mode: 0o600 });
  const retentions = ['change', 'journal', 'outcome'].map((what) => `--${what}-retention=45s`);
  await cluster.up(3, 3, [`--service-headers=${headers}`, '--sandbox-cpu=5s', '--scrub-rate=64', ...retentions]);
  await serve((call, means) => calls.push({ ...call, ...means }));
  const services = `?service=clerk=${BASE}/clerk&service=narrow=${BASE}/narrow&limit=narrow=${SHARDS}`;
  answerOf(await new RulesDesk(cluster).deploy(await compile(cluster.command, 'Rules'), services));

  const attempt = ([name, check]) =>
    check(new RulesDesk(cluster, calls)).catch(({ message }) => complaints.push(['rules', `${name}: ${message.replace(/\s+/g, ' ').slice(0, 3000)}`]));
  await Promise.all(Object.entries(TOGETHER).map(attempt));
  for (const check of Object.entries(IN_TURN)) await attempt(check);
  return { complaints, coverage: { rules: { checks: Object.keys({ ...TOGETHER, ...IN_TURN }).length } }, notes: [] };
}
