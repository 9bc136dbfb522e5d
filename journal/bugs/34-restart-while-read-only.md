# A restart while read-only lost once calls that were never sent

## How it showed

The outside review found it.

A follower was restarted cleanly while the cluster was read-only. Afterwards 21 of 60 workflows aborted with `lost`, and the service had got none of those calls.

## Cause

Its appends waited at the home's leader. They were applied when the mode ended, and gave their calls to a process that was gone.

## Fix

When the mode ends, a held append or reclaim is refused, and its sender repeats it at once. A process that has stopped does not.

Left: a node that has such appends still takes its full 20 s to stop.

## Test

`RestartWhileReadOnlyTest`.

## Cost

Format 7. One more round trip for each held request.

## Review

A second reviewer read the change and saw nothing, but ran no case against it.

A third reviewer restarted all three real nodes in turn while read-only. They also ran 60 random series of kills, cuts and reshardings while read-only, half of them with a node that died just before the mode ended. Every once call was sent once.
The stop of 20.7 s is no bug: the guide says that a stop waits for up to 20 s, it loses nothing, and the Compose file and the chart allow 30 s and 40 s.
