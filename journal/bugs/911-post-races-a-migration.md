# A post that raced a migration got 200, and its workflow aborted

Found by a model that wrote none of the code, on real nodes.

## How it showed

The fix's answer had a further required field. Of 400 approvals in the old form that were aimed at the migration, over 100 were acknowledged and then unreadable. Either serial order is harmless.

## Cause

Each side checked against a state that the other then changed. An answer does not raise the revision that a migration compares, and a post was checked when it was proposed, not when it was applied. Messages already had both guards.

## Fix

A migration names how many unseen successes it has read, and fails its compare-and-set if there are more. A post names the program that checked it, and the home's leader checks it again if the workflow has another by then.

## Test

`MigratedAnswersTest.aPostThatRacesAMigrationComesWhollyBeforeOrAfterIt`. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

A program's hash in each post's log entry. A workflow that is answered faster than it can be replayed is migrated only at a lull, and is paused meanwhile. That ends, since a paused workflow makes no more calls. Refusing posts during that pause, as is done with messages, could lose those of a service that does not retry.
