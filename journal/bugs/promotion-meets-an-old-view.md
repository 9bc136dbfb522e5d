# A promotion is told "There is no shard 3"

**Found by.** The simulation, in seed -910299944.

**How it showed.** A following cluster had to add a shard. A later step of the promotion was refused as invalid, and the command would have ended there.

**Cause.** Each step may go to another node. A node refreshed its view only for the first piece of a shard, so one that had not heard of the new shard refused any later piece.

**Fix.** A node refreshes its view before it refuses a piece for a shard that it does not know, as it already did for the steps of a backup.

**Test.** `ArchiveModesTest.aNodeThatHasNotHeardOfAStandbysNewShardLoadsItsPieces`.
