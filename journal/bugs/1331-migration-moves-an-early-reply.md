# Open: two ways in which a migration still moves a reply

Found by reading, while [993](993-migration-moves-a-reply.md) and [1364](1364-migration-adds-a-question.md) were fixed. Shown in the test kit only.

## How it shows

A buyer says yes to what a workflow shows as its progress, and a fix changes that. Or a message comes before the workflow waits for it, and a fix adds a question before that wait. Either way the new code takes the old yes.

## Cause

A migration compares calls, and no labels or progress. And it runs the new code only as far as the recorded answers reach.

## What was weighed

No fix was built. Comparing reports would break the manual's promise that a fix may change them freely. Refusing each workflow that has an unread message would stop every fix to a busy one. The second case needs a check when the message is taken, and that cannot tell an added question from one that the old code would have asked too.

## Test

`OpenMigrationBugsTest`, which is expected to fail.
