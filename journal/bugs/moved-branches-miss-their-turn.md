# Branches that have moved get their answers out of order

**Fixed.**

## How it showed

A `forkEach` over a list was rewound, and the list had one more item in front. On three real nodes:

- Five races of six were paused as `conflict`. Their winners had changed, or they owed the deed of a loser that the new run had asked for too.
- All four workflows that reserve each item, take from one stock and charge were paused for "another order".

The manual says that answers come in their old order.

## Cause

A moved branch's call has a new key, and takes over the equal old call. It did so only when nothing else could move, so that the first maker had had its turn, and one call at a time.
So its answer came after all others, and in the order of the list. A loser was cancelled before its takeover, and its deed stayed owed.

## Fix

Each call stores which answer the program had last been given when it left (`CallFacts.preceding`). A takeover happens at that point among the answers. A maker that still comes has come by then.

Taking over at once would give a new branch the answer of an old one that asks the same a little later. Taking over just before the call's own answer is too late for a loser.

## Cost

18 bytes for each call. A stored call without the field is taken over before any answer.

## Tests

`RuleTest.runnersThatHaveMoved…`, `soDoesOneThatWasBeforeAWatcher` and `branchesThatHaveMoved…`. `aNewBranchLeavesACallToItsMakerWhoComesLater` holds the other side.
