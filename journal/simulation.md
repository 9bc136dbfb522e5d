# The simulation

`./fermata simulate` runs whole clusters on one thread each, in virtual time: the real lanes, replicas
with MicroRaft, workers and programs, over the test kit's loop and network and a disk in memory. The
gateway, the transport and RocksDB are not in it; they are the black-box test's.

```
./fermata simulate --seeds 2000          # on all cores
./fermata simulate --seed 660 --trace    # every fault, request, command and event of one seed
./fermata simulate --idle 300 64         # what an idle cluster of that size sends
verification/planted/run                      # see planted-bugs.md
```

## What a seed decides

- **The cluster:** 1, 3 or 5 replicas, 1 to 4 shards, spare and worker-only nodes, 1 to 3 lanes (drawn
  anew at each start), where workflows run, logs so small that they are trimmed and copied all the
  time, journals purged after a second, and whether workflows are restored from a checkpoint at every wait.
- **The timings:** in half of the seeds, [over 100 timeouts and periods of the protocols](timings-and-invariants.md).
- **The load:** about 100 workflows on 2 to 5 keys. Purchases always; of fourteen other kinds about
  half. Clients retry at any node, cancel at awkward times, and read straight after acks.
- **The storm:** 3 to 10 s of overlapping faults, from 2 to 16 of the 28 kinds. Four in ten lie in wait
  for a step of a protocol, such as a decision being applied, and hit that node within 3 ms.

Then everything heals. All that was asked must finish, ten new workflows must commit, every start is
sent again, everything is read, and no hold, attempt, open request or move may be left.

## Choices

**The shared checker, and checks from inside as well.** The history alone shows a forgotten commit only
if some client trips over it. So a ledger holds every replica to the commands *and results* of the
first replica that applied them, and the stores are compared at the end. The first bug was found that
way: replicas that disagreed about a receipt.

**Some kinds of fault in each storm, not all** (swarm testing). With all at once, a blackout every
few seconds would hide whatever needs a calm cluster and one stale leader.

**Each process has its own origin of monotonic time.** The test kit's loops all began at 0. The bug
with the pongs exists only if they differ.

**Programs are rewritten once for all runs.** Nodes still upload and fetch the JARs, but `Settings`
takes the loader as a function, so a restart costs no class loading.

**The operator is simulated too.** By design a replica whose machine has restarted waits for *every*
other. If one is gone for good and the rest are too few to replace it, that is for ever. Only then, and
30 s after the storm, does the simulated operator vouch, and only for disks that were never damaged.
It took that in 30 of the first 407 seeds, so this is a line that the runbook really needs.

## What it found

The bugs are in [bugs.md](bugs.md). Each batch ran on the fixes of the one before.

| Seeds | Failed | Why |
| --- | --- | --- |
| 407 | 41 | The unsaved answer, the size of the control group, and two mistakes of the simulation's own |
| 1,200 | 2 | The pongs |
| 4,000 | 4 | A voter dropped too soon |
| 6,000, before that fix | 1 | Not examined: its report was overwritten |
| 8,000 | 1 | The late report of a broken connection |
| 12,000 | 1 | A voter dropped too soon, by the path that the first fix had left |
| 8,000 (1 to 8,000, at 548b019) | 0 | |
| 8,000 (8,001 to 16,000, at a4e4e2a) | 0 | |
| 60,000 (from 100,001, at d6cf481) | 1 | A refused append whose repeat was accepted |
| 30,000 (from 200,001, at 8a77a8c) | 1 | It never ended: a worker loaded from a deposed leader without a pause |
| 80,000 (from 220,001, at 8a77a8c with that mended) | 0 | |
| 20,000 (from 500,001, at 6e50f9f, after the work for speed) | 1 | A node that knew only dead peers, and a leader behind a hole |
| 45,000 (from 600,001, at 6220afe) | 0 | |
| 100,000 (50,000 each from 700,001 and 800,001, at a4bbabd) | **2** | A new node never joined; see below |
| 100,000 (from 2,000,001, at 9f16197) | 1 | Seed 2096122: a reclaim that had waited 12 s took calls from a worker that had just sent them again |
| 95,000 (from 2,100,001, at 35821a4) | 1 | Seed 2153688: a worker with an old view knew no address for a service |

Later batches, up to those on the final code, are in [bugs.md](bugs.md#found-by-seeds-from-8000000-on).

Seeds 200,001 to 300,000 have all passed, with 6.8 million commits: the first 20,000 before the last mend, and the
rest after it.

**Seeds 716247 and 748435** failed on `NOTHING_LEFT`; the other 99,998 had 6.8 million commits. In both, a new node's link to
one seed address is broken for good before it has joined, any other seed is then retired, and the node is left asking nobody.
Members did call on it, as one of their own seeds.

| | |
| --- | --- |
| Join whoever calls | Not tried. A cluster calls on its lost nodes' addresses, which another may have been given. |
| Join a caller whose view lists one of the node's seeds | Not tried. The last node of a dead cluster has such a view for ever. |
| **The node names its seeds, and a member that is in touch hands over its view if one of them is up in it** | Chosen. That seed would have sent the same view. |

Both seeds pass unchanged, and `FoundingTest` has the story and both captures. A blank node whose seeds have *all* left the
cluster still needs a live one from its operator.

None of the failures was in two-phase commit or the space, which had been modelled first. Most were where
failure detection meets ownership or membership, which had not.

At first a seed cost about 0.15 s of CPU (8,000 in 1,189 s, warm-up included) and covered 16 virtual seconds
with 67 commits. The profile is flat: no method of ours has more than 4% of it.

## What a seed costs

By `a8f493be` a seed seemed to cost 2 s, and the aim was 0.3 s. **That was missed.** In a warm JVM a seed costs 0.9 s, covers about 40 virtual seconds and allocates 450 MB.
The rest was the JIT compiler, which took 35% of the first minute and still 24% at the end of the second.

| Seeds -10 to 100 in a new JVM, once each | CPU seconds | A late seed |
| --- | --- | --- |
| G1, four threads, under the profiler | 317 | |
| The parallel collector and huge pages, two threads | 295 | 0.74 s |
| The same with C1 alone and compact headers, five threads | 254 | 2.1 s (mean of all) |
| **The second, with less inlining and fewer loop passes** | 198 | 0.75 s |

The last is `suite/virtual-time.flags`, for `simulate` and for the tests in virtual time. All 111 digests stay the same. Over tens of thousands of seeds, full inlining may
still win; that was not measured.

I expected one culprit, and there is none. Hardly any class is loaded after the first seeds, and the collector takes 2%. The disk in memory takes 8%, the scheduler 4% and the
final comparison of replicas 2%. The rest is the product, where only checkpoints (7%) stand out. So the harness was left as it is.

Seed 1000160, one of about 550 from 1,000,000, found a shard that stopped for ever with all its nodes up (bug 680).

## Backups, purges and views

An outside review named what no seed had ever done. Each of these has planted bugs of its own.

- **A backup** is taken during the storm in about a sixth of the seeds. At the end the cluster is switched off, another is restored,
  sometimes in a storm too, and every client submits everything again. The new history and the old one below the position must have one
  serial order (`EXACT_BACKUP`). This found that a deposed leader told a restore that its piece was out of turn, and that the images of
  failed tries could keep every later try out.
- **Outcomes are purged** in another sixth, and their ids are used again. A short retention alone does not work, since a client's late
  retry then rightly runs again, and a safe one outlasts every fault. So the retention is a second, and `PurgeLimit` cuts each purge short
  at the first outcome that a client still needs. It took three tries to say when a client is done: a retry can wait in a frozen node, and a
  repeated append is accepted long after its workflow has ended. A parent's home counts as its child's client. So a child *can* run twice, if
  that home is down for longer than the retention.
- **A call's view.** The program `declare` puts all that it has observed into a request, and `TRUE_VIEW` demands a position at which that
  was true. The view may be stale, since a check on one shard does not confirm the lead. It may not include a commit that began later.
- **Latent damage** has [a page of its own](damage.md).

## An idle cluster

Packets a second, sent and received, at the busiest node of each kind.

| | 30 nodes, 6 shards | 300 nodes, 64 shards |
| --- | --- | --- |
| From the founding until every lead is in place | 0.45 s | 0.50 s |
| Packets and bytes that this took | 1,578; 176 KB | 18,886; 12.5 MB |
| Elections | 7 | 65 |
| At rest, a node without a replica (it talks to one peer) | 17 | 17 |
| At rest, a node with a shard's replica | 57 | 57 |
| At rest, the control group's leader | 581 | 5,252 |

One election for each group, and an idle node's cost does not grow. The control leader's does, by 17
packets a second for each node. The founding's bytes grow with the square of the size, since every
node is sent a view that lists every node.

## Wrong guesses

- *Replicas that have applied the same commands store the same bytes.* Nearly: each cuts its recent
  deltas into segments when it saves, and keeps its own hint of a channel's oldest tuple. The comparison
  leaves out the segments, which paged reads cover, and a hint that skips no tuple.
- *Partitions and pauses will make stale leaders.* A shard that answered reads without confirming its
  lead passed 600 seeds. A leader that is cut off steps down before its successor has done anything,
  and one that wakes from a pause finds the news in its mail. It takes both at once, which is now a
  fault of its own, `ZOMBIE`; seed 30 then caught it.
- *A seed that found a bug is a test of it.* Only until the next change to the code or the load.
  So [direct tests pin the bugs](timings-and-invariants.md#the-regression-seeds), and the seeds are not kept.

## What it does not cover

- Code takes no time, so overload is only reported by a loop, never caused. Monotonic clocks don't drift.
- No fault strikes during the founding itself, outcomes are never purged, and there are no zones.
- A group that has dropped a silent voter is one short until the newcomer is promoted, a few round
  trips later. Losing another for good in that window (and, of five, one more disk) stops it until a blank node is started under
  that id (`ReplacementTest`). Raft's changes of one member at a time leave no way round it.
