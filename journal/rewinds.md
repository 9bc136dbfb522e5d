# Rewinds without guesses

**Decision.** A rewind no longer guesses which action of the new run is "the same" as one of the old. A call is known by its request, a timer by all that
has reached its branch, and a run that would leave a deed unmade is paused as `conflict`. [The manual](../docs/rewinds.md) has the five sentences.

## The problem

Up to c80dc072, 4,189 lines tried to give each fork, draw, timer and call its old key back: by lambdas, lines, loop items, fingerprints, and rehearsals with the old
random numbers in other orders. The question cannot be decided, so every fix left a remainder, and several were undone.
Bugs [1](bugs/01-rewind-repeats-a-call.md), [9](bugs/09-rewind-flips-a-race.md), [24](bugs/24-early-timer-after-a-rewind.md), [105](bugs/105-call-keeps-its-first-timeout.md),
[106](bugs/106-new-item-inherits-a-sleep.md) and [107](bugs/107-cancelled-watcher-wins.md) could still pay twice, fire a timer early, or tell a service both outcomes of a race.
The documented default was itself a fault: on real nodes, a workflow that takes a lot and pays for it sent "pay a" and "pay b", and committed one.
The notes behind the guesses cost every purchase 0.2 ms and 230 KB, even one that never rewound.

## The options

[A model](experiments/rewinds/README.md) runs random programs, and its judge knows only real times and what services saw. Of 5,000 programs about 2,020 were rewound.
They put matched values into deeds on purpose, hence the many conflicts.

| Variant | Conflicts | Programs with a fault |
| --- | --- | --- |
| **The rule** | 47.7% | 0. Also 0 of 100,000, of which 40,527 were rewound |
| The first candidate: a run departs at its first different *action* | 41.5% | 915 early timers, 531 stale clocks, 56 deeds out of order, 8 lost unsent |
| A deed of another operation may pass | 47.0% | 155 sent deeds of two runs |
| Hold a new deed until the old ones are made | 45.3% | 12 lost a race without being sent |
| No check of order | 46.9% | 53 deeds out of order |
| Fresh random numbers after a departure | 50.1% | 0 |
| One past for the whole workflow | 48.1% | 0, but reminders in an unrelated branch conflict in 71% of rewinds, against never |
| Branches named by their items | 47.2% | 0. It saved 1 of 18 plausible programs, and would change stored workflows' random numbers |
| No order of reads | 47.9% | 0, but 53 of 4,709 rewinds that changed nothing ended otherwise, against none |

The judge caught all 13 planted flaws. Of 18 plausible programs, 9 never conflict, 2 do in up to 10% of rewinds, and 7 in 79% or more. Those gave the manual's table of cures.

**The wrong guess** was the first candidate. `take(order); sleep(1h); ship(order)` acts alike until `ship`, so a new order inherited the old one's sleep.
The departure has to be the first different *input*.

[A spike](experiments/rewinds/spike.patch) then put the rule into the interpreter. Tidewell's 42 cases and the other examples' 29 passed unchanged.
In 30 pairs of test and program the old code committed with no deed unused, and the rule conflicts: 16 races, 11 draws and 3 others. That is the price, and we add no special case to lower it.

## Why it is sound

A deed leaves only from a run that has made all earlier ones. So all deeds that were sent belong to one run, and the run that commits has made them all, however badly
anything else is recovered. A timer is reused only if all that led to it is the same, so it really began after all of that.
The order of reads and the takeover of equal calls only avoid conflicts.

## From the spike to the code

| Question | Chosen | Lost |
| --- | --- | --- |
| Where a call's facts live | In its entry of the call table (`CallFacts`). The home gives them with every history, so a deed cannot be missed. | Memos of notes, as in the spike. A call without a note, as all of format 6, would not be owed. |
| How to say "came after" | The key of the latest deed's response, compared by its place among the answers. | A count of responses. It shifts when a question is evicted, and checkpoints would keep the old numbers. |
| A deed out of order | It gets its answer, and stays owed. | Stopping at once, as in the spike. Every replay would stop there again, also after a waiver, and the run could not abort. |
| What a waiver covers | The deeds that were owed at that pause. One that a run makes after all counts again. | Everything that is unmade at any later time. One waiver would then switch the rule off. |
| A timer's key | The usual one, and a `RENAME` event if the stored past differs. | The past in the key. Stored journals hold the keys, and a migration may change pasts. |
| A deed that timed out too soon | The event says `lost`, and the table keeps the timeout. | The home replaces the answer, which took a round trip, a reload, and the three exceptions of bug 105. |
| The order of blocked matches | One replaceable memo each, whose place among the memos is its rank. | The spike's four classes of turns, which let two watchers swap. Event numbers, which a rewind shifts. |
| Who names the false match | The home, which keeps the last three since the latest new deed. | The worker. The conflict may come days after the rewind, on another node. |

Writing it showed three edges that neither the model nor the spike had. A branch that joins a cancelled one learns when the *canceller* acted. A dropped branch's takes
come back to their channel. And two children with equal findings had equal pasts, so a race's other winner inherited its timer; now a fork mixes in its path.

The model also lets any number of reads go before an answer, and the interpreter only 64, for the sake of branches that poll. With the spike's limit, a branch that read 200 times before its call
lost a race that it had won, in a rewind that had changed nothing for it. So a run that owes deeds gets 20,000 more. No limit at all would let a poller wait for ever for an old answer.

## The limits

[Bug 110](bugs/110-rewinds-use-up-the-limits.md) stayed open since no cut-off call could be dropped. Now only deeds must stay, and the cut-off ones never exceed one run's.
The worker counts what its run has used, and evicts the oldest other entries once those are 1.5 times the limits, down to once. At a threshold of once, a full run's rewind
would evict the very answers that it is about to use. The home cannot tell what is cut off, so it allows a rewound workflow four times the bytes.
Telling it with each append was the alternative, but an answer that arrives between two appends would still be judged wrongly.

## Verdicts at a limit

[Bug 130](bugs/130-acts-on-a-false-view.md) has another cause: reads share no snapshot. Before `runaway`, `too-costly` or `too-large`, all claims are checked. If one is false, or they are too costly
or unknown, the workflow runs once more from its first claim with all reads at one position (`Retrial`), and that verdict stands. Always running again would be simpler, but would
double the cost of every true runaway. A retrial that is woken by a change or is rewound leaves its position, and may need another. So a workflow that starves in
front of its endless loop is reported as starving, and not as a runaway. At first it left as soon as it blocked, [which let a runaway go on for ever](bugs/runaway-behind-a-wait.md).

## Migrations

A cut-off deed is simply owed, so homes keep no copies of cut journals, and the check compares only the claims before a deed ([bug 7](bugs/07-migration-repeats-a-call.md)). It replays the old program first, for a baseline: what that does not make
is cut off, and is not held against the new one. The new program's pasts may differ, so the verdict brings its timers' pasts and its readings of the clock.
A call that it makes as a question becomes one. A cut-off deed does not, though its operation may be a question now: `GET orders/1` would vouch for `DELETE orders/1`.

[Bug 163](bugs/163-migration-keeps-malformed-tuples.md) is closed by rewinding to the first `count`, which had been rejected while rewinds were unsafe.

## Workflows of format 8

Their journals, keys and checkpoints stay. Three inert records let the checkpoints be read, and `OldNotes` reads the hashes of requests. Their calls are deeds until a replay shows
a question, and their order is not checked. A timer has no past, so a wait that a replay reaches keeps it, and a cut-off one starts afresh.

Pasts begin at an old checkpoint, so a rewind to before it can restart a timer or a reading that nothing different has reached.

"A wait that a replay reaches keeps its timer" was first built as it stands, for old workflows and for migrations, and could fire a timer early. A journal may end
between a changed match and the sleep that follows, at a yield or at a failure, and the replay then reaches the *old* run's timer. So such an append marked the unused timers as cut off.
That was [still too narrow](bugs/migration-adopts-a-timer.md), and now the first append of every run does.

## What a tester found

No deed left twice. But on three real nodes, 21 of 24 plain programs met a conflict for no reason:
[crowds swapped their tuples](bugs/rewound-crowd-swaps-tuples.md), and [branches that had moved got their answers out of order](bugs/moved-branches-miss-their-turn.md).
The model could show neither: it has one workflow and no steering, and it counts conflicts without asking whether they were needed.
With both mended, all 24 commit through four changes of their list, two killed leaders and two migrations.
[Forgotten questions](bugs/forgotten-questions.md) could also fire a timer early.

## What went

`CutOffCalls`, `DrawSearch`, `Fingerprints`, `RepeatCheck`, `OtherLines`, `Winners`, `Rehearsal`, `Shifts`, `BulkSteps`, `Foresight`, `Bystanders`, `LoopItems` and the logic of `RecentDraws`;
then `Notes`, `RewoundJournals`, the tracking of loops in `continuations`, and the pause `possible-repeat`. They are all at c80dc072. What that saves a purchase has not been measured since.
