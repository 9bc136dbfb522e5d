// Crowds draw numbers from two hot counters, among cancels, aborts, transactions and readers.
import { groupBy, now, range, sleep, sum } from '../rig/basics.mjs';
import { putOf } from '../scenes/stage.mjs';

const COUNTERS = ['a', 'b'];
const CROWD = 150;

const queriesOf = (counter) => [{ channel: 'numbers', key: counter }, ...range(4).map((part) => ({ channel: 'stubs', key: counter + part }))];

/** What a result or a reason says that its workflow took. */
const drawsIn = (text) => text.split(',').filter(Boolean).map((draw) => draw.split(' ')).map(([counter, number, writer]) => ({ counter, number: Number(number), writer }));

export class Counters {
  record = { ends: [], reads: [] };
  #next = 0;

  constructor(stage) {
    this.stage = stage;
  }

  async run(isBusy) {
    const { stage } = this;
    await stage.transact({ put: COUNTERS.map((counter) => putOf('numbers', counter, { number: 0, writer: 'none' })) });
    const repeat = async (step, pause) => {
      for (; isBusy(); await sleep(pause)) await step();
    };
    await Promise.all([
      repeat(() => Promise.all(range(CROWD).map(() => this.#draw())), 300),
      repeat(() => this.#draw(), 50),
      repeat(() => this.#drawByHand(), 200),
      ...stage.cluster.nodes.map((node) => repeat(() => this.#read(node), 100)),
    ]);
  }

  async #draw() {
    const { stage } = this;
    const [id, sent] = [`d${this.#next++}`, now()];
    await stage.start(id, 'draws', stage.dice.weighted({ a: 16, b: 3, 'a,b': 1 }), stage.dice.chance(0.1) ? 'picky' : '');
    const isCancelled = stage.dice.chance(0.1);
    const ends = [stage.end(id), ...(isCancelled ? [sleep(stage.dice.between(0, 1500)).then(() => stage.ask('DELETE', `/v1/workflows/${id}`))] : [])];
    await Promise.all(ends.map(async (end) => this.record.ends.push({ id, sent, isCancelled, ...(await end), got: now() })));
  }

  /** A transaction competes with the workflows. */
  async #drawByHand() {
    const { stage } = this;
    const [{ tuple }] = await stage.rows('numbers', 'a');
    const [id, sent] = [`h${this.#next++}`, now()];
    const put = [putOf('numbers', 'a', { number: tuple.number + 1, writer: id }), putOf('stubs', `a${tuple.number % 4}`)];
    const end = await stage.transact({ take: [{ channel: 'numbers', key: 'a', match: tuple }], put }, id);
    this.record.ends.push({ id, sent, ...end, result: `a ${tuple.number} ${tuple.writer}`, got: now() });
  }

  async #read(node, counter = this.stage.dice.pick(COUNTERS)) {
    const sent = now();
    const { status, answer } = await this.stage.send(node, 'POST', '/v1/reads', { queries: queriesOf(counter) }, { timeout: 6000 });
    if (status !== 200) return false;
    const [values, ...stubs] = answer.results;
    return this.record.reads.push({ node: node.id, counter, sent, got: now(), position: answer.position, values, stubs: sum(stubs.flat().map(({ count }) => count)) });
  }

  async finish() {
    for (const node of this.stage.cluster.nodes) for (const counter of COUNTERS) while (!(await this.#read(node, counter))) await sleep(200);
    const count = (state) => new Set(this.record.ends.filter((end) => end.state === state).map(({ id }) => id)).size;
    return `counters: ${count('committed')} commits, ${count('aborted')} aborts and ${this.record.reads.length} reads`;
  }

  static *judge({ ends, reads }) {
    const outcomes = [...groupBy(ends, ({ id }) => id).values()];
    for (const [first, second] of outcomes) {
      if (second && ['state', 'result', 'reason', 'position'].some((field) => first[field] !== second[field])) yield `R1: ${first.id} has two outcomes`;
      const isExcused = first.reason?.startsWith('even:') || first.reason === 'no-match' || (first.isCancelled && first.reason === 'cancelled');
      if (first.state !== 'committed' && !isExcused) yield `R6, R7: ${first.id} ended as ${JSON.stringify(first)}`;
    }
    const commits = outcomes.map(([first]) => first).filter(({ state }) => state === 'committed').sort((a, b) => (a.position < b.position ? -1 : 1));
    const histories = Object.fromEntries(COUNTERS.map((counter) => [counter, [{ id: 'none', position: '', sent: 0, got: 0 }]]));
    for (const commit of commits) {
      for (const { counter, number, writer } of drawsIn(commit.result)) {
        const history = histories[counter];
        const last = history.at(-1);
        if (number !== history.length - 1 || writer !== last.id || commit.position === last.position) yield `H1: ${commit.id} took ${number} of ${writer}, but follows ${history.length - 1} of ${last.id}`;
        history.push(commit);
      }
    }
    const wasTrueAt = (position, { counter, number, writer }) => {
      const [made, replaced] = histories[counter].slice(number, number + 2);
      return made?.id === writer && made.position < position && !(replaced?.position < position);
    };
    for (const { id, reason, position } of ends.filter(({ reason }) => reason?.startsWith('even:'))) {
      if (!drawsIn(reason.slice(5)).every((draw) => wasTrueAt(position, draw))) yield `H2: ${id} aborted as "${reason}", which was not true at ${position}`;
    }
    for (const { node, counter, position, values, stubs } of reads) {
      const isTrue = values.length === 1 && values[0].count === 1 && stubs === values[0].tuple.number && wasTrueAt(position, { counter, ...values[0].tuple });
      if (!isTrue) yield `H2: ${node} shows ${JSON.stringify(values)} and ${stubs} stubs of ${counter} at ${position}`;
    }
    const ordered = [...commits, ...reads];
    const ended = ordered.toSorted((a, b) => a.got - b.got);
    let [seen, latest] = [0, ''];
    for (const { id, node, sent, position } of ordered.toSorted((a, b) => a.sent - b.sent)) {
      for (; ended[seen]?.got < sent; seen++) if (ended[seen].id && ended[seen].position > latest) latest = ended[seen].position;
      if (position <= latest) yield `B3: ${id ?? `a read of ${node}`} is at ${position}, though it began after the ack of ${latest}`;
    }
  }

  static FORGERIES = {
    'a number is drawn twice': ({ ends }) => {
      const [one, other] = ends.filter(({ state, isCancelled }) => state === 'committed' && !isCancelled);
      other.result = one.result;
    },
    'a follower commits, though its predecessor was cancelled': ({ ends }) => Object.assign(ends.find(({ state }) => state === 'committed'), { state: 'aborted', isCancelled: true, reason: 'cancelled' }),
    'an abort rests on a staged value': ({ ends }) => (ends.find(({ reason }) => reason?.startsWith('even:')).reason = 'even:a 2 nobody,'),
    'a read lacks a stub': ({ reads }) => reads.at(-1).stubs--,
    'a read is stale': ({ reads }) => Object.assign(reads.at(-1), reads[0], { sent: now(), got: now() }),
  };
}
