# A continuous archive, a standby, and deeds that wait

**The archive is a backup that goes on. A cut is the backup's own protocol, with a place in the log where the backup has an image. Cuts are
created only if absent, under consecutive numbers, so the fence is just the next number. A deed waits at its sender until a cut has its grant.**

[A later decision](backup-or-standby.md) split the archive into a backup and a standby, made answers wait too, and removed waived services.

## The problem

A lost region cost everything since the last full backup. And after any restore nobody knew which deeds had been made, so every workflow paused.

## The cut

`Cuts` was taken out of the backup, which now uses it too. [Why a cut is exact](backup.md#why-the-cut-is-exact) has not changed. Shard 0's leader opens one on every
shard, takes a position, and seals it. Each shard answers with its log since the last cut, and with the filtered tail. So only `LogTail` looks inside
commands, on the leader that has their results. A restore replays bytes: whole spans up to a cut's index, and then that cut's tail. A standby is a restore that has not applied a tail yet.

Only the chosen designs were built. The others lost on paper.

| Question | Option | Why it lost |
| --- | --- | --- |
| What is shipped | The leader's diffs | No replay, and fewer bytes. But saves do not fall on cuts, a tail is needed all the same, and a new leader has no old diffs. |
| | Commands copied into the state | No hook in replication. But every command would reach RocksDB, three times. |
| | **The Raft log** | Three methods in the log's port. Followers learn what to keep from one key of their state. |
| A failover | A new image | Minutes without a cut, for a large shard. |
| | **Reading on from the last cut** | An image is still the way out of a real gap. |
| The fence | A lease | Needs clocks, and makes the promotion wait it out. |
| | A flag beside the cuts | The old cluster can read "no flag", and then write a cut that the new one never sees. |
| | **The next cut's number** | One conditional write decides who was first. |
| Who follows | The standby's own leaders | No process beside the nodes, and no single pipe. But a second way to load a shard. |
| | **The command** | A shard stores a bookmark with each piece, and takes a piece only if it follows that bookmark. So the command has no state. |
| Where a deed waits | In the home's queue, until a cut has its *intent* | One more log entry for each workflow. And a promoted cluster could not tell which queued once calls had left, so all would be lost. |
| | By holding back the append's response | The smallest hook. But questions in the same append would wait too. |
| | **At its sender, until a cut has its *grant*** | To the promoted cluster that is a lost sender, which it handles already. |
| Compression | Deflate, from the JDK | By its usual speed, most of the tenth of CPU that the archive may cost. LZ4 was in the node already. |

## Rules that did not follow at once

- **A sender learns of the archive from its grant**, and the home from its own log. Either may have an old view. The mark is logged before the first cut's index is taken, so
  every grant is either in that cut or told to wait.
- **A waiver holds only once a written cut names it**, and ends before a cut omits it. Otherwise a promotion would not pause for a deed that had left. So nobody can
  waive while the store is away. The same goes for stopping.
- **The home answers a sender with the calls that are still its own,** after a read index check. A call may time out while it waits.
- **Objects are named by the cut that was being made**, and not by log index. The first design used indexes. But a wrongly trusted disk can take a log backwards, and the retention would
  then have deleted the newest objects. A checksum of the last entry notices such a log.
- **The fence names its heir.** We saw late that a second promotion, to other nodes, would have repeated every deed of the first.
- **A rate needs a second permit.** Deeds that got their permits one by one would otherwise all leave at the cut, or all at the end of an outage.
- **A standby grows even with a node down.** It used to refuse, which failed a promotion after its fence. Two seeds of `ArchiveTest` met that only after an unrelated change had shifted them.
- **An ending that the fence keeps refusing makes an attempt.** Each cut's fence sends back an ending that has no attempt and a lower position. In one seed a check took 110 ms,
  longer than a cut, so its workflow never ended. A fence for each backup had hidden that. [The first fix](bugs/cuts-starve-an-ending.md) let a cut wait 2 s, and was not enough.
- **What the retention deletes under a standby is no damage.** `--follow` used to exit there. It now gives up that goal, and goes on to a later one.
- **A late duplicate of an opening must not be sealed,** so the shard draws the ticket, as it draws a backup's image id.

## A promotion must prove that it knows every deed

Two histories still repeated a deed. Both are closed by one rule: what a promoted cluster cannot prove, it treats as a plain restore does.

**A stop by force that the store never heard of.** The store holds the same bytes as after a loss, so nothing in it can tell them apart.

| Option | Why it lost |
| --- | --- |
| No `--force`, or only if a cut allows it beforehand | Needs no clock. But a bucket that is gone would hold up all deeds for good. |
| Every promotion pauses, unless the operator vouches for it | Every runbook would have the flag, and so the bug. |
| A force that waits, and then takes effect by itself | It could take effect in a region that has since been cut off and replaced. |
| **A cut is a lease** | A promotion within 10 minutes of the last cut is proven. A force is refused until cuts have stopped for 15. |

The fence stores its time, so a repeated `promote` decides alike. The price: deeds wait 15 minutes for a store that is gone, clocks must agree within 5 minutes
(which matters only after a force), and a late promotion pauses unless the operator vouches. The operator's word is now only ever about the past. `--force` used to be a word about the future.

**A waived service's after-commit call.** A restored workflow was let through a commit that promises a deed, since that deed "keeps its key". It does only if its request is the same, and `now()` or
another match changes that. So the hole was in every restore, and not only in promotions. Such a commit now pauses too, which also removed `Start.new_keys`.

## The store

SeaweedFS 4.18 honours `If-None-Match` and `If-Match`: `ObjectStoresIT` races writers for 24 names, and one wins each. Its losers poll a lock every 2 s, so eight
rivals can outlast a timeout of 10 s. A new server takes one write and then none for 15 s. We first blamed that on its ring of locks, and then on its gRPC ports, and both guesses were wrong: its
master waits for volume servers. The SDK's retries are off, since a hidden retry of a conditional write loses to its own first try.

## What checks it

[`model.py`](experiments/archive/model.py) tries every interleaving of a deed, two rival cutters and a promotion. It was written after the code, and has neither tails nor waivers.

| Mistake | States | With a deed that the promoted cluster does not know |
| --- | --- | --- |
| None | 74,572 | 0 |
| The fence is a flag | 79,036 | 355 |
| A deed waits for the cut that is open already | 75,220 | 644 |
| A cutter takes the next free number | 128,896 | 834 |
| A cutter takes a rival's cut for its own | 93,220 | 278 |

- The simulation's negative seeds have an archive, whose store is slow, away, or writes late after it has failed. A standby follows one copy of it, and is promoted from a later one.
  Seeds -168 to -1 passed. The first runs failed only because the final check wants logs that stand still, so the archive is now stopped before it.
- `ArchiveTest` uses deeds whose keys differ in every run. With three mistakes planted at once (an earlier ticket, no second permit, no log kept), 18 of its 22 cases failed.
- `RegionLossIT` loses a cluster of real processes, promotes its standby, and then loses that. Its first version passed 8 losses in a row, but lost no ack in most of them:
  its clients had fallen into step with the cuts. They now pause at random.

## The window, the time to serve, and the cost

The first runs were on three cores of a crowded machine, with little data. Nothing was measured with a store that is far away.

`RegionLossIT` with `-Dlosses=6`, and 100 clients. The first archive is encrypted in SeaweedFS, and the others are folders.

| Loss | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| From the first ack that was lost to the loss, in ms | 35 | 335 | 180 | none lost | 432 | 149 |
| From typing `promote` to the first read, in s | 6.4 | 3.8 | 2.5 | 2.9 | 2.4 | 2.1 |

[`cost.py 400 s3`](experiments/archive/cost.py) switches the archive on and off on one warm cluster of 3 nodes, at 400 purchases a second. It gives µs of the nodes' CPU for a purchase, in turns of 12 s:

| | Turn 1 | Turn 2 | Turn 3 |
| --- | --- | --- | --- |
| With | 3,890 | 4,267 | 4,360 |
| Of which the store's threads: LZ4, signing and HTTP | 198 | 179 | 162 |
| Without | 4,383 | 4,288 | 4,717 |

So the store's threads take 4 to 5%, and the total does not rise. Our guess is that deeds which leave together share their writes, and so pay for the rest. The cores
were nearly full, so a purchase cost over twice what it does on a quiet machine. This does not show that the cost is under a tenth there.

### At the peak

[`peak.py`](experiments/archive/peak.py) at 42f6c63f, twice, on a quiet machine of 32 vCPUs. The nodes had 15, and were offered 5,000 purchases a second with 50,000 live.

| | Without | With an archive and a standby |
| --- | --- | --- |
| Commits a second | 4,996; 4,982 | **4,426; 3,197** |
| CPU for each commit, in ms | 2.83; 2.86 | 3.20; 4.34, of which the store's threads 0.05; 0.08 |
| From start to deed, p50 and p99 in ms | 69, 1,566; 62, 940 | 2,102, 5,606; 1,484, 5,746 |
| From answer to ack | 57, 197; 55, 152 | 136, 657; 126, 651 |
| Acks lost, in s | | 0.73; 1.02 |
| From `promote` to a commit, in s | | 6.7; 8.1 |

The window and the promotion meet their targets of 5 and 30 s even in overload. We had expected 2.2 ms a purchase, as with approvals after one second, and so gave the nodes too few cores:
they were 95% busy without the archive. So the CPU figures include the work of an overload, and of sharing cores' threads with the standby.

### A cut's deeds, all at once

Long before that overload, at 2,200 a second, the p99 was 60 to 72 ms. Half a second of calls left in one turn of each lane, and their answers came back together.
One warm node on two cores, one shard, a folder, 550 purchases a second, in alternating turns of 6 s:

| | Answer to ack, p99 in ms | Start to deed, p50 | p99 | CPU a purchase, in ms |
| --- | --- | --- | --- | --- |
| No archive | 19, 54, 34 | 2 | 15 to 42 | 1.79, 1.56, 1.49 |
| All at once | 75, 71, 40 | 321 | 535 to 580 | 1.66, 1.72, 1.54 |
| **2 ms apart, and all before the next cut** | 39, 42, 27 | 528 | 571 to 591 | 1.56, 1.61, 1.73 |

The turns are noisy, but each pair went the same way. The ack is what Tidewell waits for, so the later median deed is the better price. A quiet shard hardly pays it.
Only the home's answer is delayed, which a network may do too, so no rule changes. Five times as many cuts would do as well, for five times the requests to the store. That was not run.

At the peak, with `STANDBY=no peak.py` and so 21 vCPUs, once each. The second run had a noisy host. In brackets is the same run's cluster without an archive.

| | CPU a purchase, in ms | Answer to ack, p99 | Start to deed, p50 and p99 | Refused in 20 s |
| --- | --- | --- | --- | --- |
| All at once | 3.58 (3.38): 6% more | 489 (84) | 1,240, 5,458 (43, 349) | 3,296 (0) |
| **One after the other** | 3.61 (3.32): 9% more | 259 (103) | 1,230, 4,606 (56, 686) | 1,437 (0) |

So the CPU is just within its tenth. But at the peak the archive still slows acks, and some starts wait for seconds or are refused, with 3 vCPUs idle. That cause is not known.

### Large data

[`large.py`](experiments/large-shards/large.py) with its step `promote`, once each: a standby of one node committed 2.2 s after `promote` with 30,000 parked workflows, and 1.8 s after it with 2 million in 5.2 GB.
That holds for a standby that has caught up. Loading the image took 70 s, and its folder had 15 GB just afterwards, probably mostly obsolete files. A first image holds deeds up for as long as it takes, here 24 s.

### A long outage of the store

`ArchiveUpkeepTest` pushes the logs past their bound in virtual time, and then promotes from the image that bridges the gap.
[`outage.py 140`](experiments/archive/outage.py) froze SeaweedFS under three real nodes with heaps of 768 MiB, while 100 purchases a second piled up and large requests filled the log:

| Seconds | 20 | 60 | 100 | 120 | 140 |
| --- | --- | --- | --- | --- | --- |
| MiB of requests | 313 | 1,394 | 2,442 | 2,955 | 3,491 |
| MiB of log files, which are compressed | 15 | 41 | 67 | 80 | 81 |
| MiB of the largest process | 675 | 904 | 986 | 1,019 | 1,024 |

Both level off only in the last sample, so this is weak evidence. No cut came in the 85 s after the thaw. A second run kept the logs: SeaweedFS itself had crashed as it woke. So the script now restarts it.
That run shared its three cores with a simulation. Its large requests slowed to a tenth after a minute, and at its end no node reported leading the shard. The cause of neither was sought.
After a freeze of 20 s, cuts went on 21 s after that restart, the backlog drained, and the archive verified. A gap has not been bridged on real nodes.

### Upgrades

No release has an archive yet, so `ArchiveUpkeepTest` plays both kinds in virtual time. One node at a time needs no new image. After a stop of all, each shard writes one, and the standby loads it.

## What is left

- An image begins again if its shard's leader changes.
- A retry of a keyed deed waits for a cut of its own, though the archive has its intent. A deed that waits also holds a place under its service's limit, takes two permits of its rate, and
  counts as the service's failure if it times out.
- Images, spans and tails are bounded for each shard, but are not in the memory ledger.
- A restore goes through one process, and fetches each cut since the image. A standby has no metric of its lag.
