# 1. A rewind sent a once call twice

## How it showed

A purchase forked a quote for each supplier, and then a payment. A supplier was added during the approval. The card was charged twice
under two keys, and the approver was asked again. No node failed.

## Cause

A key hashes its branch's path, and the path counts the parent's forks. One fork more renamed every later branch, and with it its
calls, timers, times and random numbers.

## Fix

Keys are derived as before, so running workflows keep theirs. A workflow now also stores *notes*, as memos in its call table: the request
behind each key, the lambda and values behind each path, the line behind each `now` and `random`. After a rewind:

- `Names` gives a new branch the path of the cut-off branch with the same lambda and values, and a draw the key that it had at its line.
- `CutOffCalls` gives a call with a new key a cut-off call with the same operation and request, from any branch. It waits with that until the
  answer is next in order, so the branch that first made the call has had its chance.
- Each renaming is a journal event, so a replay does not depend on the notes, or on lines that a migration changes.

A workflow of an earlier version gets its notes from the replay that precedes any rewind.

**What is left.** These concern requests that hold `now()` or `random()`, which then differ and are new calls:

- One branch that loops over matched items gets its draws by their count, so an item that moves gets another one. Nothing says which item a draw is for.
  The same holds for forks that are given an index into a shifted list. `KnownRewindBugsTest` shows it, and is expected to fail.
- An item is known by its first 256 values, six levels deep, and by the first 32 elements of each collection. The JDK's classes count only if they are plain values,
  so a `BitSet` does not. Items that differ only elsewhere are told apart by their order. `KnownRewindBugsTest` shows that too.
- A draw that is reached through other callers, or that a migration finds cut off and shifted, is not recognized.
- A lone fork whose captured values all change counts as the same branch. If a later run has both the old and the new values, one gets new draws.
- Only a branch's first 200 draws and a workflow's first 60,000 notes are kept.

A workflow of an earlier version has no notes on what precedes its checkpoint (taken after 1,000 events), on what an earlier rewind cut off, or
if its first rewind needs a reload, as in a sandbox. For those calls the old rule holds.

## Test

`RewindsTest`, with and without checkpoints. `GeneratedRewindsTest` runs generated programs on the in-memory cluster, rewinds each three
times among failovers, and fails if a service sees a once request more often than one run made it. It found that the first version of this fix gave
a removed item's random numbers to a new item. The simulation has such programs too (`Improvisations`), and `SENT_ONCE` fails on the old code.

## Cost

Format 7: the memos, the event `RENAME`, and more fields in checkpoints. Until it is on, the old rules hold. A note takes about 35 bytes for a call and 60 for a
fork, in the log and for as long as the journal is kept. Each call hashes its request once more, and each timer and noted draw walks its stack.
A call that has moved to another branch waits while its old branch waits for a service. The effect on speed was not measured.

## Review

A second reviewer broke the first version in five ways, which are fixed and in `RewindsTest`: a new branch took an answer whose own branch was still waiting for
another call; a migration hid the cut-off forks; items in maps, in groups or with equal hashes were confused; and a draw in a helper method was known by its top line alone.
The sixth, a fork that is given an index, is left. A purchase that the previous version had parked was rewound after a rolling upgrade, and paid once.
The independent check found that workflows which stayed in a worker's memory across the switch of the format took no notes. They are now reloaded (`RewindAfterUpgradeTest`).

A further review found that items which are a `URI`, a `Currency`, a `Locale` or an `OptionalInt` all looked alike, so one more item repeated the payments of the others.
That is fixed (`itemsOfOtherShapesAreKnownToo`). Items that differ only far inside are left. Enums, equal items, channels, operations, nested groups and 600 generated programs held.
The reload at the switch of the format was only read.
