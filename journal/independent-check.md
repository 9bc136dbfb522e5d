# An independent check

The project's own checker was written by people who knew the code, and may share its blind spots. So someone who had not
written or read any of it listed the promises from the documents, and built [`verification/audit/`](../verification/audit) to test them through
`./fermata` and HTTP alone. `verification/audit/run` repeats the check in two rounds of at most four minutes.
[The latest check](#the-final-code-9f71a4b2) is at the end.

## What is promised, and how it is judged

| Promise | The record must show |
| --- | --- |
| 1. Acknowledged means saved | After all faults, each node's read of everything equals the replay of the acks. No accepted id is 404 later, and no outcome changes. |
| 2. All or nothing | Each read, over all its queries and pages, equals the replay of the commits below its position. |
| 2. No call on a guess | Between a purchase's start and its first call, each of its lines was in stock at some position. |
| 3. One order, in real time | Each commit's takes are met in the replay. Positions are distinct and of one width. Nothing is placed before an ack or read that ended before it began; a purchase "begins" with the last answer that it used. A node that is cut off answers no read. |
| 4. Resumed, not repeated | A once call arrives at most once. A keyed repeat has the same key, token and bytes, follows a loss, and does not follow a confirmed reply. A result uses only refs that stood, drops no quote without cause, and has the digest that was reported, with no report left out. |
| 5. No majority, no ack | Nothing that began while a shard had no majority, and touches it, is acknowledged in that time. A replica with an empty or old disk does not count. |
| What was accepted ends | Every id has an outcome, no shard is left with holds or `committing`, and no node has stopped by itself. |
| No abort without a business reason | `sold-out`, `no-funds` and `no-match` are true in the replay at their position. The others follow from what the services said. No timer is early. |
| The contract | 47 checks: ids and repeats, waits, cancels, replies, paging, counts up to 2^53, 1 MiB, HTTP/2, each rule of the purchase, `up` and `down`, and about 120 bad or odd requests. |

The load is 30 purchases, 15 transactions and 4 reads a node each second. The eleven faults: a minority killed, frozen, wiped
or rolled back; the sequencer's leader cut off, or only deafened; a majority killed or frozen; all killed; and two traps, in
which a replica with an empty or an old disk meets only replicas that missed the latest commits.

## Runs

All on a shared machine with a load average of 50 to 80 on 32 cores. "3 of 5" is three replicas on five nodes.

| Commit | Seed | Cluster | Faults | Commits | Reads | Calls | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c8f9969 | 20182 | 3 of 5, and 5 of 5 | 4 and 5 | | | | Failed; see "The first run" |
| c8f9969 | 12150 | 3 of 5 | 11 | 4,221 | 2,782 | 24,332 | Kept |
| c8f9969 | 12150 | 5 of 5 | 10 | 3,466 | 2,604 | 20,094 | Kept |
| da30c97 | 30488 | 3 of 5 | 11 | 3,929 | 2,813 | 24,321 | Kept, as were 46 contract checks |
| da30c97 | 30488 | 5 of 5 | 9 | 3,090 | 2,349 | 19,607 | Kept |
| da30c97 | 20182 | 3 of 5, overloaded | 7 | 4,011 | 2,417 | 26,135 | Kept |
| da30c97 | 20182 | 5 of 5, overloaded | 5 | 3,699 | 2,142 | 23,950 | Kept |
| da30c97 | 23002 | 3 of 3 | 11 | 2,965 | 1,474 | 18,249 | **One report was never sent** |
| e691313 | | The contract alone | | | | | 46 of 47: **the report timed out** |

Each run also doctors its own record in 14 ways, and after the first run the judge caught all 14 every time. So it did when one
count in one read was raised by hand.

## Found

1. **A purchase committed without one of its reports.** With `approvalTimeoutMs` 2000 and a majority away for 9 s, the
   auditor got rounds 10, 20, 30, 50 and 60. Tidewell gave reports the approver's timeout, which the contract does not, and it
   ran out before round 40 was sent. A contract check now shows that timeout without any fault.
   Fixed in c8244d8: reports have no timeout ([bugs.md](bugs.md)).
2. **A snapshot's 30 s run from when it is taken, not from when the client has it.** A first page took 8.5 s, and a later one
   got 410 after 28 s more. The judge counts from the first request, so this passes; a stricter reader would not pass it.
   Fixed in 8a77a8c: snapshots are kept for 45 s, since a first page may take 10.
3. **A node that is restarted under load may log stack traces**, "Failed to register an accepted channel", just before it is up.

## The first run

It failed, and the audit was changed in these ways. None of its records was kept, which was a mistake.
[changed-tests.md](changed-tests.md) has a second opinion on each change.

- **It rolled back two of three replicas**, having sized a minority by the sequencer's five. The shards stopped and said "most
  replicas have lost data", which is right. A minority is now sized by the shards.
- **Eleven keyed calls seemed to come again 2 to 4 s after their reply was confirmed.** In the one that was traced, the late
  batch was the whole first volley of a worker, 4 s after two nodes were killed. The likely cause is that the services shared
  a thread with the clients, and left new connections waiting. They now have their own, and the rule is unchanged. In the two
  records measured since, one repeat followed a confirmed reply, by 274 ms.
- **Six pages got 410**, all over 30 s after their first request. The rule had allowed no 410 at all.
- **The five-replica cluster still had four workflows running when time was up**, after more than a minute of 429s and some
  20 s after the rest had ended. Why is not known. The audit now starts nodes with the quick compiler alone, obeys `Retry-After`, and drops
  arrivals beyond 500 unfinished. The two "overloaded" runs undo all three, with the same seed and the same first five faults,
  and allow more time. There every workflow ended, the last hundred within 7 s. Dropping arrivals made the load lighter, and
  was undone in e4edd90; the runs above that are not "overloaded" had it, all but the first.
- In the first contract run, `firstQuotes` below `minQuotes` was expected to be refused. The contract can as well mean that it
  is raised, which is what happens, and is now checked.

## What it cannot see

- Unsynced writes, except on other machines: a killed process loses none. Nor does it try full or damaged disks, clocks, TLS, backups, draining, or
  programs other than Tidewell.
- The moment at which a send is decided. A keyed repeat is allowed up to 2 s after a confirmed reply or a freeze. One that follows a direct
  answer or a 202 is allowed within 3 s of a fault or an election, and that is most of a run.
- `no-funds` is judged against the dearest quote that was offered, since an abort does not say which one won.

## After the last fixes

With no arrivals dropped, and seed 21164:

| Code | The five promises, with 3 and 5 replicas | The 47 checks of the contract |
| --- | --- | --- |
| bea85e2 | Kept | One failed: a group showed no leader just after `up` ([bugs](bugs.md)) |
| The same, with the survey asking again | Kept | All passed |

That failure was a race, so one passing run is weak evidence for its fix. Neither run was on real machines.

## After the rewrite for speed

HTTP, the followers' state, the moment at which a commit takes its position, hunches, detours and pacing had all changed.
Another checker, who also read no code, went through the documents again. They made two new claims: a worker may guess a
match but makes no call on it unchecked, and packets go round a broken link. The old parts keep their load, faults and limits, and the audit gained:

- **A rush**: 60 more purchases a second at two stalls, which sell for up to 12 s and then lack stock or money, sometimes
  because one transaction took the rest. Restocking races the last sales. There are 60 more reads a second, of one key or all,
  on those keys, and 30 transfers among three nearly empty tills. Half the requests and services use HTTP/2.
- **Eleven more faults**: single links, also one way and with a third node frozen, and kills, traps and spoilt disks just after a burst.
- **The rule against calls on a guess**, with a fifteenth forgery.
- **`record.mjs`**, for clusters on other machines, whose faults the judge is told as a list of times.

Unless a row says otherwise, the build was 8ec08a5, whose nodes are those of the frozen 6220afe.

### On real machines

Each node had a virtual machine of 4 cores, and each cluster 12 shards and a machine for its clients. The load was 150 purchases,
75 transactions and about 170 reads a second, for 490 s. Each cluster was run once.

| Cluster | Faults | Commits | Reads | Calls | Verdict |
| --- | --- | --- | --- | --- | --- |
| 3 of 5 | 14 | 80,456 | 78,920 | 282,694 | Kept |
| 5 of 5 | 14 | 86,361 | 82,529 | 295,161 | Kept |
| 3 of 3 | 13 | 84,782 | 80,451 | 293,965 | Kept |

There were six power losses, which drop unsynced writes: of one node, twice; of two nodes of five, or one of three; of a majority; and
of all, twice. Three deleted the marks too, as a reboot would. The second loss of all came while one disk was held to 100
operations a second, and one node returned from it with an old disk. The rest: a node cut off, a one-way partition, a broken link,
a pause, a kill with an old disk, a kill with empty ones, and (of five) a machine replaced by an empty one. No node was seen to stop by
itself, and the only warnings were the right ones, about old disks. The two replaced machines took their logs with them.

### On one machine

"Busy" is 16 cores shared with other work, at a load average of 50 to 107. "Idle" is a virtual machine of 8 cores for each part.

| Parts | Machine | Seed | Faults | Commits | Reads | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| The old three, at 6a49f0b | Busy | 286 | 22 | 10,615 | 5,855 | Kept, and 47 checks |
| Both rushed, before the freeze | Busy | 20076 | 8 of 22 | 15,879 | 8,985 | **Failed: 8 and 1,535 transfers had not ended** |
| 3-rushed alone, the same build, 9 minutes for 5 | Busy | 20076 | 11 | 17,262 | 12,807 | Kept |
| The old three | Busy | 4865 | 15 of 22 | 10,496 | 5,310 | Kept, and 47 checks |
| Both rushed, 9 minutes | Busy | 28619 | 20 of 22 | 33,301 | 25,362 | **Failed: 3,172 and 3,249 transfers had not ended** |
| 3-replicas and 5-replicas | Idle | 4865 | 22 | 4,810 | 2,903 | Kept |
| Both rushed | Idle | 28619 | 22 | 19,545 | 17,168 | Kept |

### Found

1. **On a starved machine, a backlog of transfers among hot tills did not drain.** ([A fix](#after-the-last-fix) followed.) In the last failure, for over three minutes
   after the last fault, they ended at 1 to 12 a second. Reads took 2 to 13 s, and there were 503s and elections without a fault.
   The last reads never came, so promise 1 went untested in that run; and the judge ran out of time, so the kept records were judged afterwards.
   In the two failures 14 and 4 reads, all in the last seconds, differed from the replay. Each was of a till, and off by the
   amount of a transfer whose outcome was still unknown.

   The audit's own client was starved too, and fell far behind its rate. To tell the two apart, the same load met a power cut of 50 s
   on machines of their own, and went on:

   | Nodes | Rush a second | Caught up after | Commits |
   | --- | --- | --- | --- |
   | 3 of 5, with 1 core each | 60 | about 80 s | 16,662 |
   | 3 of 3, with 2 cores | 60 | about 25 s | 18,841 |
   | 5 of 5, with 4 cores | 120 | about 30 s | 31,867 |

   Everything ended, and nothing was wrong. (These three had no cut-off, so the report calls promise 3 untested and fails them.)
   So the shortage of CPU is the likely cause. That does not show that no backlog can feed itself, and the passing runs do not undo the
   failures. Nothing in the rushed parts was eased.
2. **Nodes refused sound packets from each other**, with a warning and a stack trace, 15 to 44 times a node and run: a lane took its own node
   for a detour. It was fixed before the freeze, and no later log has it.

Still unseen: TLS, clocks, full or torn disks, real reboots, and rates high enough for pacing to be sure to set in.

### After the last fix

Reading then showed a way for that backlog to feed itself: behind a hold that is 2 s old, 3,000 waiters asked for their turn 6,000 times
a second ([bugs](bugs.md)). With that mended, at a4bbabd, the developers ran the unchanged audit once more, on the busy machine:

| Parts | Seed | Faults | Verdict |
| --- | --- | --- | --- |
| Both rushed, 9 minutes | 28619, as in the last failure | 22 | Kept: all 42,290 workflows ended |
| The old three, 6 minutes | 5616 | 22 | Kept, and 47 checks |

The load average was about 35 to 40, where it had been 65 to 80, so **this does not show that the fix was the cure**. The runs on real
machines were not repeated after it. Both runs had longer than the default of 4 minutes; the rushed one had as long as its last failure.

Later the loop was [reproduced in virtual time](hot-tuples.md#a-backlog-that-fed-itself). That fix had helped but not cured it, and four more followed.

## The final code

A third checker, who also read no code, repeated the check at 9f16197 with the audit unchanged. The five promises read as before.
New in the documents were the prelude, the closing of a silent HTTP/2 connection after 10 s, `#believe-refusals`, the deploy's
proofreading, and tighter assumptions about old disks. **One record failed, on promise 4.** No run lost a commit or gave a wrong read or result.

### Seven records from real machines

Each node had a virtual machine of 4 cores and its default flags (but `--insecure`), so it played the prelude at every start. Each cluster
had 12 shards and a machine for its clients, which sent 150 purchases, 75 transactions and about 170 reads a second. No run was repeated.

| Plan | Cluster | Seed | Commits | Reads | Calls | Slowest workflow | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A, 570 s | 3 of 5 | 25568 | 100,361 | 92,191 | 337,520 | 52 s | Kept |
| A | 5 of 5 | 25569 | 88,090 | 72,813 | 337,013 | 159 s | Kept |
| A | 3 of 3 | 25570 | 94,743 | 79,663 | 341,416 | 62 s | Kept |
| B, 360 s | 3 of 5 | 1921 | 63,575 | 60,904 | 215,190 | 30 s | Kept |
| B | 5 of 5 | 1922 | 59,993 | 57,546 | 213,501 | 37 s | Kept |
| B | 3 of 3 | 1923 | 61,406 | 56,065 | 212,219 | 37 s | **Promise 4 broken: three late keyed repeats.** The rest kept |
| C, 370 s | 5 of 5 | 25569 | 64,658 | 65,696 | 219,724 | 50 s | Kept |

Every loss below is a power loss, which drops unsynced writes; most deleted the marks too, as a reboot would. A minority is two nodes
with five replicas, and one with three.

- **A.** A minority lost for 10 s, and another node 8 s after its return. A cut-off, a one-way cut and a pause. A majority lost. All lost.
  A minority lost, silently at first, for 135 s, and another node 8 s after its return. The empty-disk trap, the old-disk trap, and all lost again.
- **B.** Broken links, a one-way cut, a majority paused, and the old-disk trap with the marks kept. A minority lost, and another node
  22 s later, when rebuilding is due. One node deaf to clients and services for 15 s. An empty disk, lost again 7 s after its start.
  All lost while one disk was held to 100 operations a second, and again 10 s after they were started.
- **C.** The empty-disk trap alone, to look into the second finding.

In every record all workflows ended, and the judge caught its 15 forgeries. No node stopped by itself, and the only warnings were the
right ones, about old disks.

### The parts of `verification/audit/run`

One after another, on an idle virtual machine of 8 cores. The four with faults **first broke off** at their first cut, since the machine
had no `nft`, and gave no verdict. They were run again with it, and with the same seeds.

| Part | Seed | Faults | Commits | Reads | Verdict |
| --- | --- | --- | --- | --- | --- |
| contract | | | | | All 47 checks |
| 3-replicas | 29143 | 11 | 2,384 | 1,536 | Kept |
| 5-replicas | 17494 | 11 | 2,558 | 1,510 | Kept |
| 3-rushed | 256 | 11 | 9,527 | 8,310 | Kept |
| 5-rushed | 11228 | 11 | 9,487 | 8,226 | Kept |

### Two findings

1. **A keyed repeat can arrive long after its answer was confirmed, though no worker was frozen.** While one node was deaf to the services,
   three calls were answered through other nodes, 12 to 13 s into the cut. Their repeats arrived just after the repair, 2.7 to 3.1 s after
   those 200s, where the judge allows 2. Key, token and bytes were the same, and the first answers stood.

   It was reproduced three times on a quiet cluster, with a firewall that dropped all that the services sent for 15 or 28 s, 24 purchases
   whose replies were spread over that time, and an eye on the sockets. A node gives up a connection after 10 to 11 s of silence (in HTTP/1.1,
   only if the request was not acknowledged), and opens another at once. No call whose reply was confirmed before that came again. Many of those confirmed
   afterwards did, once the cut was repaired: **up to 20 s after their 200**.

   So from outside it looks as if the send is decided in time, waits for its connection, and is not withdrawn. That keeps the letter of "no send is
   decided once its answer is recorded". But at 9f16197 [the limits of promise 4](../docs/promises.md#4-resumed-not-repeated) named only a frozen worker as a cause of late
   repeats. The judge was not eased, and the run stands as failed.

   Since 4af2665, a repeat that has waited over a second for a connection [is dropped unsent](bugs.md). The developers ran the same reproduction
   with that fix, with cuts of 28 and 30 s: none of the 48 calls in either came again. The failed run [was then repeated](#the-failed-run-after-the-fix).
2. **Five replicas once sank under their backlog.** In plan A, after the empty-disk trap, all five nodes were running, yet the workflows that
   ended fell from 240 a second to 40 within 25 s, with 429s and 503s, while 225 a second kept coming. An emptied node logged that it was
   still copying three shards 30 s after the majority's return, and 45 s after it, at the next fault, the nodes had not yet all been ready at once. Two more
   faults followed. All nodes were ready only as the load ended, and the backlog was gone 45 s later. With three replicas, all were ready 7 and 21 s after the same trap.

   In plan C, with half as much data and no further fault, the cluster had caught up under full load after 30 s. So it did not recur, **and its
   cause is not known**, nor whether it would have ended under load.

Not tested: TLS, clocks, full or torn disks, real reboots, draining, backups, `#believe-refusals`, the deploy's proofreading, changes between three and five
voters beyond those that rebuilding makes, and rates near the peak.

### The failed run, after the fix

A fourth checker, who also read no code, repeated the failed run once at ed4320c: plan B, 3 of 3, seed 1923, with the same load and judge, on virtual machines of 4 cores.
**It passed.** All five promises were kept over 8 faults, 59,324 commits, 53,074 reads and 214,600 calls, of which 3,276 were keyed repeats.
All 80,491 workflows ended, the slowest in 47 s, and the judge caught its 15 forgeries. No node stopped by itself. The only warnings were about the old disk and the pause.

The plan was rebuilt from the first run's list of faults and its logs, with the same times to about a second. The deaf node was again n2, for 15 s. Those notes did not say which link was broken,
which way the one-way cut between nodes went, or which disk was slowed and until when, so these may differ. The first run had only three late repeats in 212,219 calls,
so one pass is weak evidence of a cure by itself. The other six records were not repeated.

## After retries, migration, resharding and upgrades

A fifth checker, who read no Java source or test, listed what the documents promise now, and extended the audit. The five promises read as before, and
the old parts keep their load, faults and limits.

### The new promises, and how they are judged

| Promise | The record must show |
| --- | --- |
| Retries | A keyed call comes again after 408, 429 or 5xx with the same key, token and bytes, and no more often than its `attempts`. It is not given up sooner, whatever the faults. |
| `Retry-After` | No retry comes sooner. A fault excuses an early one only until an inspection has shown the failed attempt. |
| Migration | A result names the version that made it. That is at least the latest deploy before the start, and each version that it was migrated to. It is no other than its first or one that it was moved to. Only code that asks differently or fails is refused. No call is repeated, and no random number changes. |
| After the commit | A call or a start happens if and only if its workflow commits. Each call gets a 2xx in the end, and the status shows it until then. One that got a 400 comes again only after a resend. |
| The change feed | Each page has exactly the acknowledged changes between its two positions, in order and within its limit. An empty page withholds no acknowledged change. Two channels are read again from the start at the end. |
| Consumers | At every position, each copy of a job is waiting, done or dead, and in only one of these. Only jobs that fail are dead. None waits at the end. |
| Read-only workflows | What one counted over up to 10 s equals the replay at its position, and it never rewinds. |
| Resharding | It ends by itself through a kill, a cut and a wipe. All other rules hold across it. |
| A rolling upgrade | The format stays while one node has the old build, and rises afterwards. A node can go back until then, and afterwards the old build exits with 1. A change of leader during a restart excuses no lost or repeated call. |
| A reboot beside a dead node | Every shard commits again with no operator: after a clean stop, and after a power cut 31 s after the death. An old disk whose token was used does not count for a majority. |
| A replaced machine | Its old disk, with its marks, does not count for a majority. A hung one that wakes beside its replacement gives no wrong answer. |
| A slow node | No rule is eased for it. |

The new load adds, each second, 6 purchases with `attempts`, 8 shipments, 5 jobs and one read-only workflow, and four readers follow the feed. About every 12 s an operator deploys a new
version of the shipments and migrates four fifths of those that run. Every fourth version words its calls differently, and 15% of shipments pause until a later version comes.
Every second time, running purchases are migrated to a repacked Tidewell. The judge has 26 new forgeries, of which 23 apply to every such record.

### Runs before the freeze

On a shared machine of 32 cores, at a load average of 30 to 80, but for the last two. The upgrade was from 0800ced, which has format 4.

| Commit | Part | Seed | Faults | Commits | Reads | Calls | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24262ba | 3-replicas, contract | 29631 | 11 | 6,803 | 4,325 | 39,528 | Kept, and 48 checks |
| 24262ba | upgrade | 7108 | 6 | 10,632 | 3,790 | 65,361 | **Failed: findings 1, 2 (5 cases) and 3 (3 cases)** |
| 24262ba | reboots | 3354 | 10 | 14,718 | 4,730 | 87,514 | **Failed: findings 2 (26) and 3 (12)** |
| 047456c6 | 3-operated | 30501 | 16 | 14,256 | 7,365 | 81,963 | **Failed: findings 2 (1) and 3 (3)** |
| 047456c6 | 5-operated | 30791 | 16 | 14,907 | 6,970 | 87,090 | **Failed: findings 2 (4) and 3 (9)** |
| ad8fcc09 | 3-rushed | 9965 | 11 | 22,495 | 18,298 | 87,567 | Kept |
| e90ceee3 | 5-rushed | 26051 | 11 | 26,180 | 18,833 | 104,614 | **Failed: no time to ask for every outcome again** |
| e90ceee3 | contract | | | | | | **47 of 48: a node was still warming up** |
| e90ceee3 | reboots | 3354 | 8 of 10 | 19,525 | 5,492 | 119,622 | **Failed: no time to ask for every outcome again.** No case of finding 2 |
| 3ff279c6 | Real machines, 3 of 3 | 4100 | 8 | 29,625 | 22,176 | 119,889 | Kept; finding 4 |
| 3ff279c6 | Real machines, 3 of 5 | 4101 | 8 | 31,514 | 24,976 | 126,187 | Kept |

The three runs at e90ceee3 met a load average of 80. In the two with faults, every workflow had ended and the last reads were right. The first run of `reboots` broke off on a mistake of the audit's,
and was begun again with the same seed. The judge of 5-operated and 5-rushed ran out of time, so their records were judged afterwards.

1. **An upgrade reported damage where there was none.** At its first start on the other build, a node found that all eight shards failed their checksums, and copied them from its peers. The builds
   compress large values differently. The new build was fixed; the developers say that a step back to 0800ced can still report it.
2. **A workflow that was started after a deploy had returned could run an older program**, up to four versions old. In the cases that were traced, its start went through a node that had been down or cut off during the deploy.
   Fixed in e90ceee3, and not seen since.
3. **A page of the feed could go one commit past its limit**, when that commit had the very next position. The documents now say so, and the rule allows only that.
4. **One sandbox process broke at its start**, during a deploy: its watchdog's test of stopping a thread left `LockSupport` unable to initialize. It was seen once, and no answer was wrong. A fix followed the freeze, in 53ed3730.

Three of the new rules, one forgery and one old check were themselves wrong. [changed-tests.md](changed-tests.md) says how each was changed.

### The frozen code: 6fb4eb99

**Ten of eleven runs passed, and 23 of 200,000 simulation seeds failed.** No run of the audit broke one of the five promises. Nothing was repeated.

On real machines, each node had a virtual machine of 4 cores and its default flags (but `--insecure`). For 290 s the clients sent about 150 workflows and transactions and 80 reads a second, with the new load.
The faults were:

- A power loss of one node, 1.5 s into a resharding from 12 shards to 24.
- A cut-off, 50 to 70 ms of delay with 5% loss, a pause, and a one-way cut.
- A power loss of two nodes, and one of all while a disk was held to 100 operations a second.
- Of three nodes, a machine that was destroyed and replaced by an empty one. Of five, one that lost power for 43 s.
- A clean reboot 3 s after another node's power loss, which had to serve without that node.

Every return was without the marks, as after a reboot. The parts of `verification/audit/run` each had an idle virtual machine of 8 cores; `contract` shared that of 3-replicas.

| Run | Seed | Faults | Commits | Reads | Calls | Migrated | Forgeries caught | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Real machines, 3 of 3 | 6200 | 9 | 32,545 | 22,647 | 131,780 | 1,177 | 39 | Kept |
| Real machines, 3 of 5 | 6201 | 9 | 34,988 | 27,133 | 137,672 | 1,576 | 39 | Kept |
| contract | | | | | | | | All 48 checks |
| 3-replicas | 5717 | 11 | 3,576 | 2,223 | 20,521 | | 15 | Kept |
| 5-replicas | 23848 | 11 | 5,650 | 3,594 | 34,025 | | 15 | Kept |
| 3-rushed | 5056 | 11 | 12,064 | 10,791 | 47,586 | | 15 | Kept |
| 5-rushed | 14199 | 11 | 13,639 | 9,629 | 54,735 | | 15 | Kept |
| 3-operated | 19746 | 16 | 15,259 | 8,082 | 87,986 | 1,553 | 38 | Kept |
| 5-operated | 22368 | 16 | 16,214 | 7,854 | 94,879 | 1,609 | 38 | **Failed: one migration was misreported.** The rest kept |
| reboots | 10978 | 10 | 13,611 | 4,726 | 79,915 | 1,439 | 39 | Kept |
| upgrade | 20996 | 6, and 6 restarts | 5,812 | 1,977 | 35,325 | 896 | 40 | Kept |

**The misreported migration.** A request to migrate was sent just as a shard got its majority back, took 5 s, and answered `ended` for one workflow. But that workflow committed on the new code,
and no other request had named it since the deploy. So it was moved, and then ended before the answer was made. Its calls and effects were right. An operator who reads `ended` would
think that it had finished on the old code. The rule was not eased, and the system has [since been fixed](bugs.md#the-bugs-that-were-left-open).

No node stopped by itself. The logs of the replaced machine were lost with it. A node that had been set aside several times stayed unready for 40 s after it was well, as the documents say.

#### 200,000 new seeds

Seeds 5,000,000 to 5,199,999 made 17.1 million commits. The checker ran them, and did not trace the failures. None is a failure of `SERIAL_ORDER`, `REAL_TIME` or `MAJORITY`.

| Failure | Seeds |
| --- | --- |
| `FINISHES`: a resharding never ends after a machine was replaced. [Operating](../docs/sizing.md#adding-shards) lists this as a limit | 5004169, 5006978, 5018181, 5024514, 5044890, 5092048, 5096282, 5098228, 5127495, 5146973, 5169132 |
| `FINISHES`: **clients' starts never end** after a machine was replaced. In 5096813 the control group has no leader | 5049775, 5066982, 5089815, 5096813, 5118598, 5128474, 5143181, 5195810 |
| `FINISHES`: the triggers' work never ends | 5008295 |
| `HONEST_ANSWERS`: **a workflow was migrated, yet committed on its old code** | 5194859 |
| `RETRY_AFTER`: a retry came 0.998 s after its refusal, too soon | 5057792 |
| `BOUNDS`: one step of a copy read more than 380 records | 5035878 |

### After two more fixes: 53ed3730

There was time for two parts only, on the shared machine, with their earlier seeds and 6 minutes in place of 9. **Both failed.** The other runs and the seeds were not repeated.

| Part | Faults | Commits | Reads | Calls | Verdict |
| --- | --- | --- | --- | --- | --- |
| upgrade | 6 | 9,795 | 3,500 | 59,336 | Two workflows started on an older program. Both went through the node that had just stepped back to 0800ced, which lacks the fix of finding 2. The rest kept |
| 5-operated | 11 of 16 | 11,703 | 5,550 | 68,786 | No time to ask for every outcome again. One after-commit call was undelivered: the record ended during its `Retry-After`. The rest kept, migrations too |

## After format 6

A sixth checker, who read no Java source or test, compared the documents with those of 5d74040b. The five promises read as before. One limit is new: a keyed call's 202
may wait up to 100 ms to be recorded. Resharding now needs format 6. No rule was eased for either. Three promises that had never been checked got rules, and six forgeries:

| Promise | The record must show |
| --- | --- |
| Schedules | A schedule that fires every second, with `--missed all`, runs each of its times exactly once through all faults, and none early. |
| Expiry | At every position, each copy of a tuple is on its channel or has been moved, and not both. None is moved early, none without a time is moved, and none that is due stays. |
| Backups | A backup that begins just before a fault either fails and says so, or verifies and restores. Its tuples equal the replay at its position, which is above all that was acknowledged before it began. Earlier commits keep their positions and results, and no accepted workflow is missing. |

### The plan for real machines

Four clusters of 12 shards ran side by side. Each node had a virtual machine of 4 cores and its default flags (but `--insecure`), and each cluster had a spare machine and one for its clients.
For 490 s the clients sent about 155 workflows and transactions and 80 reads a second. Every power loss drops unsynced writes, and every return from one was without the marks, as after a reboot.
"The witnesses" are one node of three, or two of five.

1. A rolling restart of three nodes, with a power loss of the witnesses before the third. One cluster began on a real build of 5d74040b, with format 5, and was upgraded by these restarts.
2. A power loss of one node, 2 s into a resharding to 24 shards.
3. A cut-off, 50 to 70 ms of delay with 5% loss, and a pause of the witnesses.
4. A power loss of all, while one or two disks were held to 100 operations a second.
5. The old-disk trap, with power losses in place of kills.
6. A machine hangs for 32 s, and a blank node takes its id on the spare machine. The old one wakes and runs beside it, and clients go on asking the old one. Then the replacement and the witnesses
   lose power, and the old machine meets only replicas that missed the last commits. They must acknowledge nothing.
7. The replacement is killed, and the old machine takes its place with an empty disk.

### Runs before the freeze

| Commit | Runs | Verdict |
| --- | --- | --- |
| 7f093059 | `upgrade`; real machines, 5 of 5 | Kept |
| 7f093059 | `backups` | **Failed: 97 complaints of early triggers.** The machine's wall clock had jumped ahead by 11.5 s, as its files' times show, and the new rules used the monotonic one. [They were changed](changed-tests.md). The rest kept |
| 7f093059 | Real machines, upgrade | **Failed: 2,918 complaints under promise 5.** The plan started the spare machine on the old build, which rightly refused to join. So the old machine was never replaced, and its vote was valid. The rest kept |
| b3c44580 | The same 14 runs as below, with 336,950 commits | No complaint. The judge of 5-rushed ran out of time, so its record was judged afterwards. Three records from real machines were judged without the forgeries |

### The frozen code: ffe18162

**Thirteen of fourteen runs passed. In one, a rolling restart repeated a call.** No run lost a commit or gave a wrong read or result. Each was run once.
The parts of `verification/audit/run` each had an idle virtual machine of 8 cores, and 5 minutes, or 9 for the last five; `contract` shared the machine of 3-replicas.

| Run | Seed | Faults | Commits | Reads | Calls | Migrated | Forgeries caught | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Real machines, 3 of 3 | 7403 | 9, and 3 restarts | 54,337 | 35,383 | 221,109 | 1,527 | 43 | Kept |
| Real machines, 3 of 5 | 7402 | The same | 57,660 | 44,008 | 227,388 | 1,731 | 43 | **Failed: one keyed call came again in a rolling restart.** The rest kept |
| Real machines, 5 of 5 | 7401 | The same | 53,905 | 40,923 | 217,438 | 1,524 | 43 | Kept |
| Real machines, upgrade of 3 of 3 | 7400 | The same | 53,003 | 36,401 | 217,833 | 1,280 | 43 | Kept |
| contract | | | | | | | | All 48 checks |
| 3-replicas | 7410 | 11 | 3,129 | 2,004 | 18,056 | | 15 | Kept |
| 5-replicas | 7411 | 11 | 4,810 | 2,942 | 28,598 | | 15 | Kept |
| 3-rushed | 7412 | 11 | 12,744 | 10,765 | 49,307 | | 15 | Kept |
| 5-rushed | 7413 | 8 of 11 | 17,798 | 17,202 | 71,950 | | 15 | Kept |
| 3-operated | 7414 | 15 of 16 | 21,203 | 11,380 | 114,591 | 2,193 | 42 | Kept |
| 5-operated | 7415 | 16 | 18,118 | 9,151 | 99,019 | 1,788 | 42 | Kept |
| reboots | 7416 | 10 | 13,996 | 4,810 | 75,939 | 1,443 | 43 | Kept |
| backups | 7417 | 7 | 6,264 | 3,344 | 33,772 | 619 | 44 | Kept |
| upgrade, from 5d74040b | 7418 | 6, and 6 restarts | 9,427 | 3,416 | 52,006 | 794 | 44 | Kept |

Five of the six backups were restored. The other met a deploy, and failed with the documented message. No node stopped by itself, and no log has a stack trace.
A fault begins only when every node is ready, and restarted nodes were often set aside as slow, so two parts did not reach their last faults.

**The repeated call.** At ffe18162 [the promises](../docs/promises.md#restarts-and-backups) say that a rolling restart neither loses nor repeats a call, unless that "takes over 4 s more".
This call had been in flight for 4.0 s when its node got SIGTERM, and was answered 3.83 s later. The node had stopped after 3.80 s. Another node sent the call again with the same key, token and bytes.

It looked like a matter of 0.2 s, but it was not. On a quiet cluster of three, 160 purchases each had one call in flight, and one node got SIGTERM. The answers came 1.5 to 3.5 s after the signal:

| Age of the calls at SIGTERM | The node stopped after | Of the 160 calls |
| --- | --- | --- |
| 0.2 s | 3.7 s | None came again |
| 1 s | 3.0 s | 16 came again |
| 2 s | 2.0 s | 52 came again |
| 3 s | 1.1 s | 66 came again |
| 5 s | 0.3 s | 80 came again |
| 3 s, once calls | 1.1 s | None came again, but 72 purchases aborted |

So **the 4 s run from a call's send, and not from SIGTERM**. The build of 5d74040b gave the same figures. The audit had missed this, since few of its direct answers take over 4 s, and
under load some younger call keeps the node up. The rule was not eased, and the run stands as failed.

### The final code: 9f71a4b2

Three fixes followed, one of them for the repeated call. A seventh checker, who read none of Fermata's Java, repeated the runs below once each, with the same seeds, lengths and rules.
**The repeated call is fixed, and the run on real machines that had failed now passes. Eight of the ten parts failed, by not finishing in time on an overloaded machine.** No run lost a commit or gave a wrong read or result.

In the six cases of the table above, run beside the parts, no call came again and no purchase aborted. The node stopped 3.7 to 3.8 s after SIGTERM, once 5.2 s, whatever the calls' age.

| Run | Seed | Faults | Commits | Reads | Calls | Forgeries caught | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Real machines, 3 of 5 | 7402 | 9, and 3 restarts | 54,534 | 40,439 | 224,959 | Not finished | Kept, with the same plan on machines of the same size |
| contract | | | | | | | All 48 checks |
| backups | 7417 | 7 | 17,101 | 9,017 | 95,914 | 44 | Kept. Four of six backups were restored; the other two failed and said so |
| 3-replicas | 7410 | 4 of 11 | 3,970 | 2,873 | 22,599 | 15 | **Failed: out of time** |
| 5-replicas | 7411 | 3 of 11 | 5,939 | 4,376 | 35,385 | 14 of 15 | **Failed: out of time.** So was its judge, and the record was judged afterwards |
| 3-rushed | 7412 | 3 of 11 | 12,797 | 10,765 | 43,625 | 14 of 15 | **Failed: out of time** |
| 5-rushed | 7413 | 2 of 11 | 10,348 | 8,967 | 34,872 | 14 of 15 | **Failed: out of time** |
| 3-operated | 7414 | 9 of 16 | 19,929 | 10,126 | 111,259 | 42 | **Failed: out of time** |
| 5-operated | 7415 | 5 of 16 | 19,464 | 9,537 | 111,283 | 42 | **Failed: out of time** |
| reboots | 7416 | 5 of 10 | 17,966 | 6,305 | 101,128 | 43 | **Failed: out of time, with 14 workflows running and 3 after-commit calls undelivered** |
| upgrade, from 5d74040b | 7418 | 2 of 6, and 6 restarts | 19,092 | 5,535 | 106,099 | 43 of 44 | **Failed: out of time, with 2 jobs waiting** |

"Out of time" means that the closing questions, which ask for every outcome again, were not all answered by the deadline. So promise 1 was checked there by the last reads, and only partly by those questions.
Running all ten parts on one machine of 32 cores was a mistake: before, they had 72 idle ones. The load average reached 228, and restarted nodes needed up to minutes to be ready.
The evidence points to that overload, but no run on idle machines confirms it:

- All but `reboots` ended with nothing running, held or committing.
- The last fault of `reboots` lasted until 10 s before the deadline. Its 14 workflows had been resumed under 14 s before the deadline, and each then sleeps for 15 s. The one call that was traced had waited out two `Retry-After`s of 8 s, and its third attempt came at the deadline.
- The consumer in `upgrade` was still moving that key's failed jobs to the dead letters, a second after the read that found the two waiting.
- The four parts that missed a forgery never reached a fault that takes a majority away. That forgery needs one, and promise 5 is untested in them.

One log has a stack trace: a sandbox process wrote "Broken pipe" when its node was killed.
**Left out:** the other three runs on real machines, the forgeries of this one, the faults that the parts did not reach, and any run of the parts on idle machines. For those the evidence is that of ffe18162.

### What this check cannot see

- Faults that hit once in 10,000 runs. The simulation's seeds have found bugs that no run of the audit met.
- An early retry whose refusal no inspection had shown, if a fault was within 3 s.
- A call that comes again without cause within 3 s of a fault or an election, which is still most of a run.
- Whether a restored cluster finishes its running workflows: its services are unreachable. Backups and restores ran only on one machine.
- Upgrades of five replicas or from format 3, `--max-format`, draining and adding nodes, read-only mode, `--trust-disk-after`, TLS, clocks, and full or damaged disks.
- The other `--overlap` and `--missed` policies, cancellation notices, `--limit`, OAuth, discarding calls, `--allow-repeats`, and anything that needs a retention to pass, such as the feed's 410.
- Rates near the peak, very large commits, and more than five nodes.

## The check of release 0.6, on 10 January 2027

A model that had written none of the product added 19 promises to [the list](promises.md): D1 to D5, E1 to E3, R28, Q6, Q7, M6 to M8, O14, O15 and A7 to A9, of which A9 was not tried.
It worked from the documents. Of the Java code it read only `NextRelease`, `RollingUpgradeIT` and a few lines of the benchmark that uses them, to make a newer build.
It added the parts `deals`, `standby`, `next-release` and `overload` to [the audit](../verification/audit/README.md).

**No run lost data or gave a wrong answer. Three faults kept workflows from ending or shards from serving. One was fixed, and two were open when this check ended.**

### Runs

Every node was its own process. Up to three clusters shared eight cores with their loads. The *frozen* code is that of f3873dac6. The *middle* code, 0f97cc071, adds a fix of peeks.
The *final* code, that of 13a8cef08, also has the fix of the first finding. Every run that reached its load is listed.

| Part | Code | Seed | Result |
| --- | --- | --- | --- |
| `deals` | Frozen, final | 201, 212 | Passed, each with 10 faults. Together 2,647 approvals with 1,456 paused, 1,448 resizes, 5,412 ordered reads, 803 migrations, 3,299 leases and 11,139 commits on counters |
| `standby`, both scenes | Frozen | 203 | No promise was broken, but **one scene failed**, since a forgery went uncaught. See below |
| `standby`, both scenes | Final | 203 | Passed. Each history spans a promotion under load: 1,285 approvals, and 8,016 commits on counters |
| `next-release` | Frozen | 202, 202, 204 | **Failed 3 of 3:** 3, 6 and 3 workflows never ended |
| `next-release` | Final | 202 and 204, twice each | Passed 4 of 4: 5,702 approvals, 8,883 leases and 28,881 commits on counters |
| `overload` | Frozen | 206 | **Failed N22.** All answers were right: 1,248 starts accepted and 15,570 tries refused. Of the repeats of accepted starts, 0 of 198 got 429 with `Fermata-Repeat`, and 159 of 198 without |
| `busy`, both scenes | Frozen | 208 | Passed: 20 faults, 15,105 commits on counters, 3,231 leases and 3,999 timed ids |
| `contract` | Middle | 211 | Passed its 48 checks |
| `parked`, from 804cb734 | Middle | 209 | **Failed:** 48 workflows waited for ever, and one had a pause that the audit did not know. Its ten other rules were kept, with 198 workflows parked throughout |
| `rough` | Middle | 210 | **Failed.** It met that same pause 29 times. Its drain was also still moving replicas at the deadline, on overloaded nodes, so it took no stock |
| `rough`, which now knows that pause | Final | 210 | Passed: 7 faults, 5,794 commits and 2,575 rewinds. The drain took 68 s |
| `3-nodes` | Final | 213 | Passed: the five promises under 11 faults, with 3,117 commits, 19,149 calls and 15 forgeries caught |

The first `rough` ran beside two other clusters and two builds, which was a mistake: the part wants eight idle cores. That probably explains its slow drain, but the second run also shared its cores, and nothing else confirms it.

### Findings

1. **A rolling upgrade left workflows running for ever. This is fixed.** Each had had a message, and was last run by the old release. No restart woke it, and no log mentioned it.
   The audit blamed the moment of the handover, which was wrong. The conversion to a newer encoding was refused for any workflow with a message, as [the page on rolling upgrades](rolling-upgrades.md) says.
2. **A flood of workflows with a costly first step topples leaders. It was open when this check ended, and [has been fixed since](back-pressure.md#a-budget-for-trials).** Each start computes for tens of milliseconds, and reads nothing. Event loops ran up to 4 s late.
   While one of three nodes was frozen or dead, the other two kept losing their leaders for over 30 s, and about one start a second got in. The cluster recovered once the flood had ended.
   With a `Fermata-Flow` header on each start, the same seed passed, and 4,436 starts got in. That was one run, of a copy of the part. It suggests that the cost is the trial run by which a node finds a start's flow.
3. **A workflow waits unseen if a tuple that it took is gone after a reply. This is open, and `parked` fails on it.** It is not paused, and commits rightly if such a tuple is put back.
   It also waits if the take had only won a race against a call, which would now win. One node with no fault shows it. `parked` meets it because the old release's programs have no read-only calls there. It is a [known issue](../docs/known-issues.md).

### Can it fail?

Each passing scene of `deals`, `standby` and `next-release` doctors its record in 24 ways, and its judges caught them all. `overload` has three more.
Four patches of `verification/planted` were also applied, unread but for their titles, to one copy of the frozen code.

| Planted bug | Caught by |
| --- | --- |
| `replay-ignores-its-commit` | `deals`, D2: a new price was committed on an old approval |
| `ordered-read-allows-phantoms` | `deals`, E2, 13 times |
| `merge-passes-an-unread-row` | `deals`, E1, once |
| `standby-holds-no-answer` | `standby`: the promoted cluster answered 404 for an accepted workflow |

### Changes to the audit's old parts

- The forgery of a second lease could copy a late repeat of a claim, whose answer proves no overlap. It now copies an early one, and is caught in the record that had failed. A second reader found it as strict.
- The rough load now expects the documented pause `malformed-tuple`, and cancels that workflow. It had waited for the outcome of the earlier release, which skipped such a tuple. A second reader found it as strict.

### Not run

The audit's other parts, among them all with five replicas, `power`, `clocks`, `backups`, `turns`, `teams` and `doors`. Several were written for the old rules of rewinds, and may be out of date as `rough` was.
The new parts have three nodes and a `file:` archive. They do not try `resume --waive`, swapped tuples, reply tuples, timers in replays, an outage of the archive's store, `restore --follow`, or `upgrade --check`.
