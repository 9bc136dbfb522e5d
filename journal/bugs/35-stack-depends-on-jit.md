# Bug 35: a stack overflow depended on the JIT

## How it showed

The outside review found it.

A regular expression on 3,000 characters halted its workflow on a cold node and passed on a warm one, so a failover aborted the workflow.

## Cause

A real `StackOverflowError` was made the outcome `halted`. How deep the JDK can recurse depends on what has been compiled.

## Fix

An overflow is an overrun. The workflow goes on in a sandbox, whose stack is 32 times a lane's, and is paused if it overflows there too. The counted limit of
1,000 calls still halts. The test kit has no sandbox, so there an overflow still halts.

## Test

`ThreadGuardTest.aStackOverflowIsAnOverrunAndNoOutcome`, and `RunawayIT.aRecursionThatIsTooDeepForALaneCommits`.

## Cost

An endless recursion inside the JDK now pauses its workflow, and so needs an operator.

## Review

A second reviewer found the same bug in static initializers: a warm node loaded a program that a cold one could not. Nodes now load programs on a stack eight times
a sandbox's (`RunawayIT.aStaticInitializerMayRecurseAsDeeplyAsInASandbox`).
