# Bug 14: the watchdog broke a class for good

## How it showed

The outside review found it.

Workflows that made 129 MB of garbage were stopped. Later ones on that node aborted with "Could not initialize class java.math.MutableBigInteger".

## Cause

Every stop was an asynchronous error. A thread that is suspended on its way into a static initializer does not show that on its stack, so the error could
land in the initializer. The JVM never runs one twice. The `NoClassDefFoundError` was then blamed on whichever program met it.

## Fix

1. A program is asked to stop, and does so at the checks that the rewriter already inserts: on each call, turn of a loop and handler.
2. Force is used only 2 ms of CPU time later, and only at a line where the thread was already seen 10 ms earlier. That is a loop, whose classes are initialized.
   The exception is a thread that has just got an array of 32 MiB or more, which is forced at once. The first version of this fix waited there too, and `RunawayIT` failed in two runs of six:
   a stream that doubles its arrays reached 4 GiB, and stalled its node for 4 s. It is now stopped at the same sizes as before the fix, mostly 128 to 512 MiB.
3. On a node, no error of the JVM decides an outcome, even one that is wrapped or caught. The execution is discarded, and the workflow goes on in a sandbox.
4. A sandbox process is replaced after any overrun, so what it says does not rest on such damage.
5. A thread is not forced while it changes a `WeakHashMap`. All workflows share the one in `Joiners`, and a lost entry would have halted a fork, with no error to show why.
6. A node that meets a broken class of the JDK while it loads a program ends itself. Before, it refused the program, and the workflows waited for as long as the node ran.

What is left: a forced stop is still possible, and the second rule makes damage very unlikely, not impossible. A broken class then sends the workflows that use it
to a sandbox until the node restarts, or ends the node if Fermata itself needs it. Damage that raises no error would not be noticed. We know of none: the JDK's
caches are either avoided by `StackSample` or published in one write.

## Test

`ThreadGuardTest`: `codeThatComesToACheckIsStoppedThereAndNotByForce`, and `anOutcomeThatRestsOnAnErrorOfThisJvmIsDiscarded`.
`StackSampleTest`, and `ExactnessTest.aProgramIsNotJudgedInAJvmThatHasABrokenClass`.

## Cost

One volatile read at each check, which was not measured. A runaway inside the JDK holds its lane for a few milliseconds more. Each runaway costs the start of a sandbox process.
A workflow that halts on a `LinkageError` does so in a sandbox, about a second later, and the console's replay stops at that error.

## Review

A second reviewer tried only a `toString` that spins inside the JDK, in the root and in an input's constructor. Both were paused at their line. Nobody has tried to aim a forced stop at an initializer.
