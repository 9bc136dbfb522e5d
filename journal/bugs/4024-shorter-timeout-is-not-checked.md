# A migration kept a reply that came after the new timeout

Found by a tester, on real nodes.

## How it showed

A `receive` and a call had got their replies after 4 s. The new code allowed 1 s. Both were migrated, and committed as on time.

## Cause

No event names the timeout of a wait that was answered, and a cancelled timer need not be made again. Only answers that had timed out were compared with the new terms.

## Fix

`SlowReplies` takes the time from a branch's previous event to the wait's own as the longest that the wait can have lasted. If that exceeds the new timeout, the old program must have had no longer one there, or the migration needs `--allow-repeats`. The old program lists only the waits that seem to have outlasted its own timeouts, as they do after a pause.

Refusing every shorter timeout is simpler. But it would refuse nearly all workflows when a call's timeout goes from a minute to ten seconds, although their answers took milliseconds.

A wait that becomes a `tryTake` is not refused. It has no timer, so the workflow may simply have been slow to get there.

## Test

`MigratedTimeoutsTest` has messages, tuples and calls, a first timeout, a branch, and an answer that has lain through a pause.

## Cost

A reply that was quick, but that a paused workflow got late, counts as slow. The times of two events may come from two nodes' clocks, so the check is as exact as those agree.
