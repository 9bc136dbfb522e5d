# The independent check of chained commits, pulled calls, timed ids and successors

A model that had written none of the product listed the promises of these four paths, as the sections H, Y and Z and N22 of [the list](../promises.md).
It then added the part `busy` to [the outside audit](../../verification/audit/README.md). **No run lost data or gave a wrong answer.**
It had read the journal's pages on those paths, and the code of `UsedIds` and `IdExpiry`, before it wrote the load. The first four runs had the product of c600da7cf. The last two had nearly all of that day's changes, on two cores, but not its last fixes to `flow.patched`, to the queue of polls and to admission.

## Method

Three nodes with three replicas and four shards share three cores with the load. Three loads run at once, and each is judged afterwards from what it sent and got.

| Load | What it does | What its judge wants |
| --- | --- | --- |
| Counters | Crowds of 150 draw numbers from two counters, some from both. A tenth is cancelled, and a tenth aborts on an even number. Transactions compete with them, and every node has a reader. | In the order of positions, each commit took what the one before it put, by number and by writer. Each read and each abort was true at its position, on all shards, and in real time. |
| Pulled calls | Half of the claims are sent twice, in turn or to two nodes at once, also to frozen ones. Workers abandon 8% of the calls, and keep 20% for up to 7 s on leases of 3 s. | No two leases overlap, counted from when the claim or the heartbeat was sent. A repeat has every call that is still leased. A saved answer reaches the program. |
| Timed ids | Most ids are within two minutes of their expiry, on either side. They are repeated for the whole run, while outcomes are purged after 45 s. | Each id's effect is there once if it was accepted, and never twice. None is accepted after a 410, and no young one is refused. |

The faults are kills of one and of all nodes, clean stops, freezes of 4 s, freezes of 150 to 600 ms in quick turns, cuts both ways and one way, an old disk, an empty disk and a resharding.
Two thirds are aimed at the leader of the hottest counter or of the service's claims. One node's clock jumps an hour ahead and back.

## Runs

| Scene | Seed | Commits on counters | Chained attempts, at least | Leases | Timed ids, and those that came too late | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Crashes | 101 | 5,327 | 1,530 | 1,163 | 1,340, 0 | No promise broken, but **it failed its own coverage**: no id had expired |
| Pauses | 101 | 8,220 | 7,280 | 1,642 | 2,012, 24 | Passed |
| Crashes, with a wait for the first expiry | 101 | 6,214 | 2,872 | 1,490 | 1,671, 49 | Passed |
| Crashes, with younger ids too | 105 | 8,581 | 4,590 | 1,882 | 2,382, 87 | Passed |
| Pauses, the same, on 812d77a6e | 106 | 8,266 | 5,341 | 1,758 | 2,079, 26 | Passed |
| Crashes, near the end of the day | 107 | 7,807 | 3,827 | 1,807 | 2,096, 29 | Passed |
| Pauses, the same | 107 | 9,631 | 8,188 | 2,176 | 2,563, 58 | Passed |

In the first two runs, 126 once calls were `lost`. Each had reached a worker: 125 were abandoned on purpose, and one was answered too late across a cut.

## Can it fail?

Each run doctors its record in 12 ways, and its judges caught them all. Four bugs were also planted in real nodes.

| Bug | Caught by |
| --- | --- |
| A follower in a chain commits although its predecessor has not | The product's own invariant stopped two nodes, so the judge saw no record |
| A heartbeat renews nothing | Y1, over 20 times |
| A shard ignores its horizon | Only the coverage: no id expired, and the scene ran out of time |
| A shard deletes ids 30 s before its horizon reaches them | **Missed at first.** Every id near its expiry was below the horizon by the time of its purge, so none was ever stored there. With ids up to 100 s from their expiry, Z1 caught it over 20 times |

## What else it showed

- A shard looks for expired ids 30 s after its leader has begun. While leaders change more often than that, it forgets none. That costs only disk.
- The survivors shared four shards evenly after 10 of 12 faults in the first three runs of the first scene, and 3 to 1 or 4 to 0 otherwise. In those two, the other survivor had itself just been away.

## Not checked

Five replicas, power cuts that drop unsynced writes, a standby, an upgrade, and pulled prepares or after-commit calls.
