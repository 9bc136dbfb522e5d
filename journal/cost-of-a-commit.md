# What the commit, the space and the router cost

## The problem

On real nodes their own code took about 200 µs and 44 KB a purchase, with the shard's dispatch and the positions. No method had over 11 µs. The largest were lookups in maps whose keys are protobuf messages:
cache misses, since a purchase comes by each structure only two or three times, milliseconds apart.

## What was changed

Each row is one package's own cost for a purchase, in `experiments/cost/one-thread`, one run before and one after. The machine was busy, and code that had not changed moved by a fifth. **So only the bytes are shown well.**

| Change | Package | KB | µs |
| --- | --- | --- | --- |
| An open commit keeps its shards in an array, and the sender of decisions points at them | `commit` | 6.3 → 3.0 | 22 → 13 |
| Maps of one entry have no table, blind puts get no sums, and holds are kept by home | `space` | 10.9 → 7.5 | 38 → 33 |
| A channel keeps its weight, and keys are built without buffers | `space.channel`, `port` | 4.4 → 2.3 | 24 → 24 |
| A request to a group that the lane leads has no packet, and is not listed | `rpc` | 9.4 → 7.1 | 30 → 33 |
| **With the rest of `shard`, `control` and `snapshot`** | | **39 → 29** | **145 → 131** |

A profile of real nodes afterwards had 24 KB and 197 µs, on a machine that was overloaded. The aim was 20 KB and 120 µs, so it is missed, and no gain in time is shown there.

**A wrong guess:** that the time was in the maps and streams. When one went, its miss moved to the next line that touches the same object. `Holds.of` is a lookup of a small integer, and takes 4.6 µs.
What is left is the number of passes: a check, two prepares, two settles and a position, each with a request and a response. The check, the prepares and the position are what the promises need.

## What was not built

None of these was measured. The gains are estimates from the profiles.

| Option | Gain | Why not |
| --- | --- | --- |
| A decision rides on the next prepare to its shard | Four messages and two commands | With 12 shards at 2,000 a second, a home has 28 prepares a second for each. Holds would last 35 ms longer, and reads and conflicts wait for holds. Shards would have to ask for decisions on demand. **It is the next thing to try.** |
| The home logs only an attempt's shards | 1.4 of 38 KB between peers | A successor would replay every workflow that was committing. See [the protocol](commit-protocol.md). |
| Commit in one write, as CockroachDB does | A third of the time from answer to ack | The home could no longer abort alone, so holds on sound shards would wait for a dead one. |
| The check before the calls never waits for an entry's sync | One sync before the first call, and none before the ack | It costs four more packets where an entry confirms the lead for nothing. Without any confirmation, a deposed leader could let a deed out. |
| No lookup of a new tuple | 5 to 11 µs | A filter for each shard would have to be rebuilt by every new leader. RocksDB's own filter is that already. |
