# Simulating the rule of rewinds

## The problem

The [rule](rewinds.md) had a model in Python, with no checkpoints, failovers or migrations. The simulation of the whole cluster had those, but its generated programs checked
one thing: no subject reaches a service twice. "Pay a, pay b, commit b" passed that, and so did every early timer.

## What the checker may know

A checker that looks at pasts or at the call table shares the interpreter's mistakes. This one (`ImprovisationModel`) has the requests that services saw, the times at which an operator set out to waive, and the result.

- **Two runs.** A subject is `slot=wording`, and no run has two wordings for one slot. So the n-th wording needs n − 1 waivers before it arrives. That also judges a workflow that was cancelled, as many are after a conflict.
- **The commit.** The result lists the calls of its run. Without a waiver, every deed that a service saw must be there, and must have arrived after the answers that the run had before it.
- **Timers.** Cues and answers say when they were made, so a branch can add up the earliest time at which it can have come so far. After a timer it tells a service that time, which must have passed.
  Putting the time into every request was the first idea. Then every deed depends on every match, and each rewind ends in a conflict. And a deed that has left cannot be delayed by a later run.
- **Needless conflicts.** Three in ten programs are *tame*: their deeds are fixed and in a row, among questions and timers that are not. A conflict of theirs fails the seed, as does one of a purchase.
- **Late signals.** No wait may end up with a signal that was made after it had timed out, and that a later wait was heard to take.

After a waiver the check of the commit is off, and only that of two runs remains. The checker cannot tell which deeds the waiver was for.

## Can it fail?

On c80dc072, with `Operation.question()` added and ignored, **13 of the first 40 seeds fail**: 12 by `ONE_RUN`, and 6 by `NEVER_EARLY`.
Twelve [planted flaws](planted-bugs.md#the-rule-of-rewinds) are caught. Three were missed at first, each by a weakness of the programs:

| Flaw | Why it was missed | The change |
| --- | --- | --- |
| `past-stops-at-channels` | The tuple carried the earliest time, and so differed whenever that mattered. | It says nothing, and the time is added up after the join. |
| `late-tuple-goes-to-earlier-wait` | All waits were short, so a signal seldom came during a later one. | Each is eight times the one before. |
| `past-stops-at-joins` | The root always read the first cue itself. | Three in ten read it in a branch. |

## What it found

A migration counts again, and for a read-only workflow it did so at a new snapshot. A report that had told a service its figures was then in a conflict, even on equal code: 3 of the first 80 seeds.
Such a workflow now keeps its snapshot once it has made a call. Its old counts then stand, even if the new record would reject a tuple.

A keyed racer got a 429 and lost its race. The next run wanted it again, and sent it two seconds before its `Retry-After` was over. The call's entry now keeps that time.
If the call is sent again before the 429 has been recorded, nothing can be done, so `RETRY_AFTER` allows it for 100 ms. No seed has shown that yet.

One seed never finished, through a [loop of rewinds](timed-out-waits.md#rewinds) in a sandbox.

One refused a migration to equal code, after [a lost sandbox](bugs/lost-baseline-refuses-a-migration.md).

About 1,900 new seeds were run, which is far from the 100,000 that were wanted.

## Cost

A quarter of the seeds give half of their load to generated programs. The first 100 seeds took 230 s of CPU time, against 189 s at c80dc072, in one run each on a busy machine, with the JIT's work and all other changes of that day included.
