# 131. Healthy workflows were paused at a line where another had run away

## How it showed

A tester who attacked the fix of [bug 130](130-acts-on-a-false-view.md) let four workflows loop for ever on a torn view. Each was rewound, and then needed 2 s of its 15.
Two were paused as runaways after 500 ms.

## Cause

While others wait for a sandbox, a workflow gets a thirtieth of its time at a line where another has just run out of it. `SandboxPool` noted that line before the view was checked.

## Fix

The line is noted only once the workflow is paused (`Supervision.pausedAsRunaway`).

A true runaway still shortened the time of healthy workflows at its line, for a minute, and had them paused. Now a workflow that was stopped early is not paused. It gets a second try with its whole time (`Sandbox.openSecondTry`).
Second tries have a queue of their own, and take one of a node's sandboxes at most, of which there are at least two. So a thousand runaways leave the others to other workflows.
A second try lasts until the workflow appends. At first it ended with its session, and a rewind that it had made was then lost at the next early stop, again and again.

## Test

`TornViewTest` checks which lines the sandboxes are told of, and `aWorkflowHasItsWholeTimeWhereAnotherHasRunAway` the second try. `RunawayIT.healthyWorkflowsCommitAtALineWhereOthersRunAway` covers the pool, on real nodes.

## Cost

Each runaway now uses its whole time before it is paused. With the default of 15 s, a thousand on one node keep one sandbox busy for over four hours, unless they are cancelled or paused by hand.
A healthy workflow that is slow at their line waits in the same queue. No stored format changed.
