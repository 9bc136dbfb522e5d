# A standby that was taken back had half of a commit

## How it showed

`restore --at` an earlier point, on nodes that had been a standby, gave a workflow's tuples but left that workflow running. Found by reading, before any release had the archive.

## Cause

Clearing a shard for another image spared its clock, which never goes back. So the old log was replayed at a later shard time, and a home's commands, unlike the space's, then had other effects:
revisions and deadlines are made from the time. Any image that is older than what the shard had loaded could do this.

## Fix

The piece that clears a shard also resets its clock.

## Test

`StandbyTest.oneThatIsTakenBackHasWholeCommits`, which failed before.

## Cost

None.
