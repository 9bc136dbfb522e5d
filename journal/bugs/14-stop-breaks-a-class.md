# Bug 14: the watchdog broke a class for good

## How it showed

Workflows that made 129 MB of garbage were stopped. Later ones on that node aborted with "Could not initialize class java.math.MutableBigInteger".

## Cause

Every stop was an asynchronous error. A thread that is suspended on its way into a static initializer does not show that on its stack, so the error could
land in the initializer. The JVM never runs one twice. The `NoClassDefFoundError` was then blamed on whichever program met it.

## Fix

1. A program is asked to stop, and does so at the checks that the rewriter already inserts: on each call, turn of a loop and handler.
2. Force is used only at a line where the thread was already seen 10 ms of CPU time earlier, since it was asked. That is a loop, whose classes are initialized.
3. On a node, no error of the JVM decides an outcome, even one that is wrapped or caught. The execution is discarded, and the workflow goes on in a sandbox.
4. A sandbox process is replaced after any overrun, so what it says does not rest on such damage.

What is left: a forced stop is still possible, and the second rule makes damage very unlikely, not impossible. A broken class then sends the workflows that use it
to a sandbox until the node restarts, or ends the node if Fermata itself needs it. Damage that raises no error would not be noticed. We know of none: the JDK's
caches are either avoided by `StackSample` or published in one write.

## Test

`ThreadGuardTest`: `codeThatComesToACheckIsStoppedThereAndNotByForce`, and `anOutcomeThatRestsOnAnErrorOfThisJvmIsDiscarded`.

## Cost

One volatile read at each check, which was not measured. A runaway inside the JDK holds its lane for at least 10 ms more. Each runaway costs the start of a sandbox process.
A workflow that halts on a `LinkageError` does so in a sandbox, about a second later, and the console's replay stops at that error.

## Review

Not yet reviewed.
