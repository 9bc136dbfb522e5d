# Bug 11: a program's `Error` ended every node

## How it showed

The outside review found it.

A workflow that threw an `InternalError`, a tuple or an input whose constructor threw an `Error`, and an `assert` in a comparator each ended the node.
The workflow was durable, so it ended the next node too, and again after each restart.

## Cause

The host calls a program in many places, and each let some kinds of throwable through to the lane, which stops the node on any `Error`.
The host also called `getMessage` and `getStackTrace` of a program's exceptions, which are the program's code too.

## Fix

`Thrown` says what a throwable is and describes it safely, and each place uses that.

| Thrown | Becomes |
| --- | --- |
| In a branch, in the copy at a join, or while the result is written | `failed` |
| By a record's constructor | A tuple that does not match, an input that is refused, or an unreadable answer |
| While a checkpoint is saved or restored | No checkpoint ([bug 36](36-checkpoint-aborts.md)) |
| By a static initializer | A refused deploy |
| Anywhere else under the guard | A plain exception with its text, which fails that workflow or request |

An error of one of Fermata's own classes, such as a broken invariant, passes all of these and stops the node. A program can no longer catch it.
An `OutOfMemoryError` or `StackOverflowError` that a program makes itself is taken for a real one, and pauses the workflow.

## Test

`ThrowingTest` throws seven kinds in eight places. `ThreadGuardTest.noErrorComesOutButABrokenInvariant`, and `internalError` in `RunawayIT`.

## Cost

None for programs that throw no `Error`. An `InternalError` fails its workflow only after a second try in a sandbox ([bug 14](14-stop-breaks-a-class.md)).

## Review

A second reviewer threw twelve hostile throwables on real nodes: in the root, in a branch held over a checkpoint, and from a tuple, a log line and an input. No node exited.
A refused input echoed a message of 20 million characters, which is now cut.
