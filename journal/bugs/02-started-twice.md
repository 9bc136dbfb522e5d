# A child, or one time of a schedule, committed twice

## How it showed

The outside review and the first independent check both found it.

After an outage that outlasted the outcome's retention, one id had two commits. With `--outcome-retention-bytes`, two minutes were enough.
In the simulation's seed 9338080, a deposed leader's start arrived after the purge.

## Cause

A parent or a trigger repeats a start until it has recorded that the start was taken. The home knew a repeat only by the outcome, which it purged by time or size.

## Fix

Such a start now names its starter, and `StartGuard` follows three rules, none of which has a duration:

1. A start is let in only if its starter still lists the workflow, when asked after the start arrived. That stops late packets.
2. The start pins the workflow. A pinned outcome is not purged, but listed again.
3. The home removes the pin once the starter no longer lists the workflow, and no start of it is on its way into the log.

Consumers' runs go the same way. The transactions of expiry and of the controllers each take the trigger's state at one version, so a repeat never commits.
A backup drops unpins from its tail, and keeps "children started" if its new position is below the backup's. So no restored parent lists a child that was purged.

Left: a workflow that was started before format 7 was on is pinned only by its next start. A schedule whose clock was set back
could also run a time twice, which is [now fixed](schedule-after-a-wrong-clock.md).

## Test

`StartOnceTest`: a sibling's home is down, a start comes after the purge, and the triggers' shard is down. The simulation's `PurgeLimit` no longer protects starts of children.

## Cost

Format 7. Each such start waits for one read at its starter, which starts that arrive together share. A parent fetches one more position, and a home logs one unpin for up to 256 workflows.
An outcome that is pinned when it is due is kept for one more retention, even beyond `--outcome-retention-bytes`. While a parent's home is down, other pins may wait too.
A home now refuses the run of a deleted trigger. So a delete first pauses the trigger, and waits until its recorded runs have started. It fails while one of their homes is down, and leaves the trigger paused.

## Review

A second reviewer killed the homes of parents and of 80 children at random, at a retention of 2 s, and deleted and redefined a consumer under a running parent. It held,
and the change to `PurgeLimit` was judged stricter. Starts that span an upgrade were not tried.

Another deleted two schedules that ran every second, and a consumer, on three real nodes without faults. Each delete succeeded at once, and the schedule that was watched ran no more.
