# Where programs run

**Problem.** A workflow that runs on its home's leader needs no hop for its answers and appends. But 64 shards have only
64 leaders, and Tidewell has 300 machines.

Both ways are one mechanism: the leader sends a wake to a worker, and a packet to itself is a call on the same thread.
`WorkerPool` chooses the worker, and `--run-elsewhere` makes it always choose another node.

Three nodes on 12 cores of a quiet machine, 1,000 purchases a second, alternately, at `8a77a8c`. The warm-up was only
22 s, so the CPU includes compiling.

| | CPU ms a purchase | Answer-to-ack p50, ms | p99, ms |
| --- | --- | --- | --- |
| On the leader | 8.39, 7.72, 7.49 | 9.9, 7.9, 7.7 | 30, 24, 21 |
| Always elsewhere | 8.00, 7.79, 7.98 | 8.5, 7.9, 8.6 | 29, 25, 26 |

**We expected a clear win for the leader, and could not measure one.** On loopback, the extra packets ride in writes
that Raft makes anyway. Across a real network each hop adds its round trip, and one more node's death hits the workflow.

**Choice.** Workflows run on the leader, except for a fair share that goes to the nodes that lead nothing, each of which
serves a few shards. A small cluster has no such nodes and makes no hops, and in a large one every node works:
[earlier-scale-runs.md](earlier-scale-runs.md) has the CPU of 300. [Later](many-nodes.md), nodes without any replica
lost that share, except while a leader lags.
