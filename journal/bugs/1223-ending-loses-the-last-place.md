# An ending waited behind a call that waited for its row

**Found by** the model that gave endings a place in a `--limit`, by reading.

**How it showed.** A confirm failed once. During its backoff another call took the only place, and blocked on the confirm's row until it timed out.

**Cause.** A shard whose share was one place did not keep it, for fear of an ending that fails for ever. A refused ending was kept no place under any limit.

**Fix.** The last place is kept for every ending that has failed. A limit below twice the number of shards is pooled at the control group, so only `--limit 1` has no other place.

The new test found one more. With a pooled limit of one, a shard asked for no permit for the ending, since it counted the room beside the kept place.

**Tests.** `BusyParticipantTest.anEndingThatHasFailedKeepsItsPlace` and `anEndingPassesTheCallsThatWaitForItsRow`. The simulation's services hold no locks.

**Cost.** Under `--limit 1`, an ending that keeps failing stops that service's other calls until it is discarded. The limit, the ending's priority and their progress cannot all hold. More limits need the control group.
