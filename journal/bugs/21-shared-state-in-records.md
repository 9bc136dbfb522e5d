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

## Review

A second reviewer looked for wrong refusals, and found none among constant channels, operations with retries, and a pattern whose tuple holds a list, a map and an optional.
No other way to share state was tried.

A third reviewer ran 76 programs that try to share state: through each of the API's records, lambdas, exceptions, views, entries, rows and libraries. Three did, all in one way. A lookup table
may be passed to a collection's `addAll`, `putAll` or `containsAll`, but the program can override those and change its argument. A deploy now objects if it declares a method of that name
(`ResumingTest.workflowsShareNoStateThroughAnOverrideThatIsGivenATable`).
