# A workflow's stored form

**Problem.** At d5e6845 a workflow was one value in its shard's store: its input, every call, every answer and its result.
An outside review showed two consequences.

- One workflow that gathered 20 answers of 1 MB made a value of 20 MB. A backup held it and verified, but a restore could
  not send it. With 40 answers no packet could carry the value, so there was no backup, and a blank replica was never refilled.
- Each answer rewrote all the earlier ones. Answers that trickled in were written 16 to 18 times.

The documented limit of 8 MiB of answers did not help. Only the worker checked it, after the home had recorded the
answers, and only when a branch began to wait. The workflow with 20 answers never waited again, and committed.

## What we chose

| Part | Where it is stored | Written |
| --- | --- | --- |
| Status, revision, the first 16 calls, the newest 2 KB of events | The record | At every change |
| Further calls | Pages of 16 (`CallPages`) | When one of the 16 changes |
| A request or an answer over 512 bytes | A key of its own. Later, the answers of a fan-out got [one key together](data-path.md#the-decisions) | Once |
| An input, result, set of claims or list of children over 1 KB | A key of its own (`LargeFields`) | When it changes |
| Events | Segments of at least 2 KB, and checkpoints | Once |

So no value is larger than the one command that brought it, which is at most 12 MiB, and a standard purchase is a single
key. Before, it had one for the record and one for each append.

**The home enforces the limit on answers** as it applies each one. An answer that does not fit is recorded as `OVER_LIMIT`,
without its body. The program halts when a branch is given that, so the status still names the source line. The worker's own
count is gone: it would have halted the replay of workflows that an older version had let commit.

**A restore sends any value in parts** of 2 MiB, whatever table it is in, and a workflow's record that arrives so is stored in
pages at once. Smaller old records are read as they are, since "every call in the record" is just a long first page. They take
the new form at their next change.

**A worker loads a history in pages** of 256 KB, by the code that inspection already used. Before, a history over 32 MiB
(a program that holds something unsavable, and so has no checkpoints) could not reach a worker on another node.

## Options that lost

- *A key for every call, however small.* It is the simplest rule, but a purchase would write 12 more keys on each of three
  replicas, and the store's cost is mostly per key.
- *An append-only list of changes to the call table.* It never rewrites anything, but it keeps every request for as long as
  the journal, and a load must replay it.
- *Raising the restore's limit.* That moves the failure to the next size.
- *Ending the workflow at the home when an answer does not fit.* It needs a rule for an open commit attempt, it loses the
  source line, and it would end a workflow for the answer to a call that no branch waits for.

## What the tests hold

Followers take their leader's saves, so the stored bytes must depend on the commands alone. `StoredFormTest` applies random
commands to one home that saves once and to another that saves and restarts at random, and compares the stores. It found a bug at
once: a timer that was started again went to the end of the open calls in memory, but to its old place after a load. Calls that
end together are answered in that order.

`OldBackupIT` restores a real backup of d5e6845, with the 20 MB record and parked workflows. `LargeWorkflowsIT` runs 40 answers of
1 MB, and a history of 40 MB, on real nodes.

## Left as it is

- The record lists where each segment starts, three bytes for every 2 KB of events or more: about 200 KB at the limits of a journal.
- An attempt and its holds are each one value, of up to 12 MiB, for the milliseconds of a commit.
