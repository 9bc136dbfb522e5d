// No call rests on stock that was not there: a worker may guess, but must check before it tells the world.
import { clock, groupBy } from '../rig/basics.mjs';
import { effectsOf, notBefore } from './history.mjs';

export function* views(history) {
  const ledgers = ledgersOfStock(history.commits);
  for (const { id, input, began, calls } of history.purchases.filter(({ calls }) => calls.length > 0)) {
    const called = Math.min(...calls.map(({ arrived }) => arrived));
    for (const { item, quantity } of input.lines) {
      const most = mostBetween(ledgers.get(item) ?? [], began, called);
      if (most < quantity) {
        yield ['2', `${id} began at ${clock(began)} and called at ${clock(called)}, but ${item} had ${most}, not ${quantity}`];
      }
    }
  }
}

/** For each item, its count after each commit, with the times before and after which that commit cannot have happened. */
function ledgersOfStock(commits) {
  const changes = commits
    .toSorted((a, b) => (a.outcome.position < b.outcome.position ? -1 : 1))
    .flatMap((commit) => {
      const { take, put } = effectsOf(commit);
      const span = { earliest: notBefore(commit), latest: commit.ack.ended };
      return [...put, ...take.map((op) => ({ ...op, count: -op.count }))]
        .filter(({ channel }) => channel === 'stock')
        .map(({ key, count }) => ({ key, count, ...span }));
    });
  const ledgers = groupBy(changes, ({ key }) => key);
  for (const ledger of ledgers.values()) {
    for (let index = 1; index < ledger.length; index++) {
      ledger[index].count += ledger[index - 1].count;
      ledger[index].earliest = Math.max(ledger[index].earliest, ledger[index - 1].earliest);
    }
    for (let index = ledger.length - 2; index >= 0; index--) {
      ledger[index].latest = Math.min(ledger[index].latest, ledger[index + 1].latest);
    }
  }
  return ledgers;
}

function mostBetween(ledger, from, until) {
  const surely = countWhile(ledger, ({ latest }) => latest < from);
  const perhaps = countWhile(ledger, ({ earliest }) => earliest <= until);
  return ledger.slice(Math.max(0, surely - 1), perhaps).reduce((most, { count }) => Math.max(most, count), 0);
}

/** The length of the prefix that passes `test`, where no later entry does. */
export function countWhile(entries, test) {
  let [low, high] = [0, entries.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (test(entries[middle])) low = middle + 1;
    else high = middle;
  }
  return low;
}
