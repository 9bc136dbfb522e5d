# A migration that changed nothing paused approved workflows

Found by a tester, on real nodes, with no fault.

## How it showed

The new version differed in an unused constant. Approved purchases that had made a `count` were migrated, and then paused as `conflict`. A loop of timed takes committed that it had never waited.

## Cause

A count names no tuples, so another record may accept others. Every migration therefore cut the journal at the first count. [Bug 991](991-migration-into-a-conflict.md) later put the record's code among the count's premises, but used that only to refuse, and the cut stayed. A cut has no review, and makes every later wait again.

## Fix

A finding is made again only if its premises differ from the old program's, or the old program cannot tell them. With the same pattern, staged tuples and code of the record, the count stands as it would with no migration. Read-only workflows have relied on that hash all along. One that has made no call still counts again, because its snapshot may be long gone.

## Test

`MigratedApprovalsTest.anApprovedWorkflowGoesOnAlthoughItsCountHasGrown` and `MigratedMatchesTest.aTakeAfterACountIsNotMadeAgain`. The tests of counts had asked only for the result, and none had a reply after the count.

## Cost

None. A change to a counted record, or to any class that its code uses, still cuts the journal.
