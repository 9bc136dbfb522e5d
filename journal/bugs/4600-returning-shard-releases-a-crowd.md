# 4600. When a dead shard returns, accepted workflows time out at a limited service (open)

**Who found it.** `TroublesTest`, while the [pacer](../one-pacer.md) was written. That test excused the timeouts. A second reader counted them, and added a case that excuses none.

**How it shows.** Only in virtual time so far. A lender takes 12 purchases a second, and its calls time out after 6 s. One of two shards is dead for 10 s. At 49340b344:

| Purchases a second | Accepted | Timed out | Of those, accepted after the shard's return |
| --- | --- | --- | --- |
| 7 | 179 | 5 | 5 |
| 35 while the shard is dead, and otherwise 7 | 228 | 34 | 31 |

**Cause.** This comes from reading the code and from those times. Workflows and starts that have waited for the shard make their calls at once. A shard's new leader knows nothing yet of the calls that a type makes, so its `StartGate` lets them all in.
The pacer's author took the crowd for one that no pace of starts can undo. But nearly all that timed out were accepted in the first 0.2 s after the return, so a gate that knew the type might have held them back.

**Fix.** None was tried. A new leader could pace a type with a limited service cautiously until its first calls have shown what it needs.

**Test.** `TroublesTest.noPurchaseTimesOutWhenADeadShardReturns`, which is expected to fail.
