// Runs the commits one by one, by position, and holds every read and every observed abort against the result.
import { canonical, sum } from '../rig/basics.mjs';
import { cite, effectsOf } from './history.mjs';

export function* replay(history) {
  const placed = history.workflows.filter(({ outcome }) => outcome?.position);
  const steps = [
    ...history.snapshots.map((snapshot) => [snapshot.position, 0, () => read(space, snapshot, history)]),
    ...placed.map((workflow) =>
      workflow.outcome.state === 'committed'
        ? [workflow.outcome.position, 1, () => commit(space, workflow)]
        : [workflow.outcome.position, 0, () => abort(space, workflow)],
    ),
  ];
  const space = new Space();
  // At one position, observers come first: they see only the commits below it.
  steps.sort(([a, rankA], [b, rankB]) => (a === b ? rankA - rankB : a < b ? -1 : 1));
  for (const [, , step] of steps) yield* step();
}

function* commit(space, workflow) {
  const { take, put } = effectsOf(workflow);
  for (const op of take) {
    if (space.count(op) < op.count) {
      yield ['3', `${workflow.id} took ${canonical(op)}, but there were ${space.count(op)} ${cite(workflow.ack)}`];
    }
    space.take(op);
  }
  put.forEach((op) => space.put(op));
}

function* abort(space, workflow) {
  const { reason } = workflow.outcome;
  const isShort = (op) => space.count(op) < op.count;
  if ((reason === 'sold-out' || reason === 'no-match') && !effectsOf(workflow).take.some(isShort)) {
    yield ['reasons', `${workflow.id} lacked nothing at its position ${cite(workflow.ack)}`];
  }
  if (reason === 'no-funds') {
    const dearest = Math.max(...workflow.calls.map(({ answer }) => answer.amount ?? 0));
    if (!isShort({ channel: 'escrow', key: workflow.input.buyer, count: dearest })) {
      yield ['reasons', `${workflow.id} could pay any quote at its position ${cite(workflow.ack)}`];
    }
  }
}

function* read(space, snapshot, history) {
  const promise = snapshot.promise ?? (snapshot.first.last ? '1' : '2');
  for (const [index, query] of snapshot.queries.entries()) {
    const expected = new Map(space.rows(query).map(({ name, count }) => [name, count]));
    const wrong = [];
    for (const { key, tuple, count } of snapshot.rows(index)) {
      const name = nameOf(key, tuple);
      if (expected.get(name) !== count) wrong.push(`${name} is ${count}, not ${expected.get(name) ?? 0}`);
      expected.delete(name);
    }
    if (snapshot.isWhole) wrong.push(...[...expected.keys()].map((name) => `${name} is missing`));
    if (wrong.length > 0) {
      // The model lacks the effects of a workflow whose outcome never came.
      const doubt = history.workflows.some(({ outcome }) => !outcome) ? ' (some outcomes are unknown)' : '';
      yield [promise, `${canonical(query)}: ${wrong.slice(0, 3).join('; ')}${doubt} ${cite(snapshot.first)}`];
    }
  }
}

const tupleNames = new WeakMap();

function nameOf(key, tuple) {
  if (!tupleNames.has(tuple)) tupleNames.set(tuple, canonical(tuple));
  return `${key} ${tupleNames.get(tuple)}`;
}

/** The sequential model. The workload's takes each match one kind of tuple, so it has no choice to make. */
class Space {
  #channels = new Map();

  rows({ channel, key, match = {} }) {
    const keys = this.#channels.get(channel) ?? new Map();
    const bags = key === undefined ? [...keys.values()] : [keys.get(key) ?? new Map()];
    const wanted = Object.entries(match);
    const matches = ({ tuple, count }) => count > 0 && wanted.every(([field, value]) => tuple[field] === value);
    const rows = [];
    for (const bag of bags) for (const row of bag.values()) if (matches(row)) rows.push(row);
    return rows;
  }

  count = (query) => sum(this.rows(query).map(({ count }) => count));

  take(op) {
    const [row] = this.rows(op);
    if (row) row.count -= op.count;
  }

  put({ channel, key, tuple, count }) {
    const name = nameOf(key, tuple);
    const bag = within(within(this.#channels, channel, new Map()), key, new Map());
    within(bag, name, { name, tuple, count: 0 }).count += count;
  }
}

const within = (map, key, otherwise) => map.get(key) ?? map.set(key, otherwise).get(key);
