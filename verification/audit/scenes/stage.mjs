// What one scene works with: a cluster of its own, a service with a gate, and a record of all that was sent and got.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { Dice, now, range, sleep, until } from '../rig/basics.mjs';
import { isAlive } from '../rig/cluster.mjs';
import { exchange, isUnknown } from '../rig/http.mjs';
import { compile } from '../rig/programs.mjs';

const LARGE_ANSWER = randomBytes(600_000).toString('base64');
const KEYS = range(100).map((index) => `k${index}`);

const brief = (value) => JSON.stringify(value)?.slice(0, 400);

export const within = (seconds, condition) => until(now() + 1000 * seconds, condition);

export const putOf = (channel, key, tuple = {}, count = 1) => ({ channel, key, tuple, count });

/** Maps `items`, with at most `width` at work at once. */
export async function inPool(items, width, work) {
  const results = [];
  let next = 0;
  await Promise.all(range(width).map(async () => {
    for (let index; (index = next++) < items.length; ) results[index] = await work(items[index], index);
  }));
  return results;
}

export class Stage {
  service = 'http://127.0.0.1:28400/desk';
  /** Every call that the service got, and by workflow the first of those at the gate. */
  calls = [];
  gates = new Map();
  complaints = [];
  notes = [];
  /** The nodes that the scene has ended, and those that it has put out of reach. */
  dead = new Set();
  away = new Set();
  isOver = false;
  #probes = 0;

  constructor(cluster, seed, write) {
    Object.assign(this, { cluster, dice: new Dice(seed + 1000), choices: new Dice(seed + 2000), write });
  }

  expect(holds, complaint) {
    if (holds) return;
    this.complaints.push(complaint);
    this.write({ kind: 'complaint', complaint });
  }

  note(text) {
    this.notes.push(text);
    this.write({ kind: 'note', text });
  }

  async up(...shape) {
    const [jar] = await Promise.all([compile(this.cluster.command, 'Scenes'), this.cluster.up(...shape)]);
    const headers = { 'content-type': 'application/java-archive' };
    const { status, answer } = await exchange(this.cluster.nodes[0].http, 'POST', `/v1/admin/programs?service=desk=${this.service}`, jar, { headers, timeout: 90_000 });
    assert.equal(status, 200, brief(answer));
    await this.untilReady();
    return this.cluster.nodes;
  }

  onCall(call, { respond }) {
    const { what, text } = call.request;
    const isSlow = what === 'slow' || (what === 'slow at first' && !this.calls.some((earlier) => earlier.workflow === call.workflow && earlier.what === what));
    this.calls.push({ ...call, what, text });
    this.write({ kind: 'call', workflow: call.workflow, key: call.key, request: brief(call.request) });
    if (what === 'gate') {
      if (!this.gates.has(call.workflow)) this.gates.set(call.workflow, call);
      respond(202, '');
    } else if (what === 'hold') respond(202, '');
    else if (what === 'latin') respond(200, Buffer.from(text, 'latin1'), { 'content-type': 'text/plain; charset=ISO-8859-1' });
    else if (isSlow) sleep(8000).then(() => respond(200, { text: what }));
    else respond(200, { text: what === 'large' ? LARGE_ANSWER : what });
  }

  present = () => this.cluster.nodes.filter((node) => !this.dead.has(node) && !this.away.has(node));
  nodeOf = (id) => this.cluster.nodes.find((node) => node.id === id);

  async send(node, method, path, body, options) {
    if (this.isOver) await new Promise(() => {});
    const sent = now();
    const response = await exchange(node.http, method, path, body, options);
    this.write({ kind: 'request', sent, node: node.id, namespace: options?.headers?.['fermata-namespace'], method, path, body: brief(body), status: response.status, answer: brief(response.answer) });
    if (response.status === 429) this.expect(response.headers['retry-after'], `R4: ${path} got 429 without Retry-After`);
    this.expect(response.status !== 500, `R15: ${path} got 500 ${brief(response.answer)}`);
    return response;
  }

  /** Repeats a request until its outcome is known, which must be a success. */
  async ask(method, path, body) {
    for (;;) {
      const response = await this.send(this.dice.pick(this.present()) ?? this.cluster.nodes[0], method, path, body);
      if (!isUnknown(response) && response.status !== 429) {
        assert.ok(response.status < 300, `${method} ${path} gave ${response.status} ${brief(response.answer)}`);
        return response.answer;
      }
      await sleep(response.status === 429 ? 1000 * response.headers['retry-after'] : 200);
    }
  }

  start = (id, type, key, mode = '') => this.ask('PUT', `/v1/workflows/${id}`, { type, input: { key, mode } });
  transact = (body, id = `t-${this.#probes++}`) => this.ask('PUT', `/v1/transactions/${id}`, body);
  open = (id) => this.ask('POST', `/v1/replies/${this.gates.get(id).token}`, { text: `for ${id}` });
  shardOf = async (query) => (await this.ask('GET', `/v1/placement?${query}`)).shard;
  layout = () => this.ask('GET', '/v1/cluster');

  async end(id) {
    for (;;) {
      const status = await this.ask('GET', `/v1/workflows/${id}?wait=5s`);
      if (status.state !== 'running' || status.paused) return status;
    }
  }

  async rows(channel, key) {
    const rows = [];
    for (let after; after !== null; ) {
      const page = await this.ask('POST', '/v1/reads', { queries: [{ channel, key }], limit: 10_000, after });
      rows.push(...page.results[0]);
      after = page.next;
    }
    return rows;
  }

  async untilAtGates(ids, seconds = 90) {
    assert.ok(await within(seconds, () => ids.every((id) => this.gates.has(id))), `only ${ids.filter((id) => this.gates.has(id)).length} of ${ids.length} reached the gate`);
  }

  /** Whether `work` was done in time. */
  inTime = (seconds, work) => Promise.race([work.then(() => true), sleep(1000 * seconds).then(() => false)]);

  /** Whether a commit on every shard, and a read of it, were done in time. */
  serves = (seconds) => this.inTime(seconds, this.transact({ put: KEYS.map((key) => putOf('probes', key)) }).then(() => this.rows('probes')));

  async untilReady(seconds = 120) {
    const isReady = await within(seconds, () => this.cluster.isReady());
    assert.ok(isReady, `N1: not all nodes are ready ${seconds} s after the repair: ${JSON.stringify(await this.cluster.layout(this.cluster.nodes[0]))}`);
  }

  async expectNoHolds() {
    this.expect(await within(20, async () => (await this.layout()).shards.every(({ committing, holds }) => !committing && !holds)), 'R6: commits or holds are left');
  }

  expectNoCrash() {
    for (const node of this.cluster.nodes.filter((node) => !this.dead.has(node) && !isAlive(node))) {
      this.expect(false, `${node.id} ended by itself`);
      this.dead.add(node);
    }
  }

  #fault = (name, nodes) => this.write({ kind: 'fault', name, nodes: nodes.map(({ id }) => id) });

  async kill(...nodes) {
    this.expectNoCrash();
    this.#fault('kill', nodes);
    nodes.forEach((node) => this.dead.add(node));
    await this.cluster.kill(nodes);
  }

  async stop(node) {
    this.#fault('stop', [node]);
    this.dead.add(node);
    await this.cluster.stop(node);
  }

  /** The node's machine forgets its memory. One that was killed as it started may have no marks yet. */
  async powerOff(...nodes) {
    await this.kill(...nodes);
    this.#fault('erase the marks', nodes);
    for (const node of nodes) await Promise.resolve(node).then(this.cluster.eraseMarks).catch(() => {});
  }

  revive(...nodes) {
    this.#fault('start', nodes);
    this.cluster.start(nodes);
    nodes.forEach((node) => this.dead.delete(node));
  }

  freeze(...nodes) {
    this.#fault('freeze', nodes);
    nodes.forEach((node) => this.away.add(node));
    this.cluster.signal(nodes, 'SIGSTOP');
  }

  thaw(...nodes) {
    this.#fault('thaw', nodes);
    nodes.forEach((node) => this.away.delete(node));
    this.cluster.signal(nodes, 'SIGCONT');
  }

  async copyDisk(node) {
    this.freeze(node);
    await sleep(100);
    await this.cluster.copyDisk(node);
    this.thaw(node);
  }

  async spoilDisk(node, how) {
    this.#fault(`${how} disk`, [node]);
    await (how === 'old' ? this.cluster.rollBackDisk(node) : this.cluster.wipeDisk(node));
  }

  async cutOff(...nodes) {
    this.#fault('cut off', nodes);
    await this.cluster.cutOff(nodes);
  }

  async heal() {
    this.#fault('heal', []);
    await this.cluster.heal().catch(() => {});
  }
}

/** Writers that each count up on two keys at once, and on every node a reader that holds them to their acks. */
export class Ledger {
  #accounts = range(16).map((name) => ({ name, sent: 0, saved: 0 }));
  #isOpen = true;
  #reads = 0;
  #writers;

  constructor(stage) {
    this.stage = stage;
    this.#writers = Promise.all(this.#accounts.map((account) => this.#write(account)));
    this.#writers.catch(({ message }) => stage.expect(false, message));
    for (const node of stage.cluster.nodes) range(3).forEach(() => this.#keepReading(node));
  }

  async #write(account) {
    const { stage } = this;
    while (this.#isOpen) {
      const { state } = await stage.transact({ put: ['a', 'b'].map((side) => putOf('ledger', side + account.name)) }, `w${account.name}-${++account.sent}`);
      stage.expect(state === 'committed', `R7: a put ended as ${state}`);
      account.saved = account.sent;
      await sleep(60);
    }
  }

  async #keepReading(node) {
    const { dice } = this.stage;
    for (; this.#isOpen; await sleep(60)) await this.#read(node, dice.pick(this.#accounts), dice.pick([['a'], ['b'], ['a', 'b']]));
  }

  async #read(node, account, sides) {
    const least = account.saved;
    const queries = sides.map((side) => ({ channel: 'ledger', key: side + account.name }));
    const { status, answer } = await this.stage.send(node, 'POST', '/v1/reads', { queries }, { timeout: 6000 });
    if (status !== 200) return false;
    const counts = answer.results.map(([row]) => row?.count ?? 0);
    const isTrue = counts.every((count) => count === counts[0] && count >= least && count <= account.sent);
    this.stage.expect(isTrue, `B1, B2, B3: ${node.id} counts ${counts} for writer ${account.name}, who had saved ${least} and sent ${account.sent}`);
    if (isTrue) account.saved = Math.max(account.saved, counts[0]);
    return ++this.#reads;
  }

  /** Repairs everything, and then wants every write. */
  async close() {
    const { stage } = this;
    await stage.heal();
    stage.thaw(...stage.away);
    stage.expectNoCrash();
    stage.revive(...stage.dead);
    await stage.untilReady();
    this.#isOpen = false;
    assert.ok(await stage.inTime(60, this.#writers), 'R6: writes have no outcome a minute after the repair');
    for (const node of stage.cluster.nodes) {
      for (const account of this.#accounts) assert.ok(await within(30, () => this.#read(node, account, ['a', 'b'])), `R13: ${node.id} answers no read`);
    }
    stage.note(`${this.#accounts.reduce((all, { saved }) => all + saved, 0)} commits and ${this.#reads} reads`);
    await stage.expectNoHolds();
  }
}
