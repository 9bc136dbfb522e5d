# An archive is a backup or a standby

**A backup never delays its cluster, and is never promoted. Under a standby, every answer and every call waits for a cut that begins after it is ready. Such cuts are made on demand, and one gate in each lane holds all answers.**

## The problem

The [first archive](archive.md) was half of each. Deeds waited for it, and [its lease](archive-lease.md) stopped the cluster after 30 s without the store. Yet acks did not wait, so a promotion [lost the last second of them](bugs/1047-acks-after-the-last-cut.md).
So a user who wanted only a backup paid with availability, and a user who wanted a standby still lost data. `--waive`, `--accept-loss`, the notes of a stall and the stop of writes after ten minutes each patched one corner of that.

## Where an answer waits

Only the chosen design was built in full.

| Option | Why it lost |
| --- | --- |
| In each route, at the workflow's home ([the first attempt](experiments/archive/acks-wait-for-a-cut.patch)) | It held endings only. A read then showed a commit that the promotion lost, and each new route would be a new hole. |
| At each shard's leader, for each response | A transaction asks its home twice, and a read asks shard after shard, so each would wait for several cuts. Workers' reads look like clients' reads there. |
| In the core's services for clients | About eight places. Triggers use the same services for steps that nobody sees, and the size of what is held is not known there. |
| **Where the HTTP response is written** | One place, for every route whose scope is a namespace, and for replies. The held bytes are known, and are charged to `open_requests`. |

The gate does not know what an answer shows. It asks shard 0 for a cut that begins after this moment, which we call a flush. Calls wait on the same flushes, so the message that told each shard of each written cut is gone.
The price is that even a read of old data waits for a new cut. Skipping that would need each answer to carry the highest position that it shows, and statuses and progress have none.

The simulation has no HTTP, so its clients pass the same gate in `Clients.ask`. `StandbyGateIT` checks the real wiring.

## Rules that did not follow at once

- **A node's view may be old.** So a shard that holds its output sets a flag in each response, and a lane that has seen one holds its answers until shard 0 says that the standby has ended. Without a standby that costs a test of one field on each side, and three in the gate.
- **A new standby acts as a backup until it has one cut.** Otherwise `archive --standby` would stop a cluster for as long as its first images take, which was 24 s for 5 GB.
- **A change of mode waits for a cut under the new settings, in both directions.** Our first rule derived the hold from the previous cut. But a deposed cutter's write can land late, and would then have marked the archive as promotable after the shards had ceased to hold.
- **A cut counts as a standby's only if shard 0 held its output before the cut began.** Until then shard 0 answers flushes at once, also for what other shards have shown since they were opened.
- **A stalled standby must refuse starts.** We had deleted the stop of writes after ten minutes as needless. In one seed of 100, clients who got no ack then repeated 300 starts without end. Each repeat was logged, a shard's log fell 6 s behind, and every cut was given up after 5 s, so no ack ever came.
  A shard now answers starts with 429 once it has heard of no new cut for a request's timeout. Answers and cancels are still taken.
- **A promotion that cannot prove itself is refused.** It used to go on, pause all workflows and print a warning. That is what `restore` does, so `promote` now has one meaning.
- **An archive of an earlier release acts as a standby** until an operator chooses. As a backup it would silently take away a promotion that somebody relies on. Refusing to start would turn an upgrade into an outage.
- **The old rule for deeds stays readable.** A `Reclaim` in an old log carries it, with its waived services, and must replay to the same state.
- **A split does not wait for a backup.** It used to write the new shard's image first. The backup now has a gap while that shard writes its own.

## Two holes that a second reader found

**Refusals that show state.** The gate let every 400 and 403 pass, as "a refusal of the request itself". But a 400 can say that a mailbox is exhausted or that no deployed program has a type, and a 403 can show a revocation that the archive lacks.
The simulation missed it, since its clients hold every refusal but overload. Now those two statuses wait like any other answer, unless the gateway has rejected the request for its form or its credentials. `StandbyGateIT` has one of each.

**Stamps were not in the manifest.** A grant timed out, a later revocation was acknowledged, and after a promotion the grant's retry undid it. Deploys were exposed in the same way.
One floor at the backup's position would have been smaller, but it refuses every request without a stamp, even the first to change a thing. So the manifest carries the view's stamps and floors, at most 256 stamps for each namespace.
The cost to each cut was not measured. A backup or a cut of an earlier release has no stamps, and restores as before. `GrantRacesTest` has the history, for a promotion and for a restore.

## What stays

**The lease.** Answers no longer need it, since a cluster whose chain has ended can make no cut. Its checks of acks and reads in `WriteGate` are gone. But a call that the archive already has can wait for its service's rate for any time, and only the lease stops that once `promote` has returned.
The age of a flush could take the lease's place. The wait would then count from the end of the chain, and so add to the time in which a live cluster hands over its responses. That was not built.

**The ten minutes for which a promotion trusts the last cut.** An operator needs a way out when the store is gone for good, and the store cannot show that this happened. An archive that was never a standby can be forced at once.

## What a standby adds to an ack

All of this ran on three cores of a machine whose other 29 were busy with builds and tests, at a load of 20 to 30. The clients, three nodes and the store shared those cores. So the figures compare options, and are not the manual's.

With cuts only every 500 ms, an ack would wait 250 ms and one cut on average. That was not run. Cuts on demand were the first version. We had guessed that the store's write would then dominate. It took 3 ms of 45: most of a busy cut was its seal, which waits for open commits,
whose settles sat in a batch window of up to 100 ms because "nobody waits for them".

[`options.py`](experiments/archive/options.py) switched each change on and off on one warm cluster, with 8 shards, a folder and `--retain 1d`. One client is "quiet". "Busy" is 24 clients that pause for 100 ms on average. All are in ms, for three turns.

| | Quiet, p50 | Busy, p50 | Busy, p99 | A cut's opening | Its seal |
| --- | --- | --- | --- | --- | --- |
| No archive (one turn) | 7.1 | 8.9 | 29 | | |
| Cuts on demand | 16.9, 15.4, 14.6 | 92, 67, 87 | 226, 232, 266 | 3.5, 2.9, 4.2 | 36, 29, 40 |
| Only: a seal closes the batch window, and polls every 2 ms | 15.7, 14.5, 15.4 | 34, 28, 26 | 70, 59, 58 | 3.9, 3.0, 2.9 | 5.5, 5.7, 4.8 |
| Only: an opening logs its mark just once in `--every` | 15.6, 13.2, 12.9 | 75, 76, 67 | 232, 240, 231 | 1.3, 1.2, 0.9 | 30, 34, 26 |
| **Both** | 15.1, 14.3, 15.0 | 30, 26, 25 | 89, 46, 57 | 1.4, 1.1, 0.8 | 6.7, 5.3, 6.5 |

The rest of a cut is the check of the lead (0.5), two refreshes of the view (0.9 each), the position (0.5) and the store's write with the check of its owner (3).

`./fermata bench archive --duration 3` ran once before those two changes. Its last turns had a median of 23 ms quiet and 115 ms busy with a folder, and 29 and 101 with SeaweedFS, against 5 to 14 with no archive or a backup.

What is left between this and the store's own latency:

- A busy cluster's answer waits for the cut under way, and then for its own: one and a half cuts on average. Overlapping cuts would save that half, but the chain allows only one writer of the next number.
- A shard with over 16 KiB of new log writes an object of its own before the cut names it, which is a second round trip to the store.
- Each write is followed by a read of the owner, since an emptied bucket takes writes too.

## Many small cuts

A hundred cuts a second needed three more changes.

- **A following cluster loaded one piece for each cut and shard,** each a write to its log. One stage now takes up to 64 cuts. It takes in only cuts whose log is inline, so that a damaged object still stops it exactly there.
- **The scrubber read a piece of an image with each cut.** It now takes one step in each `--every`, with as many more cuts as were added.
- **A folder has one file for each cut.** At 10 ms a week has 60 million, and by our arithmetic ext4 indexes about 30 million such names. That was not tried. Cuts on demand now keep a distance that bounds the retention to 20 million, which is 30 ms for a week. Folders of cuts would remove that bound, but need a second layout to read.

## What checks it

The simulation's negative seeds draw a mode, and a quarter of them switch it under faults. Whenever the archive allows a promotion, `PromotionCheck` demands every outcome, read and page of the feed that a client had before the loss. The story `Succession` now demands every 202 too, also when the old cluster is cut off from its store.
The planted bugs are `standby-holds-no-answer`, `answer-before-its-cut`, `deed-before-its-cut` and `backup-is-promoted`.
The simulation no longer catches `lease-never-runs-out`, since the gate stops such a cluster too. `FenceTest` does.
