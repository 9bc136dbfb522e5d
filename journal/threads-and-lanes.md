# Threads and lanes

## The problem

A purchase is 15 HTTP exchanges and a handful of replicated writes, and we want all of it in about 1 ms of CPU.
The replication spike had shown where that goes: a Raft entry cost 45 µs at saturation and about 500 µs at
20,000 a second, probably in waking threads. So the question was how few times one request can change threads.

## What we built

A node has a few **lanes**. Each is one Netty event loop that runs a core `Lane`, a share of the HTTP port, its own
outgoing HTTP connections and its own links to other nodes. It reads every socket that is ready, then takes a
**turn**: first the tasks that the reading gave rise to, then one write for each peer. A request changes threads only
for the log's fsync, and when its shard lives on another lane than its connection.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| How `soon` yields | Our own queue, cut off after 2 ms and continued as a *scheduled* task | `runOnContext` for each task | Netty runs executed tasks before it looks at the sockets again, so a task that resubmits itself would keep them waiting. `LaneLoopTest` has that task. |
| Links | One for each pair of *lanes* that talk | One for each pair of nodes | A shared link costs a hand-off at each end for most Raft messages. With one lane the two are the same; with four, a pair of nodes has up to four sockets. Reasoned, not measured. |
| Peer sockets | Netty on Vert.x's loops | Vert.x's `NetSocket` | An accepted socket has to move to the lane that its hello names. |
| Outside calls | Our own small pool, at first over Vert.x's connections and [now over our own](http.md) | Vert.x's pool | We must hang up *before* the server's idle timeout, or once calls are lost with no fault; and services must share the process's descriptors fairly. |
| Stopping | Hand over the leads, then just exit | Closing the stores | A stop and a crash come back the same way, so that way is tested all the time. |
| Finding a node's process | Its `--id` and `--data` on a command line | The recorded pid | Pids are reused, and a restart by hand makes a new one. |

## Measurements

Three nodes on six cores, 8 shards, 10 quotes a purchase over h2c. **The machine was shared, with a load of 50 to 80
on 32 cores**, so counts can be trusted, CPU roughly, and waits hardly at all: one configuration gave an answer-to-ack
p50 of 64 and 73 ms in two runs, and another 30 and 175 ms. These runs are also all inside the JIT's warm-up.

At 200 purchases a second, one run each, for each purchase and over all three nodes:

| | `write` and `writev` calls by the lanes | Times a lane slept | CPU ms | Answer-to-ack p50 ms |
| --- | --- | --- | --- | --- |
| 1 lane, a write for each HTTP/2 message | 15.1 | 2.3 | 12.6 | 37 |
| 1 lane, HTTP/2 writes gathered (`Flushes`) | 4.0 | 2.0 | 11.3 | 103 |
| 2 lanes, gathered | 7.6 | 12.9 | 15.1 | 22 |

Gathering stays for its system calls; whether it costs waiting needs a quiet machine. (At 500 a second, the one pair
went the other way: 118 ms gathered, and 9 s and refusals without.) A second lane is not free, since each batch is
smaller, so the default is one lane for each two cores that a node has to itself, and four at most.

**Wrong guess: that sockets would lead the first profile.** Some 30 s into a run at 600 a second, the JIT compilers
took 45.5% of the nodes' CPU, the lanes 44.2%, the collector 4.1% and the log's thread 3.4%. Of the total, our own
transport, gateway and outside calls had 2.6%, 2.0% and 3.1% without their system calls, and Vert.x's HTTP 2.2% more.
So a short benchmark mostly measures the compiler. At 500 a second, for 15 s after 15 s of warm-up, two runs each:

| JVM flags | CPU ms a purchase | Answer-to-ack p99 ms |
| --- | --- | --- |
| As they come | 7.9, 6.0 | 212, 175 |
| Less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=6`) | 6.0, 4.7 | 100, 999 |
| C1 alone (`TieredStopAtLevel=1`) | 4.8, 4.5 | 2,494, 1,979 |

C1 alone could not keep up. Less inlining looks cheaper while warming up, but we did not measure what it costs once warm.

**After a partition.** TCP doubles its wait for each lost segment, so a link that outlives a long cut would stay dumb
long after it. A link that has been sent on and has heard nothing for 1.5 s is dropped, and a connect gets 1 s. With
nftables cutting one node off for 3, 8 and 14 s, a transaction over 20 keys, sent to that node at the moment of
healing, committed after 0.79, 0.79 and 0.96 s.

`fermata up` took 3.7 s for three nodes. An idle node had about 200 MB resident, and a minute after its start its one
lane used 3.4% of a core.

## What went wrong

- Two seeds call each other by address at the start, and each took the other's call as its way back. Every pair then
  had two links that each carried one direction, which `ss` showed. A call to a seed is now the way back only for a
  node that has moved.
- RocksDB unpacks its native library into the temporary folder and deletes it on exit, so every `kill -9` would have
  left a copy. It is now deleted as soon as it is loaded.
- `fermata down` takes 4 s, probably because each node tries to hand its leads to others that are stopping too.
