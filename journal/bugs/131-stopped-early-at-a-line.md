# 131. Healthy workflows were paused at a line where another had run away

Fixed in part.

## How it showed

A tester who attacked the fix of [bug 130](130-acts-on-a-false-view.md) let four workflows loop for ever on a torn view. Each was rewound, and then needed 2 s of its 15.
Two were paused as runaways after 500 ms.

## Cause

While others wait for a sandbox, a workflow gets a thirtieth of its time at a line where another has just run out of it. `SandboxPool` noted that line before the view was checked.

## Fix

The line is noted only once the workflow is paused (`Supervision.pausedAsRunaway`).

## What is left

A true runaway still shortens the time of healthy workflows at its line, for a minute. That is by reading: the tester's one run of this case passed. Nothing is committed or lost.
A second try with the whole time would mend it, but a thousand runaways would then fill the sandboxes for hours, so it needs a queue of its own. That was not tried.

## Test

`TornViewTest` checks which lines the sandboxes are told of. The pool's own part was checked only with the tester's script, on real nodes. `KnownSandboxBugsTest` shows what is left.

## Cost

The line is known one check later, so each sandbox may give one more runaway its whole time. No format or protocol changed.
