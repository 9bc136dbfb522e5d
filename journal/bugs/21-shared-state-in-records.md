# 21. Workflows share mutable state through the API's own records

## How it showed

The outside review found it.

A program with the constant `new Is.Equal(new int[1])` is accepted. Its second workflow sees what the first wrote into that array.

## Cause

`Constants` does not look inside the API's records when it checks that a static field cannot change.

## Fix

A second walk over each constant also looks inside the API's records and exceptions. What it finds is an *objection*: a deploy and the test kit refuse the program,
but it still loads, so that the workflows of an earlier deploy go on. That walk numbers nothing, so old checkpoints still fit.

## Test

`ResumingTest.workflowsShareNoStateThroughTheRecordsOfTheApi`.

## Cost

Constants are walked twice when a program is loaded.

## What is left

A program that an earlier version deployed still shares that state, until it is replaced. `KnownOldRuleBugsTest` shows that, and is expected to fail.

One fix was tried, and failed. `Program.seenBy` loaded such a program afresh for each execution, so that each had its own constants. The test above then passed, at about 20 ms for each resumption of a tiny program.
But a checkpoint saves a constant by its number, without its contents. A workflow that counted once before a sleep and once after it returned 2 if it ran on or was replayed, and 1 if it was restored from a checkpoint.
So a program that is right today while one workflow uses it on one node would forget its own writes. The change was not kept.
Left to try: to take no checkpoints of such a program as well, which replays each of its workflows from the start, or to refuse its new starts until it is replaced.

## Review

A second reviewer looked for wrong refusals, and found none among constant channels, operations with retries, and a pattern whose tuple holds a list, a map and an optional.
No other way to share state was tried.

A third reviewer ran 76 programs that try to share state: through each of the API's records, lambdas, exceptions, views, entries, rows and libraries. Three did, all in one way. A lookup table
may be passed to a collection's `addAll`, `putAll` or `containsAll`, but the program can override those and change its argument. A deploy now objects if it declares a method of that name
(`ResumingTest.workflowsShareNoStateThroughAnOverrideThatIsGivenATable`).

## Since then

The workflows of such an earlier deploy are now paused, and the old editions are gone. [Values](../values.md) says how.
