# A consumer committed one tuple without end

## How it showed

The outside review found it.

A consumer's type was deployed again with `readOnly = true`. One tuple then gave over 200 commits in 10 s, and stayed.

## Cause

Only the trigger's definition was checked. A read-only ending drops the staged take.

## Fix

`Program` refuses a start that has a take and a read-only type, both where a start is checked and where a workflow begins to run.
The attempt fails, `lastError` says why, and the tuple goes to the dead letters like any that cannot be handled.

## Test

`TriggersTest.aConsumerWhoseTypeHasBecomeReadOnlyCommitsNothingAndSaysWhy`.

## Cost

None.

## Review

A second reviewer made the type read-only and then writable again on three real nodes, while runs were asleep and tuples kept coming. Each of 17 tuples was consumed once, with one invoice.
