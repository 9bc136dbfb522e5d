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
- A lone fork whose captured values all change counts as the same branch. If a later run has both the old and the new values, one gets new draws.
- Only a branch's first 200 draws and a workflow's first 60,000 notes are kept.

A workflow of an earlier version has no notes on what precedes its checkpoint (taken after 1,000 events), on what an earlier rewind cut off, or
if its first rewind needs a reload, as in a sandbox. For those calls the old rule holds.

## Test

`RewindsTest`, with and without checkpoints. `GeneratedRewindsTest` runs generated programs on the in-memory cluster, rewinds each three
times among failovers, and fails if a service sees a once request more often than one run made it. It found that the first version of this fix gave
a removed item's random numbers to a new item.

## Cost

Format 7: the memos, the event `RENAME`, and more fields in checkpoints. Until it is on, the old rules hold. A note takes about 35 bytes for a call and 60 for a
fork, in the log and for as long as the journal is kept. Each call hashes its request once more, and a noted draw looks up its line. The effect on speed was not measured.

## Review

Not yet reviewed.
