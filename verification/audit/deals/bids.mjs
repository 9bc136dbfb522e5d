// Bids come and go, while clients and workflows read them in order, under one key and across all.
import { equal, now, range } from '../rig/basics.mjs';
import { putOf } from '../scenes/stage.mjs';
import { insist, repeatWhile } from './talk.mjs';

// Enough that every shard builds its indexes.
const AT_FIRST = 4000;
const LOTS = range(16).map((index) => `lot${index}`);
const PAGE = 15;

export class Bids {
  record = { bids: [], reads: [], runs: [] };
  #next = 0;

  constructor(stage) {
    this.stage = stage;
  }

  async run(isBusy) {
    for (const _ of range(AT_FIRST / 200)) await this.#bid(200, 1000);
    await Promise.all([
      repeatWhile(isBusy, 2, 150, () => this.#bid(2, 0)),
      repeatWhile(isBusy, 3, 100, () => this.#read()),
      ...['awards', 'awards', 'awards', 'surveys', 'glances'].map((type) => repeatWhile(isBusy, 1, 150, () => this.#start(type))),
    ]);
  }

  /** No two bids have the same amount, and new ones are mostly among the cheapest. */
  async #bid(count, least) {
    const { stage } = this;
    const bids = range(count).map(() => ({ key: stage.dice.pick(LOTS), ref: `b${this.#next}`, cents: stage.dice.between(least, least + 1200) * 100_000 + this.#next++ }));
    const { position } = await stage.transact({ put: bids.map(({ key, ...tuple }) => putOf('bids', key, tuple)) });
    this.record.bids.push(...bids.map((bid) => ({ ...bid, position, got: now() })));
  }

  async #read() {
    const { stage } = this;
    const [order, atLeast] = [stage.dice.pick(['cents', '-cents']), stage.dice.between(0, 1100) * 100_000];
    const query = stage.dice.pick([
      { order, where: { cents: { atLeast, below: atLeast + 5_000_000 } } },
      { order, key: stage.dice.pick(LOTS) },
      { order },
      { match: { ref: this.record.bids.at(-stage.dice.between(1, 50)).ref } },
    ]);
    const read = { query, sent: now(), refs: [] };
    for (let [pages, after] = [0]; pages < 3 && after !== null; pages++) {
      const { status, answer } = await insist(stage, 'POST', '/v1/reads', { queries: [{ channel: 'bids', ...query }], limit: PAGE, after });
      if (status !== 200) return stage.expect(status === 410 && after, `E1: a read got ${status}`);
      read.position ??= answer.position;
      read.refs.push(...answer.results[0].map(({ tuple }) => tuple.ref));
      after = answer.next;
      read.isWhole = after === null;
    }
    this.record.reads.push(read);
  }

  async #start(type) {
    const { stage } = this;
    const [id, key, sent] = [`s${this.#next++}`, stage.dice.pick(LOTS), now()];
    await stage.start(id, type, key);
    this.record.runs.push({ type, key, sent, ...(await stage.end(id)), got: now() });
  }

  async finish() {
    const { stage, record } = this;
    const sent = now();
    const { position, results, next } = await stage.ask('POST', '/v1/reads', { queries: [{ channel: 'bids', order: 'cents' }], limit: 10_000 });
    record.reads.push({ query: { order: 'cents' }, sent, position, isWhole: next === null, refs: results[0].map(({ tuple }) => tuple.ref) });
    return `ordered reads: ${record.bids.length} bids, ${record.reads.length} reads by clients and ${record.runs.length} by workflows`;
  }

  static *judge({ bids, reads, runs }) {
    const awards = runs.filter(({ type, state }) => type === 'awards' && state === 'committed');
    const takenAt = new Map(awards.map(({ result, position }) => [result[0], position]));
    if (takenAt.size < awards.length) yield 'E2: a bid was awarded twice';
    const commits = [...new Map([...bids, ...awards].map(({ position, got }) => [position, { position, got }])).values()];
    const latestAckBefore = (time) => commits.reduce((latest, { position, got }) => (got < time && position > latest ? position : latest), '');
    const rising = bids.toSorted((a, b) => a.cents - b.cents);
    const falling = rising.toReversed();
    const firstAt = (position, { order, key, where, match }, limit) => {
      const refs = [];
      for (const bid of order === '-cents' ? falling : rising) {
        if (refs.length === limit) break;
        const fits = (!key || bid.key === key) && (!match || bid.ref === match.ref) && (!where || (bid.cents >= where.cents.atLeast && bid.cents < where.cents.below));
        if (fits && bid.position < position && !(takenAt.get(bid.ref) < position)) refs.push(bid.ref);
      }
      return refs;
    };
    for (const { query, sent, position, refs, isWhole } of reads) {
      const wanted = firstAt(position, query, isWhole ? Infinity : refs.length);
      if (!equal(refs, wanted)) yield `E1: ${JSON.stringify(query)} at ${position} gave ${refs.slice(0, 50)}, and not ${wanted.slice(0, 50)}`;
      if (position <= latestAckBefore(sent)) yield `B3: a read at ${position} began after a later ack`;
    }
    for (const { id, type, key, sent, state, position, result } of runs) {
      const least = latestAckBefore(sent);
      // A peek's snapshot is just after any commit from the latest ack before its start up to its own commit.
      const snapshots = type === 'glances' ? commits.filter((commit) => commit.position >= least && commit.position < position).map((commit) => `${commit.position}~`) : [position];
      const wasTrueAt = (snapshot) => equal(result, type === 'awards' ? firstAt(snapshot, { key }, 3) : firstAt(snapshot, {}, 5));
      if (state !== 'committed' || position <= least || !snapshots.some(wasTrueAt)) yield `E2, E3: ${id} (${type}) is ${state} at ${position} with ${result}`;
    }
  }

  static FORGERIES = {
    'a page skips a row': ({ reads }) => reads.find(({ refs }) => refs.length > PAGE + 1).refs.splice(PAGE, 1),
    'a look-up misses its tuple': ({ reads }) => (reads.find(({ query, refs, isWhole }) => query.match && isWhole && refs.length > 0).refs = []),
    'an award overlooks a cheaper bid': ({ bids, runs }) => bids.push({ key: runs.find(({ type }) => type === 'awards').key, ref: 'forged', cents: -1, position: '' }),
    'a search is stale': ({ runs }) => (runs.findLast(({ type }) => type === 'glances').result = runs.find(({ type }) => type === 'glances').result),
  };
}
