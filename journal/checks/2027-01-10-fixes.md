# Three testers on the first fixes after 0.6

Each was a model that read some of the fixes, and attacked them on real nodes for 25 to 30 minutes. These are their own reports. What was changed in answer to them has not been attacked again.

## Report of the tester `rewinds`

I read the seal, the review, the pause over a change and the conversion of old rewinds, and tried them on real nodes, beside release 3235b326.

### Finds

None needs a fault. Each was shown on three nodes, and each has a control that passes.

| Number | Kind | On 3235b326 | What happens |
| --- | --- | --- | --- |
| 4240 | Wrong answer | It pauses, rightly. | A yes to 900 buys at 90,000. The yes is the seal's one exception, and the new price is an older tuple or is stock. 10 of 10. |
| 4241 | Wrong answer | The same. | A yes to 900 buys at 90,000. A call that was cancelled or timed out is sent again under its key, and its posted answer passes the seal. 10 of 10. |
| 4242 | Hang | It commits, rightly. | An approved order with a last wait starts that wait again for ever while a budget that it has checked is in use. It is never paused. 5 of 5. |
| 4243 | Wrong answer | It needs a workflow that this release parked. | A workflow that was rerun past a GET is not sealed by the upgrade, although the manual says so, and buys at 90,000. 6 of 6. |
| 4244 | Needless pause | It commits the main case. | A label of the last step, which nobody sees, seals a workflow that uses `atCommit`. 10 of 10. |
| 4245 | Needless pause | It commits, rightly. | A label just before two debits, followed by `atCommit` or a sleep, pauses purchases that follow the habits. 23 of 60, twice. |

The causes come from reading the code. I built no fix.

### What held

Unless it says otherwise, each case here ran once or twice on one node.

- No acceptance committed a value that its pause had not named. I changed a second tuple before the acceptance, changed the price between two parts of a long difference, changed it while the accepted workflow's last timer ran again, and accepted a pause of the old release after the upgrade.
- The waiver of a seal did not let a further price through. The waiver of a missing call did not lift the seal.
- The seal stopped a posted answer to an open call, a yes given as a removal, a polling loop, and two new tuples that were not stock.
- Of 26 workflows that the old release had parked, all but the four of 4243 behaved as promised. Those that follow the habits committed, with replies by message, tuple and posted answer. No timer was early.
- 216 purchases that follow the habits ran on three nodes, with a changing price, two busy budgets and four kills. They used reservations, prepares, children, reminders, stray messages and labels, but not the pairs of 4244 and 4245.
  All committed the price that was last approved, and both budgets added up. That run had only 63 rewinds. An earlier try gave no verdict, because my harness let the restarted nodes die with the thread that had started them.
- Another 540 such purchases ran on one node. None committed a wrong price or hung. Their pauses led to 4244 and 4245.

### Leads that I had no time for

- A label between a last timeout and a later take keeps that timeout from starting again, although nobody sees the label before the commit. I saw it once: the order committed after 4 s, and after 8 s without the label. The manual can be read either way.
- The other order of 4240: a cut at stock first, and then a late yes as the exception. Also one match, such as a join or a `readAll`, that finds both the data and the reply.
- Reruns of the old release that had caught up with their outputs, and so had dropped their doubt. By the code they are not sealed either.
- A long difference that includes a busy counter may never get past its first part.
- I did not try sandboxes, pull workers, a rolling upgrade, `upgrade --check`, `fermata retry`, migrations, splits, checkpoints or wrong clocks.

## The report of the tester `workers`

I read the changes to programs, clients and the space since release 3235b326, and compared that release with 50b968da1 on real nodes. All eight finds are new since that release. Each has a script, and a control that passes.

### Finds

| Number | Kind | What happens |
| --- | --- | --- |
| 4220 | Wrong answer | One program with one input commits 300 or 270 at random, with no fault, and 13 of 30 replays were paused as `diverged`. A map's entry writes through the JDK's node, and identity hashes decide when that node is replaced. |
| 4221 | Wrong answer | A kept entry loses its write when the map grows. In one case a calm run commits 0 and a resumed run 8. Keys that are records around an object without a `hashCode` are enough. |
| 4222 | Other | The upgrade aborts parked workflows that have already paid, because their replay halts at a fork or a join that 0.6 allowed. `upgrade --check` does warn of them. |
| 4223 | Wrong answer | A second joiner halts in a calm run, and commits a shared exception after a kill. It needs an unusual program. |
| 4224 | Wrong answer | After only the nodes are upgraded, an unchanged worker of 0.6 gets a string where it got an object, if the request's type is not JSON's. |
| 4225 | Other | Python gets 19.99 as a `float` and 10.50 as a `Decimal`, and cannot add them. The manual has the rule. |
| 4226 | Other | An enum answer that obeys the generated types is refused after the handler has acted. Its bug's page lists the cost, but not the types. |
| 4227 | Other | A transaction with 1,000 matches on times held up a bystander for 4 s, and one with 2,000 aborts as `too-costly`. Its bug's page lists the limit, but not the stall. |

### What held

- **Programs.** About 250 small programs used entries, views, ranges, Guava, constants, composed functions, `forkEach`, failed joins and waits inside `new`. Each ran calmly, through a fork, through 10,500 events and through a kill, on both releases, and through an upgrade. Beyond the finds, no resumed run differed from its calm run. The other differences between the releases were the intended fixes, or forks and checkpoints that are now refused: for a view from `super`, and for a cursor over a range that was changed under it. Checkpoints of 0.6 were restored, or were skipped and replayed.
- **Values and requests.** 48 kinds of request and answer went to Python and TypeScript workers and to a TypeScript listener, with old and new packages on old and new nodes. One of them, a prepare with a placeholder in its name, gave no result on either release, and I did not find out why.
- **Workers under faults.** 617 workflows on three nodes each made an at-most-once call and a prepare, served by full Java, Python and TypeScript workers. There were three kills and three freezes of leaders, and six graceful stops of workers. Every payment ran once, every value arrived exactly, and every prepare got only its right ending.
- **Python's life cycle.** Eleven cases with cancellation, forks, threads, a process pool and `atexit` had no hang. If `asyncio.run` ends while a handler runs, its call now fails with 500, where it was `LOST`.
- **Queries.** About 500 reads and transactions on odd times and nested fields answered the same on both releases.

### Leads that I had no time for

- I did not run the changes to renewals (3501, 3502), to peeks (4000), or to the orders of workflows (3500, 3505), nor long cursors (3506).
- Whether the stall of 4227 causes an election on three nodes.
- Workers in read-only mode or a long outage, and during a mixed roll. A new worker's claim for endings alone goes to an old node, which may give it ordinary calls.
- The Java worker was in the run under faults only. I did not try Spring or Kotlin.
- A worker with a concurrency of 1 now runs a confirm beside another call. A handler that shares one connection may not expect that.
- In TypeScript, a Java `double` beyond 2^53 arrives as a `bigint`, as the manual says, but its generated type is `number`.

## Disks, archives, upgrades and memory, from 3235b326 to 50b968da1

I found no new bug. No acknowledged commit was lost, and every restored or promoted cluster had what it should.
All runs were on real processes that shared three cores, so the loads were light, and most cases ran once.

### The rolling upgrades

Two rolls took four nodes from release 0.6 to this build under the mixed load, and waited for `/health/settled` after each node. It always came.
The first began with the manual's backup and `upgrade --check`. I used an earlier tester's load and checker.

| Roll | What happened in it | Result |
| --- | --- | --- |
| With a standby, 7,469 commits | One node was away for 26 s in its upgrade. An upgraded node died for 26 s before any shard had switched, and another was killed instead of stopped. Then all nodes were killed, and the standby was promoted. | The record held across both clusters. A restore afterwards was rightly refused, since my load asked for a point before the archive's start. |
| With a backup archive, 15,575 commits | One node went back to 0.6. Three shards were split. One node was away for 26 s after some shards had switched. An upgraded node died for 26 s, and its shards were rebuilt on the other nodes, one of them old. | The record held. `--verify` passed, and three restores to a chosen position matched the model. |

Each record broke one rule once: "a yes commits what the approver saw, if reserved". That is the known bug 3202. Both workflows began while every shard still ran release 0.6.

A third, smaller roll upgraded a following cluster first, and then its source of three nodes. The archive went from standby to backup and back, and the source was killed. The promoted cluster had all 1,205 acknowledged commits.

### What else held

| What was tried | Result |
| --- | --- |
| Disks of 800 MB, with a node stopped and then the archive's store away | The logs were trimmed, the node caught up, and the archive went on after a gap. Its restore had all 1,318 commits. |
| A disk that another file filled | The node stopped, gave up its reserve at the next start, and served. |
| A standby's store that was full, once with a split and once with all nodes killed | Lowering `--retain` freed it within seconds. `--verify` passed, and the restores were whole. |
| Imports of 2 million small tuples in all, with heaps of 350 MB, on one node and on three, with splits and seven kills of all nodes | No node ran out of memory, and no sampled transaction was missing or torn. |
| 24 shards and heaps of 500 MB. A follower was frozen for 30 s under large writes and killed as it caught up. Then another node was killed, and then all | Commits went on within 15 s each time. |
| A token store that was away during a roll, during restarts with one node dead, and during a kill of all. Then a new store, and none. Also a kill of all just after a drain, and a lone node | The cluster waited only where the manual says so, and went on when the store returned. |

### Seen, but not counted as bugs

- After a node had spent its reserve, a second filling of its disk left it unable to start until I freed room. Its log was then under 128 MiB, so it had no reserve by design.
- In that run my load also filled one disk with state, and that node stopped. The state grew about three times as fast as the tuples that were put and taken again, probably from the 45 s of recent changes.
- `fermata archive URL --retain 7d` had not returned after 90 s, twice. The store was full by then, and the longer retention kept it so.
- `/health/settled` answers 200 on a returned node whose replicas are still empty learners. Each of those shards had three other voters.

### Leads that I had no time for

- Old recovery points are given up only in a try that every shard has opened. So a full store probably frees nothing while a shard has no leader.
- In a stall that outlasts the retention, every shard begins a new image, which takes the freed room. Each change of leader leaves the earlier pieces behind until recovery points go on. A tight store might stay full for that reason.
- A node with little spare room trims so far that a short restart needs a copy, and it may delete its own state to make room for that. Try a second death at that moment.
- I did not check that the starts in the memory runs really stopped their replay early. Longer logs would make sure.
- Not tried: five replicas in a roll, S3 or MinIO with a quota, the case of 3603, wrong clocks (4041), slow syncs (3602), damage under load (3305), the exact moment of 4003, and the attacks on memory of 3152, 3550 and 3551. The pulled calls of 3301 and 3302 met only the mixed load.
