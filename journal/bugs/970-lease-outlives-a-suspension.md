# 970. A suspended node ran a replaced program

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A node was frozen, and its monotonic clock stood still, as in a suspended machine. A deploy returned meanwhile. After it woke, 46 of 90 starts that were sent to it ran the old program.

**Cause.** A node trusted its view for 2 s by that clock. The fix of [930](930-deposed-leader-renews-its-lease.md) had only mended who may renew this lease.

**Fix.** The lease is gone. Before a deploy or a grant returns, it raises the counter of positions to an epoch from after its commit. A start, a commit with children and a use of a grant each read that counter,
and fetch the view if its epoch is new to their lane (`CurrentView`).

| What lost | Why |
| --- | --- |
| End the lease by the wall clock too | A paused VM's wall clock stands still as well, until something corrects it. |
| Ask the control leader for each start | All lanes would ask one thread, and its death would stall every start. |
| Have the home refuse an older view's start | The home's leader may be the suspended node, and a deploy could not wait for shards that are down. |

**Test.** `GrantRacesTest.andANodeWhoseClockStoodStill`. The simulation's pauses let the clock run, and its checker does not ask which deploy a start ran.

**Cost.** One round trip to the counter before each start of a workflow, each commit with children, and each request that uses another namespace's channel. Those of one lane share it. It was not measured.
Starts now wait as soon as the control group has no majority, where they did after 2 s. A deploy or a grant takes one more entry of the control log.

**What went wrong on the way.** A start took its place in the door's window only when it was sent. Now that it waited first, any number passed the door, and `OverloadTest` failed. It keeps a place meanwhile.
