# The path to the ack: counting its hops, and cutting them together

**A position now takes about half as long, and nothing else that we tried on this path was worth its CPU.** Only the commit in one write would shorten the ack by much, and it is not built.

## The count

A *hop* is one wait for a thread. This is a purchase whose gateway, home and shard are on three nodes and three lanes.

| Step | Hops | Of which through a mailbox | Syncs |
| --- | --- | --- | --- |
| The answer, from the gateway to the home | 2 | 1 | |
| The prepare, to its shard | 2 | 1 | |
| The hold: follower's lane, log thread, follower's lane, leader | 4 | | 1 |
| The vote, to the home | 2 | 1 | |
| The decision, as the hold | 4 | | 1 |
| The status, to the gateway | 2 | 1 | |
| **In all** | **16** | **4** | **2** |
| A position, beside the prepare, the hold and the vote: before | 4, for the slower of two voters | 2 | |
| The same now | 2, for the faster | | |

Eight of the sixteen cross the network, and two replicated writes cannot do with fewer. One write needs six. Two more waits are no hops: an entry waits for the leader's sync of the one before, and a sync for its window.
A leader does not wait for its own sync of the same entry, since two followers are a majority.

## Method

Equal runs differ by more than these steps do. So [knobs.patch](experiments/commit/knobs.patch) lets one warm cluster change between ten variants every 1.5 s, in a shuffled order, and notes when every fourth purchase passes each point.
It applies to 3287e6d8 with the new positions. [knobs.sh](experiments/commit/knobs.sh) runs three nodes on 12 cores of a 32-vCPU AMD EPYC machine, with nine shards, and [knobs.py](experiments/commit/knobs.py) prints the table.
A variant has only three or four slots in a run, so one collection can decide its p99. The hot counter ran on the machine's other half, and the host was busy in the first three runs. Every promise held in all six.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Purchases a second | 4,000 | 5,200 | 4,000 | 5,200 | 4,000 | 5,200 |
| The CPUs' wait for the host, s | 90 | 132 | 489 | 42 | 2 | 4 |

Cells are the p50 from the gateway's answer to its ack, and the p99 of the variant's middle slot, in ms; then the CPU for a purchase, in ms.

| Variant | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| The old positions | 39/111, 2.45 | 36/72, 2.02 | 32/64, 2.41 | 22/64, 1.93 | 12.1/26, 2.32 | 25/71, 2.07 |
| **The new positions.** All rows below have them | 23/53, 2.49 | 31/56, 2.01 | 72/169, 2.43 | 14/45, 1.81 | 10.7/31, 2.30 | 24/59, 1.82 |
| A voter asks only one other | 39/136, 2.52 | 31/68, 2.00 | 27/65, 2.53 | 15/33, 1.83 | 11.2/23, 2.37 | 25/56, 1.92 |
| The ack's four packets go straight to their lanes | 21/58, 2.55 | 32/75, 2.13 | 23/69, 2.52 | 13/24, 1.80 | 10.8/23, 2.32 | 23/49, 1.97 |
| Those packets are written at once, and not at the turn's end | 29/124, 2.66 | 26/51, 2.07 | 73/245, 2.24 | 15/30, 1.94 | 10.4/22, 2.35 | 37/74, 1.99 |
| No entry waits for the sync before it | 24/60, 2.59 | 36/78, 2.05 | 32/60, 2.54 | 14/36, 1.89 | 9.3/19, 2.23 | 31/74, 2.09 |
| *Urgent entries:* only holds and decisions do not | 25/93, 2.61 | 30/61, 2.08 | 24/52, 2.45 | 17/41, 2.03 | 9.3/22, 2.37 | 24/56, 1.99 |
| Urgent entries, and straight to their lanes | 24/55, 2.57 | 29/63, 2.17 | 34/76, 2.60 | 11/25, 1.89 | 10.0/25, 2.41 | 22/54, 2.00 |
| Urgent entries, and syncs 0.5 ms apart | 24/86, 2.59 | 35/75, 2.06 | 17/59, 2.70 | 11/31, 1.95 | 9.4/42, 2.32 | 23/62, 2.13 |
| Urgent entries, and one write (unsafe) | 15/44, 2.50 | 20/42, 2.01 | 28/222, 2.43 | 11/27, 1.95 | 6.5/17, 2.52 | 15/35, 1.88 |

## Positions

Every request went to lane 0 of each voter, the asker's own node included, and three voters' median is known only when all have answered.

- **All lanes share the node's replica of the counter.** A request is answered on the lane where it arrives, and so is a proxy's.
- **A voter takes its own ticks first,** and sends where they began. So no other offer is lower, and it can write the higher one back to itself at once. Of three voters it needs the first other, and of five the first three.

| Mean ms, without the slowest 1% | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| The first position, before | 10.7 | 11.5 | 12.7 | 6.2 | 3.1 | 7.6 |
| Now | 4.4 | 5.4 | 10.7 | 2.7 | 1.4 | 4.4 |
| The wait for a position after the votes, before | 1.0 | 0.6 | 0.6 | 0.4 | 0.1 | 0.5 |
| Now | 0.4 | 0.2 | 0.9 | 0.1 | 0.0 | 0.2 |

The two changes were not measured apart. **Only the last two rows can reach the ack directly, and they are under a millisecond.** The larger differences in the first table are mostly noise, though lane 0 has less to do.
The gain should be larger between machines, where a position took as long as the votes. That has not been measured.
An earlier position is overtaken by a read more often: 2 to 8% of the commits ask again, where 1 to 8% did.

The quorum's rule is the same, so [its model](leaderless-counter.md#the-model) still applies: it lets a request reach the voters in any order. What is new is that other lanes use a copy of the control log's last entry.
That copy must change in the task that changes the log, before any message can tell of it. The replication module's simulation now checks that after every send.
**Wrong guess: that telling the watcher after each message and tick is enough.** That check failed in dozens of seeds, on incarnations that had risen elsewhere in a task. The log itself now reports those.

The planted `counter-without-write-back` now falls at seed 29, where it fell at 2 to 4, probably since most simulated askers are voters, which seldom need a second round. `PositionsTest` pins that rule.

| Not built | Why |
| --- | --- |
| Spare ticks for an overtaken commit | The read that overtook it has a later tick than any spare one of the same request. A later request's spare would do, but asking again costs 0.2 ms in the mean. |
| A position just above the read, with no request | It needs room between ticks for every home, and a commit could then come before a message that had caused it. Rewinds date replies by positions. |
| Offers on votes or on Raft's acks | Those come from a shard's replicas, which are the counter's voters only in a small cluster. There the position is already hidden. |
| More requests in flight at a proxy | Three nodes use no proxy, and six hardly. It needs a large cluster to judge. |

## What lost

**Urgent entries** ([the patch](experiments/commit/urgent-entries.patch), which passed 200 seeds). Measured against the hops of the same slots, a write was 8 to 35% shorter. But the CPU was higher in all six runs, by 1 to 12%, and near the limit the longer hops took the gain back.
The ack was clearly shorter only on the quiet run at 4,000. In `PurchaseCountsTest` the stored bytes also rose to 8,900, past their bound of 7,500, for a reason that we did not find.

**Straight to the lane, and writing at once.** Each shortens its own hops by up to a third, and adds writes. On six real machines, nodes with one lane have no mailboxes at all, and were no faster than nodes with three.

**Wrong guess: that cuts which are each within the noise would add up.** They do not, since each is paid for in lane time, and near the limit a lane's wait grows faster than its use. A cut must remove work along with the hop, as the positions do.

## What stands in the way

On the quiet run at 4,000 a second, the two writes are 7.9 of the mean's 11.9 ms, and the four trips between gateway, home and shard 3.8. **One write now takes 30 to 40% off the median, and about as much off a usual slot's p99,** in five runs of six.
That is more than [it first showed](one-write.md), at the same CPU. It is the only step left on this path that removes hops without adding work.

The unsafe build acknowledges once the attempt is logged and all votes are in. By reading the code, a safe one needs three things. Only the second has [a model](one-write.md#can-the-home-still-abort-beside-a-dead-shard).

1. **A successor must be able to tell whether the early position stood.** If it did, a client may have seen it, and if it did not, it must not be used. Today only the shard leader's memory knows. So the hold must log the timestamp cache's entry,
   and a read that comes between a prepare's proposal and its apply must wait for that hold. The attempt must log its position, so its write begins only after that round trip. The unsafe build already waits for it.
2. **A successor cannot abort beside a dead shard,** unless followers witness the votes. Without witnesses, the attempts in flight keep their holds on sound shards until the dead one returns, as those of a dead home do today.
3. **All that ends or shows a workflow must first wait for such an attempt:** a cancel, a pause, a status, a list, a backup's cut and a standby's gate. Chains and retries can keep their two writes.

## The hot counter

`bench hot-counter` ran beside each of those runs, on 12 cores, with [this patch](experiments/commit/warm-counter.patch). The target of 2 s is still missed, and neither change was taken.

| Seconds for 5,000 increments | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Teams of 128, as they are | 11.2 | 13.0 | 13.9 | 7.0 | 6.9 | 6.3 |
| Teams of up to 1,024 | 12.1 | 6.9 | 8.7 | 6.8 | 6.6 | 7.0 |
| The same, and three crowds of 300 in the JIT warm-up | 5.7 | 6.0 | 5.8 | 5.2 | 4.9 | 5.3 |

Larger teams stand for both steps that [chained commits](chained-commits.md) had left: they remove seven of eight waits between teams. **On a quiet host that gains nothing, so those waits are not the time.**
With the warm-up, all posts had arrived after 0.6 s, the last first attempt was made after 2.6 to 3.1 s, and nine tenths of the commits came after 2.1 s. So half of the time is the crowd's doomed first attempts and their reviews, and the other half 0.5 ms for each commit, on one lane at a time.
Reaching 2 s needs both to be 2.5 times cheaper. The warm-up's fifth would be paid for by every node at every start.
