# Times, outputs, guesses and acceptances

Four rules of rewinds that are not about replies. Each replaced cases that had been mended one at a time. No throughput was measured for this page.

## The problem

An outside review of release 0.6 made a yes to 900 buy at 90,000 in ways that needed no fault: on a worker that guessed, in a sandbox, and through an acceptance. It made reruns read old clocks, and calls leave for data that had changed.
The tests had missed them for one reason. The test kit had one kind of worker, which never guessed, had no sandbox, and forgot a workflow only after 30 s.

## What follows a retried match is fresh

Readings, timers, peeks and tickets were kept for as long as a branch got equal *values*. An equal tuple that comes a month later is not the same input.

| Option | Verdict |
| --- | --- |
| Renew everything after any cut | A sibling's firm deadline would move, and its call with a reading in it would pause. |
| Mix the tuple's position into the past | A guess has none, and equal tuples are stored as a count. |
| **Number the cuts, and give the number to the channels whose matches were false or blocked** | Chosen. `Renewals` has it, and the finding records it, so a replay needs nothing else. |

The first form kept two numbers in each branch, in unused components of its checkpoint. One of them only spared a few needless renewals, and was dropped. The other belongs to the run, and is now a part of its own in the checkpoint, which older ones simply lack.
A state without `last_renewal` is an earlier release's, and renews all channels once. The alternative was to do so only if it had rewinds, but a wrong guess is not counted as one.

## No output leaves unchecked

An output needs a check that followed the run's last step. The labels of the very last step travel in the ending.

Read-only calls and timers are checked only after a new match or a load. Checking them always would give the purchase a round trip when it cancels its slower quotes. So *when* a change is noticed still depends on whether the worker has kept the workflow, and so can whether a reply finds it before or after its rerun.
`WorkersAgreeTest` showed that in 3 of 390 seeds. Both outcomes keep the promises, so its scripts now make a new match before each such step.

## A guess is invisible

Nothing is guessed in a race, on a pattern that has a claim, or after a watch has fired, and a guess is checked before the run rests. The middle two were found by the new tests, after the scripts of the review had passed. See [3250](bugs/3250-wrong-guess-skips-the-review.md).

## An acceptance names the whole commit

| An acceptance holds for | Verdict |
| --- | --- |
| The false matches, as in 0.6 | [Wrong](bugs/3252-acceptance-commits-unnamed-values.md): it leaves out the matches that follow from them. |
| The text of the difference between the two commits | Right, but an order that debits a busy budget after its approval can never be accepted. The budget is in that text. |
| All findings that differ between the two replays | Right, but never accepted if a busy tuple is read before the reply and makes no difference. |
| Adopting the very replay that was shown | The cleanest, but the pause would have to store that replay's journal. Not built. |
| **Either the text or the findings** | Chosen. Each is enough by itself. |

So a match after the last reply may still change between the pause and the commit, as it may in a workflow that was never paused. The pause says so. A workflow with both kinds of busy tuple can only be waived.

A pause's detail has 4,000 characters. Refusing a longer difference would leave only a waiver, which asks everybody again. So long values are compared field by field, and what is still too long is accepted in parts.

## A tuple that comes after its timeout, during a pause

A take with a timeout of 4 s gets a tuple that came 7 s late, if the workflow was paused meanwhile. A late message loses. This stays, since a timeout cannot win there without breaking serializability.

A wait that timed out claims that no spare tuple is there at the commit, or [a second copy could be put](timed-out-waits.md). The paused workflow commits after the tuple has come. If its wait passed over the tuple, the commit would fail, and the rerun would take it.
The result would be the same, except that the workflow would first send its "too late" mail, and then be paused for it. Only a later wait on the same pattern could have had the tuple, and it has asked for nothing yet. `LateTuplesTest` pins both cases. A deadline that must hold takes a message, or a time in the tuple.

## The tests

`Workers` has four kinds of worker: plain, guessing, sandboxed, and one that guesses and forgets each workflow at every wait. The tests in `testkit.rules` run on each. `WorkersAgreeTest` runs a random script among random events on all four, and demands that the outside sees the same at every moment.
Four older random tests of rewinds run their own seeds and checks on all four too. `RandomConversationsTest` and `RandomListenersTest` do not, since they are slow already.

Of seeds 0 to 599, three differed while the guard on replies still stood. Seed 109 came from a mistake in the script's GET. In 220 and 592 only the sandbox paused the workflow, and the cause was not found.

Each of the eight planted bugs failed its test. So did the tests of 3001, 3005, 3251, 3258 and 3261 with their fixes taken out.

One run on three real nodes rolled release 0.6 to this code, a node at a time. Each of 27 workflows that ended during the roll had its last label. Two reruns that 0.6 had left waiting for stock, one of them after 6,000 private steps, read a fresh clock.
A new node refused a wrong pause id before any shard had switched, and took the right one. A pause of 0.6 that was accepted after the roll paused once more, and then committed.
