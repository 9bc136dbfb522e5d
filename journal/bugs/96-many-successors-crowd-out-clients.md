# 96. Many successors crowd out other clients

## How it showed

A second reviewer found it.
Three real nodes shared three cores, with heaps of 1 GB and three shards. One workflow was started that does nothing but start 1,000 of its own type after its commit, which is within the limits.

In seven minutes, 20 of 39 small puts by another client got 429, 503, or no answer in 15 s, and the rest took 0.3 to 14 s. Leaders changed again and again, and the running workflows rose to 32,000.
A minute after a deploy without the starts, it was no better. No node exited, and the live heap of the node that was measured stayed below 250 MB. An earlier run, with a leader killed, looked alike.
With two successors in place of 1,000, every put committed.

## Cause

The first guess, that refused starts were sent again too fast, was wrong: the start of a child is not refused for load. A profile showed two causes.

- A start is cheap, and the child's run is not. So thousands of children waited for their lanes, as accepted work, which goes before every client's start. That was two thirds of the lanes' time.
- Parents that found no room in `ChildStarter` were read from the store again and again, 16 MiB in each tick, only to find no room. A new leader also read 256 of them in one task.

## Fix

- A child that waits for its lane takes up a place among the starts of its type (`LaneScheduler.submitCausedBy`). So children start no faster than they run, and the backlog stays in the store, as parents.
  Only waiting for the lane counts. A child that waits for a dead shard or a service holds back nothing.
- The scan for parents rests while no type that it seeks has room. It, and a new leader's search for active workflows, read 1 MiB at a time.

Each child that was promised is still started, so such a program fills the disk in the end, and a mended one has to work off its backlog.

## Test

`RunPermitTest.childrenAreStartedNoFasterThanTheLaneRunsThem` and `MemoryBudgetTest.parentsThatFindNoRoomAreNotReadAgainUntilThereIsSome` failed before the fix. The new leader's search has no test of its own.
`ReproductionsIT` runs `many_successors.py`. In 100 s of that load, 8 of 28 puts had failed. Now none of 82 did, the slowest took 1.8 s, and at most 230 workflows ran.

## Cost

On a busy lane, children start later. A scan passes large workflows that it has no use for at 10 MiB a second. No format or protocol changed.

## A put was still refused now and then

`ReproductionsIT` failed once in a full run of the tests: a put got 503 in the first 20 s. The script then did the same in one of six short runs. Both times a lane had refused the put for its time in the queue, just after the shard's leader had changed.
A new leader takes up all the children that were running, as accepted work, and no start passes such a backlog. While the code is cold, that can take longer than the 2 s that a start may wait.

A small start that has waited those 2 s is now let in, if at most eight clients' starts are waiting, beside some that are never refused. That adds at most four starts a second to an overloaded lane, and a flood is refused as before.
On two cores, which is harder than the test's three, 4 of 14 runs of 20 s failed without this, and none of 28 with it.
The script is unchanged. `LaneSchedulerTest.aFewStartsGetPastABacklogOfChildrenAndAFloodDoesNot` failed before.

## A put timed out

 `ReproductionsIT` failed once more, in a full run at f734687c: the third put got no answer in 15 s, about 15 s after the nodes had started.
The logs show that the cold code overran its CPU time on all three nodes, so that each moved the workflows to sandboxes. One lane then reported being 0.9 s late, links were taken for silent, and leaders changed again and again.
The likely cause is that the sandboxes, which are further cold JVMs, took the three cores from the nodes. That was not measured. No log shows that a node exited.

## Children became a tenant

They now have [queues and half of the limit of their own](../admission.md), and their backlog holds back no client. That replaced the exception above, and the test is no longer expected to fail.

On two cores, for 25 s, the slowest puts took 4.1, 4.0 and 2.2 s in one run before. In two runs after, they took 0.8, 0.7 and 0.6 s, and 3.2, 2.0 and 1.4 s. The timeout showed in neither build, so these runs do not prove that it is gone.
Cold code still overruns its CPU time, and moves to sandboxes: 4 and 22 workflows did.

## Verdict

**Fixed.** `LaneSchedulerTest` shows that a backlog of children holds back no client, `RunPermitTest.childrenAreStartedNoFasterThanTheLaneRunsThem` that it stays in the store,
and `ReproductionsIT` runs `many_successors.py` on real nodes, with no mark. A program that starts successors for ever still fills the disk, as any that puts for ever does.

## It came back

`ReproductionsIT` failed in three full runs of three: a put got 503, or no answer in 15 s. The fixes of bugs 869 and 970 had made each parent wait for round trips before its commit, and so stay in memory for longer.

**Wrong guesses.** That the pins of children cost too much: the script failed without them too. And that their review was the cause, since it loaded whole workflows: it failed 2 of 2 without that.

**Cause.** Children were a tenant only in part. The nodes' metrics showed a shard's running children jump from 170 to 850 within seconds. Reading the code from there found four holes.

- A child that waited for memory, and not for the lane, held back no sibling. So all starts that were on their way came in.
- It then came back as a client's workflow, since only a start says what a workflow is. So the clients' tenant had a backlog, which holds back its starts.
- A client's transaction waited for memory in one line with those children.
- The scheduler served any tenant's resumes before any tenant's starts. Runs that each fill a time slice left none for a start or a read. With only this mended, the script still failed 2 of 2.

**Fix.** Every wake says whose share its workflow uses. `ActiveRuns` has a line for each party, and a child there holds back its siblings. After commits and answers, tenants take turns.

**Test.** `WaitingRunsTest`, `LaneSchedulerTest.soDoesOneWhoseRunsEachUseUpATimeSlice`, and `ReproductionsIT` with no mark. The simulation has no family that multiplies.

**Cost.** On a full lane, children's and triggers' starts take turns with clients' resumes, where they came after them. A wake of such a workflow has a few more bytes.
