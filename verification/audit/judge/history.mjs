// The record, arranged for the rules: workflows with their outcomes and calls, snapshots, and faults.
import { canonical, clock, groupBy, sum } from '../rig/basics.mjs';

const STATUS_OPS = new Set(['start', 'transact', 'await', 'cancel']);

export const isSuccess = ({ status }) => status === 200 || status === 202;

export const showsEnd = (request) =>
  STATUS_OPS.has(request.op) && isSuccess(request) && request.answer.state !== 'running';

export const earliest = (requests) => requests.reduce((a, b) => (b.ended < a.ended ? b : a), requests[0]);

/** A request as evidence. */
export const cite = ({ op, path, node, sent, ended, status, answer }) =>
  `[${op} ${path.slice(0, 60)} on ${node}, ${clock(sent)} to ${clock(ended)}: ` +
  `${status} ${JSON.stringify(answer)?.slice(0, 260)}]`;

export class History {
  #kinds;

  constructor(record) {
    this.#kinds = groupBy(record, ({ kind }) => kind);
    this.requests = this.all('request');
    const calls = groupBy(this.all('call'), ({ order }) => order);
    const votes = groupBy(this.all('vote'), ({ workflow }) => workflow);
    const byId = groupBy(this.requests.filter(({ id }) => id), ({ id }) => id);
    this.workflows = [...byId].map(([id, requests]) => workflow(id, requests, calls.get(id) ?? [], votes.get(id) ?? []));
    this.purchases = this.workflows.filter(({ input }) => input);
    this.shipments = this.workflows.filter(({ parcel }) => parcel);
    this.bookings = this.workflows.filter(({ wish }) => wish);
    this.commits = this.workflows.filter(({ outcome }) => outcome?.state === 'committed');

    const answered = (wanted) => this.requests.filter(({ op, status }) => op === wanted && status === 200);
    const snapshots = (op) => [...groupBy(answered(op), ({ snapshot }) => snapshot).values()].map(snapshot);
    this.censuses = [...groupBy(this.requests.filter(({ census }) => census), ({ census }) => census).values()];
    this.snapshots = [...snapshots('read'), ...this.all('restore').flatMap(backupAsSnapshot), ...this.censuses.flatMap(censusAsSnapshot)];
    this.seatReads = this.snapshots.filter(({ queries: [{ channel, key }], isWhole }) => channel === 'seats' && !key && isWhole);
    this.tallies = snapshots('tally').filter(({ isWhole }) => isWhole);
    this.feedPages = answered('changes');
    // A rolling restart moves leads too, but may lose nothing.
    const elections = this.all('election').filter(({ from, until }) => !this.overlaps('rolling', from, until));
    this.#kinds.set('election', elections);
    const places = this.requests.filter(({ op, key, status }) => op === 'place' && key && status === 200);
    this.shardOf = new Map(places.map(({ key, answer }) => [key, answer.shard]));
  }

  all = (kind) => this.#kinds.get(kind) ?? [];

  overlaps = (kind, from, until) => this.all(kind).some((event) => event.from <= until && from <= event.until);

  /** Whether a worker may have been lost with what it learnt in this span. The documents allow 3 s. */
  isDisturbed = (from, until) => ['fault', 'election'].some((kind) => this.overlaps(kind, from - 3000, until + 3000));
}

function workflow(id, requests, calls, votes) {
  const submission = requests.find(({ op }) => op === 'start' || op === 'transact');
  const ack = earliest(requests.filter(showsEnd));
  const { type, input } = submission.body;
  return {
    id,
    requests,
    statuses: requests.filter(({ op }) => STATUS_OPS.has(op)),
    began: submission.sent,
    input: type === 'purchase' ? input : undefined,
    parcel: type === 'ship' ? input : undefined,
    wish: type === 'book' ? input : undefined,
    transaction: submission.op === 'transact' ? submission.body : undefined,
    home: requests.find(({ op, status }) => op === 'place' && status === 200)?.answer.shard,
    ack,
    outcome: ack?.answer,
    calls,
    votes,
    sends: (slot) => calls.filter((call) => call.slot === slot),
    replies: (slot) => requests.filter((request) => request.op === 'reply' && request.slot === slot),
  };
}

function snapshot(pages) {
  const [first] = pages;
  return {
    first,
    pages,
    position: first.answer.position,
    queries: first.body.queries,
    isWhole: pages.at(-1).answer.next === null,
    rows: (index) => pages.flatMap(({ answer }) => answer.results[index]),
  };
}

/** A read-only workflow is a read that lasts from its start to its ack. */
function censusAsSnapshot(requests) {
  const [{ body, sent }, last] = [requests[0], requests.at(-1)];
  if (last.answer?.state !== 'committed') return [];
  const { keys } = body.input;
  const { position, result } = last.answer;
  const rows = (index) => (result.counts[index] > 0 ? [{ key: keys[index], tuple: {}, count: result.counts[index] }] : []);
  const queries = keys.map((key) => ({ channel: 'coins', key }));
  return [{ first: { ...last, sent, node: 'its home' }, pages: [], position, queries, isWhole: true, rows }];
}

/** A backup is a read too. Its rows are those of the restored cluster, less what has changed there since. */
function backupAsSnapshot({ position, from, until, channels }) {
  if (!channels) return [];
  const rows = (index) => {
    const undone = channels[index].changes.map((change) => ({ ...change, count: -change.count }));
    const groups = groupBy([...channels[index].rows, ...undone], ({ key, tuple }) => `${key} ${canonical(tuple)}`);
    return [...groups.values()].map((group) => ({ ...group[0], count: sum(group.map(({ count }) => count)) })).filter(({ count }) => count !== 0);
  };
  const first = { op: 'backup', path: position, node: 'any node', sent: from, ended: until, status: 200 };
  return [{ first, pages: [], position, queries: channels.map(({ channel }) => ({ channel })), isWhole: true, rows, promise: 'backups' }];
}

/** What a workflow takes and puts if it commits, in the words of a transaction. */
export function effectsOf({ id, input, parcel, wish, transaction, outcome }) {
  if (transaction) return { take: [], put: [], ...transaction };
  if (parcel) {
    const { from, to, coins: count } = parcel;
    return {
      take: [{ channel: 'coins', key: from, match: {}, count }],
      put: [{ channel: 'coins', key: to, tuple: {}, count }, { channel: 'receipts', key: to, tuple: { id }, count: 1 }],
    };
  }
  if (wish) {
    const seats = { channel: 'seats', key: wish.show, match: {}, count: wish.seats };
    if (outcome.state !== 'committed') return { take: [seats], put: [] };
    // Reading the price is like taking it and putting it back.
    const [price, tuple] = [{ channel: 'prices', key: wish.tariff, count: 1 }, { cents: outcome.result.cents }];
    return { take: [seats, { ...price, match: tuple }], put: [{ ...price, tuple }, { channel: 'tickets', key: wish.to, tuple: { id }, count: wish.seats }] };
  }
  const stock = input.lines.map(({ item, quantity }) => ({ channel: 'stock', key: item, match: {}, count: quantity }));
  if (outcome.state !== 'committed') return { take: stock, put: [] };
  return {
    take: [...stock, { channel: 'escrow', key: input.buyer, match: {}, count: outcome.result.amount }],
    put: [
      ...input.lines.map(({ item, quantity }) => ({ channel: 'reservations', key: item, tuple: { order: id, quantity }, count: 1 })),
      { channel: 'orders', key: input.buyer, tuple: outcome.result, count: 1 },
    ],
  };
}

/** The moment before which a commit cannot have begun: it needs the answers that its result names. */
export function notBefore(workflow, refs = refsOf(workflow)) {
  const { began, calls, requests } = workflow;
  const given = (ref) =>
    requests.find(({ op, body }) => op === 'reply' && body.ref === ref)?.sent ??
    calls.find(({ answer }) => answer.ref === ref)?.responded ??
    began;
  return Math.max(began, ...refs.map(given));
}

function refsOf({ input, parcel, outcome: { result } }) {
  if (result && input) return [result.credit, result.approval, ...result.quotes];
  return result && parcel ? [result.booking, result.label] : [];
}
