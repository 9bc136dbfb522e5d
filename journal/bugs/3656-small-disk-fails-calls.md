# 3656. Calls fail for "no room" on a disk that has what the manual asks for (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** Nodes had four lanes and 1,019 MiB free, and 700 workflows on one shard each made one slow call. 124 calls were not sent, and their workflows timed out. The manual asks for 1 MiB for each call in flight.

**Cause.** `Spool.reservableBytes` gives each lane an equal part of the disk, and all calls of a shard leave from one lane. With four lanes, a call so needs 3 MiB. `Delivery.failAttempt` then blames the service for the call that found no room. This comes from reading the code, and no fix has been tried.

**Test.** `RoomForCallsTest` has a case that is expected to fail. Its control, which passes, has one lane. The test shows the lack of room, and not that the service is blamed.
