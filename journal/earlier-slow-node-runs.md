# Slow and dead nodes on six machines

These runs are of `4b396e2` and of builds soon after it. [Slow nodes](../docs/slow-nodes.md) has the present figures, which are from one machine.

Six nodes ran on virtual machines of 4 cores, in three zones, with 2 lanes each and 12 shards. A seventh machine ran the load and the stubs, which ask any node
and heed the readiness probe. Between nodes **a round trip took 2 to 3 ms, and a sync 1 to 3 ms**. Traffic went through tunnels that use the machines' own cores, and
machines differ by up to a factor of 2. The cluster carried 2,000 purchases a second with a p99 of 51 ms, and 3,200 with about 100, so faults were caused at **1,000 a second**.

Figures are answer-to-ack in ms. Each is from one fault, unless it lists several. Every run in the tables was [checked](../docs/promises.md): no wrong result was found, and no purchase was refused.
**One target is missed: a cluster that starts cold.** [Operating](../docs/slow-nodes.md#how-a-slow-node-is-set-aside) explains the mechanism, and [the journal](slow-nodes-on-real-machines.md) has
every run, with the two that missed before a fix.

## One slow node

The target is a p99 within twice the calm one plus 10 ms, from 5 s after the fault starts. The calm p99 was 34 to 49 ms, so the limit was 79 to 107. Each fault lasted about 20 s.

| The node has | Shard leader: p99 in the first 5 s; **then** | Control leader: the same | Code |
| --- | --- | --- | --- |
| 50 ms of delay on what it sends | 243; **53** | 230; **51** | `4b396e2` |
| 5% loss | 220; **53** | 222; **46** | `4b396e2` |
| 20% loss | 949; **34** | 803; **37** | `5822921` |
| A disk of 20 operations a second, and an emptied page cache | 206; **36** | 1,743, 675, 151, 219; **36, 34, 39, 36** | `5822921` and later |
| 20 ms of each 100 on its processor | 230; **56** | 206; **46** | `4b396e2` |

After the fault the node got its leads back, with a p99 of at most 46 ms meanwhile. At 2,400 a second, where the calm p99 was 75, delay left 94 and throttling 85.

## The other targets

| Fault | Target | Measured |
| --- | --- | --- |
| All nodes have 50 ms of delay for 30 s | No flapping | No lead moved |
| A node is slow and well by turns of 4 s, six times | No flapping | Its two leads left once, and came back after the last turn. p99 259 in the first 5 s, then 42 |
| Silent death of a leader, ten times | Affected: p99 500, worst 1,000 | **373; 426**, of 1,163 purchases. The worst single death had a p99 of 404 |
| The same: client or service was talking to the dead node | Reported apart | 806; 903, of 5,172. They wait for the driver's timeout of 0.7 s |
| The same: purchases that needed none of its shards. Nine victims were in the control group | At most 50 ms more | p50 from 22 to 24, **p99 from 36 to 84**, worst 147. Met narrowly, and only as a p99 |
| No fault for 10 minutes at 2,000 a second | No election | None. p99 51, worst 834, of 1.2 million |
| Twelve pauses of 100 to 400 ms, at that rate | No call lost or repeated | None. Leads moved |
| A node returns after a power loss, ten times | p99 within 3 times calm (109) | 42 to 74. The worst single second had 259 |
| **The whole cluster starts cold** | The same | **Missed.** p99 215 over the first 18 s, and normal after about 10. At 2,000 a second, 1 to 2 s for 24 s |
| `drain` | Leads gone within 2 s | 0.3 s. Its seven replicas had moved after 23 s |
| Three zones 60 ms apart | Median within 3.5 round trips | **3.2** asking the home (190 ms), 3.7 through any node. The load machine was near every node |

## What is not cured

- **Two slow nodes in one shard**, or a slow one beside a dead one. They lose their leads, but every write needs one of them. With 50 ms of delay the p99 stayed at 130 to 170.
- **A slow link between two sound nodes or zones.** No node is an outlier, so nothing moves. 50 ms between two of three zones gave a p99 of 118.
- **A read that misses the cache holds up its lane.** Setting the node aside ends the harm, unless every node has more data than memory.
