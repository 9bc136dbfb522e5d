// The clients and the service of programs/Rough.java. It records, and judges nothing.
import { createHash, randomBytes } from 'node:crypto';
import { Client } from '../load/client.mjs';
import { Dice, now, range, sleep, until } from '../rig/basics.mjs';
import { serve } from '../rig/door.mjs';
import { compile, hasQuestions } from '../rig/programs.mjs';

const PER_SECOND = { forks: 5, race: 6, timer: 1, nap: 1, wanted: 1, patient: 1, webhook: 1, fails: 1, large: 0.4, tally: 2, parent: 2, job: 2, marble: 15, lock: 4, read: 2 };
export const KINDS = Object.keys(PER_SECOND);
const FAILURES = ['exception', 'error', 'internal', 'memory', 'linkage', 'assertion', 'recursion', 'branch', 'tuple', 'method'];
const COLOURS = 4;
// A count over more than 512 tuples needs a counter.
const FIRST_MARBLES = 2400;
// By then a worker has forgotten an idle workflow.
const LONG_AT_GATE_MILLIS = 33_000;

const digest = (text) => `${text.length} ${createHash('sha256').update(text).digest('hex')}`;
const noise = (length) => randomBytes(length).toString('base64').slice(0, length);
const seat = (key, name) => ({ channel: 'seats', key, tuple: { name } });
const theSeat = (key, name) => ({ channel: 'seats', key, exactly: { name } });
const marble = (name, colour) => ({ channel: 'marbles', key: 'jar', tuple: { name, colour } });

/** A line of the record, in which a long text is only its digest. */
export const lineOf = (event) => JSON.stringify(event, (_, value) => (typeof value === 'string' && value.length > 50_000 ? digest(value) : value));

export class RoughLoad {
  record = [];
  unfinished = new Set();
  /** While this is set, no gate opens and no after-commit call succeeds. */
  holds = false;
  /** Outcomes are kept so briefly that a client may neither repeat a request nor ask for its outcome. */
  forgetful = false;
  /** It begins the ids, so that a complaint says when its workflow was started. */
  era = 'w';
  #generation = 0;
  #numbers = 0;
  #gates = new Map();
  #halves = new Map();
  #marbles = [];

  constructor(cluster, seed) {
    this.cluster = cluster;
    this.dice = new Dice(seed);
  }

  async prepare({ schedule = true } = {}) {
    this.client = new Client(this.cluster.nodes, this.record, new Dice(this.dice.between(1, 1e9)), true);
    const { http, h2c } = await serve((call, means) => this.#onCall(call, means));
    const jar = await compile(this.cluster.command, 'Rough');
    this.record.push({ kind: 'program', hasQuestions: hasQuestions(this.cluster.command) });
    await this.#admin('POST', `/v1/admin/programs?service=desk=${http}&service=desk2=${h2c}`, jar);
    await this.#transact('touchy', { put: [{ channel: 'touchy', key: 'all', tuple: { name: 'bad' } }] });
    await this.#transact('marbles', { put: range(FIRST_MARBLES).map((number) => marble(`m${number}`, number % COLOURS)) });
    await this.#admin('PUT', '/v1/admin/triggers/jobs', { kind: 'consumer', type: 'child', channel: 'jobs', attempts: 1000 });
    const ticks = { kind: 'schedule', type: 'tick', cron: '* * * * * *', input: {}, timeField: 'at', overlap: 'allow', missed: 'all' };
    if (schedule) await this.#admin('PUT', '/v1/admin/triggers/ticks', ticks);
    this.hasSchedule = schedule;
  }

  /** `WITHOUT=fails,large` leaves those out, for a build that they bring down before the rest can be seen. */
  start(kinds = KINDS, factor = 1) {
    const generation = ++this.#generation;
    const without = process.env.WITHOUT?.split(',') ?? [];
    kinds.filter((kind) => !without.includes(kind)).forEach(async (kind) => {
      while (generation === this.#generation) {
        this.#play(kind);
        await sleep((2000 * this.dice.fraction()) / PER_SECOND[kind] / factor);
      }
    });
  }

  stop() {
    this.#generation++;
  }

  /** Finished transactions, which make a copy, a split or a restore take a while. */
  async ballast(transactions, bytes) {
    await Promise.all(range(32).map(async () => {
      while (transactions-- > 0) {
        const id = `ballast-${this.#numbers++}`;
        await this.#transact(id, { put: [{ channel: 'ballast', key: id, tuple: { text: noise(bytes) } }] }, 'ballast');
      }
    }));
  }

  /** Lets all end, and reads what is left. Children, jobs and deeds have nobody who waits for them, so it waits for silence. */
  async takeStock(deadline) {
    this.stop();
    await until(deadline - 20_000, () => this.unfinished.size === 0);
    await until(deadline - 15_000, async () => {
      const { answer } = await this.client.insist({ op: 'triggers' }, 'GET', '/v1/triggers');
      return answer.triggers?.every(({ next }) => !next || Date.parse(next) > Date.now() - 2000);
    });
    this.record.push({ kind: 'closing', wallClock: Date.now() });
    if (this.hasSchedule) await this.#admin('PUT', '/v1/admin/trigger-pauses/ticks');
    await until(deadline - 10_000, async () => {
      const layout = await this.cluster.layout(this.cluster.nodes[0]);
      const isIdle = layout?.shards.every(({ running, committing, holds }) => running + committing + holds === 0);
      return isIdle && now() - this.record.findLast(({ kind }) => kind === 'call').arrived > 5000;
    });
    for (const channel of ['receipts', 'marbles', 'jobs', 'jobs.dead', 'ballast']) await this.#readAll({ channel }, { last: true });
    for (const { id, expected } of this.record.filter(({ expected }) => expected)) await this.#readAll({ channel: 'bulk', key: id }, { last: true, expected });
    for (let after = '', more = true; more; ) {
      const { status, answer } = await this.client.insist({ op: 'feed' }, 'GET', `/v1/changes?channel=receipts&limit=5000${after}`);
      more = status === 200 && answer.changes.length > 0;
      after = `&after=${answer.next}`;
    }
    if (this.forgetful) return;
    const ids = this.record.filter(({ kind, ended }) => kind === 'case' && ended).map(({ id }) => id);
    await Promise.all(range(16).map(async () => {
      for (let id; (id = ids.pop()); ) await this.client.insist({ op: 'status', id }, 'GET', `/v1/workflows/${id}`);
    }));
  }

  async #readAll(query, about) {
    while (!(await this.client.read(() => this.dice.pick(this.client.nodes), [query], 10_000, about))) await sleep(200);
  }

  async #admin(method, path, body) {
    const { status, answer } = await this.client.insist({ op: 'admin' }, method, path, body);
    if (status !== 200) throw new Error(`${path}: ${JSON.stringify(answer)}`);
  }

  #submit(about, path, body) {
    return this.forgetful ? this.client.send(this.dice.pick(this.client.nodes), about, 'PUT', path, body) : this.client.insist(about, 'PUT', path, body);
  }

  #transact = (id, body, op = 'transact') => this.#submit({ op, id }, `/v1/transactions/${id}`, body);

  async #play(type) {
    const event = { kind: 'case', type, id: `${this.era}-${type}-${this.#numbers++}`, from: now(), ended: null };
    if (type === 'read') return this.#readSome();
    this.record.push(event);
    this.unfinished.add(event.id);
    await this.#cases[type](event.id, event);
    event.ended = now();
    this.unfinished.delete(event.id);
  }

  #readSome() {
    const key = this.dice.between(0, 31);
    const queries = ['a', 'b'].map((side) => ({ channel: 'receipts', key: `${side}${key}` }));
    return this.client.read(() => this.dice.pick(this.client.nodes), queries, 10_000);
  }

  #cases = {
    forks: async (id, event) => {
      await this.#transact(`${id}-before`, { put: [seat(id, 'b'), seat(id, 'd')] });
      const [twist, names] = this.dice.pick([[{ put: [seat(id, 'a')] }, 'abd'], [{ put: [seat(id, 'e')] }, 'bde'], [{ take: [theSeat(id, 'b')] }, 'd']]);
      event.names = names;
      await this.#run(event, this.dice.pick(['plain', 'moved', 'nested', 'twins', 'stamped', 'stamped late', 'paid']), twist);
    },
    race: (id, event) => this.#withSeat(event, { take: [theSeat(id, 'old')], put: [seat(id, 'new')] }, this.dice.pick(['before the match', 'after the match'])),
    timer: (id, event) => this.#withSeat(event, { take: [theSeat(id, 'old')] }),
    wanted: (id, event) => this.#withSeat(event, { take: [theSeat(id, 'old')] }),
    nap: (_, event) => this.#run(event, this.dice.pick(['1', '5', '20', this.holds ? '50' : '10'])),
    patient: (id, event) => this.#run(event, '', { put: [seat(id, 'new')] }),
    webhook: (_, event) => this.#run(event, this.dice.pick(['answered', 'ignored'])),
    fails: (_, event) => this.#run(event, this.dice.pick(FAILURES)),
    tally: (_, event) => this.#run(event, `${this.dice.between(0, COLOURS - 1)}`),
    parent: (_, event) => this.#run(event, !this.forgetful && this.dice.chance(0.5) ? 'gated' : '', {}),
    large: async (id, event) => {
      const length = this.dice.between(100_000, 900_000);
      const [text, answer] = [noise(length), noise(length)];
      this.#halves.set(id, answer);
      await this.#transact(`${id}-before`, { put: [{ channel: 'bulk', key: id, tuple: { text } }] });
      await this.#run(event, '', {});
      event.expected = digest(text.slice(0, length >> 1) + answer.slice(length >> 1));
      this.#halves.delete(id);
    },
    job: (id) => this.#transact(id, { put: [{ channel: 'jobs', key: `j${this.dice.between(0, 7)}`, tuple: { name: id, mode: '' } }] }),
    marble: async (id) => {
      if (this.#marbles.length > 20 && this.dice.chance(0.5)) {
        return this.#transact(id, { take: [{ channel: 'marbles', key: 'jar', exactly: this.#marbles.shift() }] });
      }
      const put = marble(id, this.dice.between(0, COLOURS - 1));
      await this.#transact(id, { put: [put] });
      this.#marbles.push(put.tuple);
    },
    // One marble of another colour serves as a lock in the busy jar.
    lock: (id) => {
      const [lock, place] = [marble('lock', -1), { channel: 'marbles', key: 'jar' }];
      const acquire = { absent: [{ ...place, match: { colour: -1 } }], put: [lock] };
      const release = { take: [{ ...place, exactly: lock.tuple }] };
      const look = { read: [{ ...place, match: { name: 'lock' } }], put: [marble(id, 0)] };
      return this.#transact(id, this.dice.pick([acquire, release, look]));
    },
  };

  async #withSeat(event, twist, mode = '') {
    await this.#transact(`${event.id}-before`, { put: [seat(event.id, 'old')] });
    await this.#run(event, mode, twist);
  }

  /** `twist` is the transaction that commits while the workflow waits at its gate. */
  async #run(event, mode, twist) {
    const { id, type } = Object.assign(event, { mode });
    const gate = {};
    const reached = new Promise((resolve) => (gate.reach = resolve));
    this.#gates.set(id, gate);
    reached.then((token) => this.#open(event, gate, token, twist));
    const { status } = await this.#submit({ op: 'start', id }, `/v1/workflows/${id}`, { type, input: { name: id, mode } });
    if (status !== 202 || this.forgetful) return;
    for (let state = 'running'; state === 'running'; ) {
      await Promise.race([sleep(1000), reached.then(() => until(Infinity, () => gate.isOpen))]);
      if (gate.isReached && !gate.isOpen) continue;
      const { answer } = await this.client.insist({ op: 'status', id }, 'GET', `/v1/workflows/${id}?wait=5s`);
      state = answer.state;
      // A thrown OutOfMemoryError looks like a true one, for which the documents promise a pause.
      const isRunaway = mode === 'memory' && answer.paused?.reason === 'runaway';
      const isMalformed = mode === 'tuple' && answer.paused?.reason === 'malformed-tuple';
      if (isRunaway || isMalformed || answer.paused?.reason === 'conflict') await this.client.insist({ op: 'cancel', id }, 'DELETE', `/v1/workflows/${id}`);
    }
  }

  async #open(event, gate, token, twist) {
    const { id } = event;
    gate.isReached = true;
    await sleep(this.dice.chance(0.3) ? LONG_AT_GATE_MILLIS : this.dice.between(0, 2000));
    event.wasHeld = this.holds;
    await until(Infinity, () => !this.holds);
    if (event.wasHeld) await sleep(this.dice.between(0, 10_000));
    if (twist.take || twist.put) await this.#transact(`${id}-twist`, twist);
    gate.isOpen = true;
    await this.#reply(id, token, 'gate');
  }

  #reply(id, token, what) {
    return this.client.insist({ op: 'reply', id, what, token }, 'POST', `/v1/replies/${token}`, { ref: `r${this.#numbers++}`, text: '' });
  }

  async #onCall({ bytes, ...call }, { respond }) {
    const { what } = call.request;
    const id = decodeURIComponent(call.workflow);
    const event = { kind: 'call', ...call, id, ref: `r${this.#numbers++}`, responded: null };
    this.record.push(event);
    const finish = (status, text = '') => {
      Object.assign(event, { responded: now(), status });
      respond(status, { ref: event.ref, text });
    };
    const gate = this.#gates.get(id);
    if (what === 'gate' && !gate.isOpen) {
      finish(202);
      return gate.reach(call.token);
    }
    if (what?.startsWith('hook')) {
      finish(202);
      return what === 'hook answered' && this.#reply(id, call.token, what);
    }
    if (what === 'deed' && this.holds) return finish(503);
    await sleep({ racer: 985 + 20 * this.dice.fraction(), agency: 1500 }[what] ?? this.dice.between(0, 30));
    finish(200, what === 'large' ? this.#halves.get(id) : '');
  }
}
