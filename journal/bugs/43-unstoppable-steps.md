# Bug 43: two ordinary steps could not be stopped

## How it showed

The outside review found it.

A loop that logged a large list, and a `removeAll` inside `AtomicReference.updateAndGet`, each held a lane for 10 s and then ended two nodes.

## Cause

SLF4J swallows whatever a `toString` throws, and the watchdog sent its error only once. And any frame of `java.util.concurrent` counted as shared state,
even one far beneath the program's own.

## Fix

A request to stop stays in force at every later check, and a forced error is sent again if the thread runs on. Only the frames above the program's innermost
one can be shared state, and the atomic boxes never are.

## Test

`ThreadGuardTest`: `anErrorThatIsSwallowedIsSentAgain`, `aLoopBeneathAnAtomicBoxIsStopped` and `aForcedErrorNeverEscapesFromItsCall`.

## Cost

None.

## Review

A second reviewer tried only a `toString` that spins inside the JDK, in the root and in an input's constructor. Both were paused at their line.
