# Splitting by itself

**Problem.** A terabyte in the default 8 shards takes over an hour to rebuild for each replica, and added nodes stay idle until an operator reshards.

## The rule

`AutoSplitter` runs on the control leader. Heartbeats bring each sound replica's size, and the disk's spare room. The policy and its target are in the view, so a new leader goes on.

| Question | Chosen | What lost |
| --- | --- | --- |
| How many | Doubling | One for each lane. Linear hashing splits in a fixed order, so at 12 shards of an original 8, four are as large and busy as before. |
| Whose size | The lower median of the shards, each by the median of its replicas | The largest shard: one huge key would double the cluster up to 1,024. The smallest replica: a refilled one is briefly empty. |
| No loop | The median must also be half above the least that it has been since the last decision | A cool-down. Sizes fall only after a sweep and a compaction, which may wait for room for ever. Asking each replica whether it has compacted needs a new path from RocksDB to the view, and still loops on data that does not divide. |
| When | One shard at a time, each after a new look at health and room | All at once, as `reshard` does. Pending shards cannot be called off, and bar the read-only mode, for hours. |
| Lanes | Only once there are more nodes than at the founding | Always: `fermata up` on a large machine would split after five minutes, with nothing changed. |
| An explicit `--shards` | Fixes the number, as in a cluster from an earlier release | Fixing it against lanes but not size. Scripts may rely on `/v1/placement`. |

A choice of shards can now undo another, so it has a stamp. The 10 GiB are five minutes of rebuilding. Half of the simulation's reshardings use the policy, with a size of one byte.

## The archive

A new shard could write its image only once it served, and no cut was made, and no deed left, until that was done. For 10 GB that is minutes.

| Option | |
| --- | --- |
| Do not split large shards by themselves while there is an archive | Those are the clusters that need it. |
| A cut names the parent's image and log as the child's | Restores, verifying and pruning would all have to follow one shard into another. |
| The child ships its log of copy steps | A restore would build its state machine on a half-copied store after each restart. |
| **The parent writes what it copies as the child's image** | In their order, the copy's puts and deletes are an image. The split is logged only once the archive has them, and the entry names it. |

The child's log continues that image from just before its activation. If it cannot, or the archive's settings have changed, the child writes its own as before.
In `AutoSplitTest`, with 30 MB of tuples and a store that takes up to a second a request, the longest time without a cut fell from 8.0 s to 3.4 s, and no longer follows the size. It was not timed on a real store.
The cost: the pause includes a write to the store, and a split waits while the store is down. The pieces of a copy that was given up stay until the shard's next image is the oldest.

Such an image is not in the order of its keys, which `ImageConverter` relies on. So pieces now say that they need no converting.

## The map for clients

One `GET /v1/cluster` is 2,402 packets on 300 nodes with 300 shards, and each client asked every 5 s. `GET /v1/map` is none.
The view alone would not do: it prefers a returning node at once, whose leads follow only over 16 s, so clients would crowd a cold JVM. A router's guesses never heal on a lane that does not use the shard.
But the control leader knows who leads, from the heartbeats. Its answers now list the leaders that are not the preferred ones, which is usually none.

## 300 nodes

`experiments/large-shards/ManyNodes.java 300 300`: real lanes and replicas in virtual time, in three zones, with links of 0.25 ms. Once, before the changes above. Virtual time charges nothing for CPU or bandwidth.

| Step | Virtual seconds | New views, of 44 KB | Bytes of views sent |
| --- | --- | --- | --- |
| 270 nodes are founded, and at rest | 1.7 | 2 | 44 MB |
| 30 join, and get their replicas | 20.5 | 39 | 530 MB |
| Idle: 143 packets a second from a node, and 1,340 from the busiest | 5 | 0 | 0 |
| The control leader dies, all know, and it has been back for 3 s | 5.8 | 2 | 27 MB |
| A zone dies, and all know | 2.3 | 1 | 9 MB |
| It returns, and all is at rest | 12.8 | 1 | 30 MB |

Every node had 3 or 4 replicas and at most 2 leads throughout, and at the end every group had three zones. 1,000 commits went through without the zone, and 1,000 after it.
What grows is the whole view to every node at each change: 13 MB from one leader, or 26 MB a second while replicas move. Sending differences is the next step, and was not built.
