# Three testers on release 0.6

Each was a model that had the release, the promises and the list of known bugs, for about 50 minutes. These are their own reports. Their scripts rest on an outside harness, and are not kept here. Each find has a page in [bugs](../bugs/).

## The record of five replicas, added nodes, an archive and service limits, at 3235b326

I found four bugs. Two are wrong answers that need one link to lose its packets for a fraction of a second. Two let a service get more calls than its limit, with no fault.
All four came from reading the code or from small experiments. The mixed load showed none of them, and it lost no acknowledged data.

### The finds

- **4003, a wrong answer.** A recovery point can hold what a workflow did on seeing a commit that the point does not have. A promoted cluster then paid for an order that it never committed, and a promoted and a restored cluster each committed a receipt for one. It failed in 5 of 8 runs. The other three missed the moment and gave no verdict, and both controls passed.
- **4000, a wrong answer.** This is the peek that the earlier tester saw once. A peek is not recorded in the timestamp cache, so a peeking workflow and a report see two commits in opposite orders. It showed in 36 of 36 rounds, and both controls passed.
- **4001.** A split, or a deploy that lowers a limit, sends too many calls: 14 for a limit of 8, 13 for a limit of 7, and 80 for a limit of 60. It failed in 5 of 5 runs, and three controls passed.
- **4002.** After 7 s in read-only mode, or 40 s without a standby's store, a service with a limit of 3 has 6 or 9 calls at once. It failed in 7 of 7 runs, and three controls passed.

Each has a page and a script. The scripts share `tape_sites.py` and `rig.py`, and need root.

### What I ran

Six runs of the mixed load had five replicas on five or six nodes, with 43,497 outcomes, of which 39,783 were commits. They had 72 faults and changes of the cluster.
Three runs had a standby, two had an archive in backup mode, and five had services with limits and rates, pushed and pulled. Two dropped unsynced writes at each reboot, and one had clock jumps.
Nodes were added, drained, replaced, killed, frozen, cut off and given empty or old disks, often two at once. Shards were split, and the archive changed its mode.
Three standbys were promoted while the clients went on, one of them beside its live old cluster, and each of those records was checked across both clusters. Four restores to a chosen position were compared with the model.

The nodes and the load shared four cores, which were mostly 80 to 95% busy. So the rate was only about 10 to 50 workflows a second, and these runs say nothing about speed or about rare races.

### What held

| Promise | Evidence |
| --- | --- |
| B1, B3, A7 | Every acknowledged commit was in the later reads and the feed. 30,599 commits were in real time, and 12,112 answers came before their commits' positions. |
| R1, R2, F1, F2 | 27,001 queries, 12,273 reads in real time, and 16,127 pages of the feed. |
| W1, W8 | 31,988 matches, 974 absences and 2,423 peeks. |
| K1, T1, P1, P2 | 5,306 at-most-once calls, 2,656 prepares, and 461 leases that followed another. |
| K10 | 6,051 calls under a limit and 2,962 under a rate. These calls were short, which is why the load missed 4001 and 4002. With calls that stayed open, a low limit and a rate also held through SIGTERM, kills, freezes and a kill of all nodes. |
| A5 | The four restores had exactly the tuples, the feed and the 21,046 outcomes before their points. |

The checker's other rules held too, with three exceptions. The known bug 3202 showed six times. One workflow took over 75 s because it spanned a promotion, and then committed.
One aborted as `reserved`, which I could not explain; it is the first lead below. The known bug 3365 showed in an experiment.

`record-load/` has my copy of the load and the checker. Its new options are `archive=backup|standby`, `restores=`, `retain=`, `callers=` and `ordered=1`.
Its new faults are `add`, `retire`, `replace`, `promote`, `takeover`, `mode`, `islands` and `blips`. I did not plant flaws for its new rules.

### Leads that I had no time for

- **A needless abort, seen once and not repeated.** A workflow reserved three copies for 300 ms, shrank that to two, renewed it, made calls and debited a busy counter, while rivals reserved and took copies of the same tuple. After three rewinds and one resume it aborted as `reserved`, in a spell of lost packets. It had no `tryTake` or `takeAll`, and the manual says that it is rewound to its `reserve`. The message is that of `Finish.lookForFreeCopies`, so `RefusedTakes.isFinal` was true. My 48 calm variants all behaved well. Try two refusals with a rerun between them that reads no fresh page.
- Show 4003 with a backup file, and with no lost packets. Any slow commit at a quiet home should open the window.
- Try 4003 with a response to a message, a label, a prepare or a reservation that rests on the lost commit.
- Raise a low limit to one that the shards share, and split under a low limit while calls are open.
- Add a node that cannot see the archive's folder, or sees an empty one, and let it lead a shard under a standby.
- Promote a following cluster with five replicas. I promoted only onto blank nodes.
- The load still has no namespaces, twin ids, large commits or S3 store. Run it on more cores, with long calls under the limits.

## Changing programs under running workflows

This tester ran three real nodes of 3235b326 on two cores, for about 45 minutes. Each find has a page and a script, which fails and passes with `--control`. The scripts need `migrate_rig.py`, and the reproductions' `rig.py` and `trial_rig.py`. None needs a fault.

### Finds

| Bug | Kind | What happens |
| --- | --- | --- |
| 4020 | Wrong answer | `patched` is false at a place that the workflow never reached, if the new code also mends its failure or drops its wait. A purchase is paid without the new screening. |
| 4021 | Wrong answer | `migrate --allow-repeats` lets a yes to 900 buy at 90,000, if the workflow has made a `count`. |
| 4022 | Needless pause | A migration to code that behaves the same pauses approved workflows that have made a `count`. |
| 4023 | Needless pause | A migration that only adds a label makes the next approval pause such a workflow. |
| 4024 | Wrong answer, mild | A shorter timeout is accepted for a wait whose reply took longer, and that reply commits as on time. |
| 4025 | Needless refusal | A fix behind `patched` cannot rescue a workflow that has failed in a branch. |
| 4026 | Needless abort | Going back by the manual passes the dry run and the migration, and the workflow then aborts as `unknown-field`. |
| 4027 | Wrong answer, narrow | The new code gets a peeked tuple that fails its pattern. Also, a message that `--allow-repeats` should skip aborts the workflow. |

4021 to 4023 share one cause: a migration cuts the journal at a count even if nothing about that count has changed. 4020 and 4025 are both in `Patches.isBehindTheOldProgram`. The causes come from reading, and no fix was tried.

### Smaller faults, each seen once

- A ramp of 5% that adds an optional field is accepted with a warning. Once it had written that field to a shared account, all 25 later debits of the default program aborted as `unknown-field`. The page of 4026 has more.
- Adding an optional field to a record gets the migration refused for a workflow that has matched that record with `exactly`, as the manual's main recipe does. The refusal says only "with other values".
- A workflow that was paused over a missing call was refused by `migrate`. The manual says that it is moved, and paused again.

### What held

- **Twins.** 400 random programs each ran three times with the same events, and one copy was migrated, 1,100 times in all. They had forks, races, checkpoints, reservations, prepares, votes, children, messages, posted answers, retries, waivers and patches. Their results, calls and tuples were compared.
  The 320 with no count never differed, and 50 of those ran under kills and freezes. Of the 80 that could count, four ended with a pause that their twins lacked. Two have the cause of 4022 and 4023. In the other two a migration raced with the harness's own waiver, and I did not look into them further.
  Some programs had not ended when their events ran out, and were compared as they stood.
- **Load.** 556 workflows under a ramp of 50% were migrated back and forth 686 times, through three kills, three freezes and one SIGTERM. All committed, on a program that the migrations' answers allowed. The hot counter, the stock and the children's effects were exact. No at-most-once call was doubled, each prepare had one confirm, and no reservation was left.
- A workflow with 40,000 matches and a patch in its loop was migrated, lost a node, and committed the right result, with and without a count.
- Seven kinds of race kept their winners across a migration's cut at a count.
- Takes, reservations and ordered reads gave what a new workflow gets, after an enum's order or a constructor had changed.
- A consumer's six running workflows were migrated to patched code, and each tuple was consumed once.
- A renamed input field got the migration refused, and a promised child kept its parent's program.

A tuple that came after a timeout was committed after a migration. The control did the same, as the manual says, so that is no find.

### Leads that I had no time for

- The waiver of 4021 should also clear a doubt that an earlier rewind has left.
- A migration's verdict carries a checkpoint but no conversation state. So a call that the new code turns from read-only into one with side effects may not count as a reply at the home.
- `resume --waive` or `--accept`, followed at once by a migration, may lose the operator's decision.
- Migrations of workflows that are paused as `restored`, `key-expired`, `already-sent` or `no-vote`, and of a consumer's later attempts.
- Schedules and consumers across a deploy that changes their input record.
- Checkpoints of over 10 MiB under kills, the removal of old JARs during a bulk migration, and ramps across a restore.

## Backups, archives, restores and promotions on large and full stores, at 3235b326

Two bugs showed on real processes. With sound clocks and room in the store, no acknowledged commit was lost, and no restore differed from its source.

### Finds

- **4041 (lost data, wrong answer).** One node's wrong wall clock misdates recovery points if that node leads half of the shards or more. A clock that is a year ahead for 5 s makes the cluster give up its whole history. A clock that is an hour behind makes `restore --at` return later commits.
- **4040 (hang).** An archive whose store has filled up never prunes again, although half of it is past the retention. A standby then acknowledges nothing until somebody adds room, or forces a stop 15 minutes later. Lowering `--retain` does not help. An earlier tester had read a part of this in the code.

### What held

The large source had 32 shards and 2.2 GB. It had tuples of 900 kB, commits of 8 MB with 4 MB of children, six waiting workflows that held 10 or 48 MB, and 2,000 small waiting workflows. After each restore I compared every tuple with the source. In the first two rows I also let the waiting workflows go on, and checked that the large ones and a sample of the small ones committed.

| What was tried | Count | Result |
| --- | --- | --- |
| That archive, restored on one node with a heap of 800 MB | 1 | It was equal to the source. |
| That backup file, restored on three nodes, through a kill of all nodes, a kill of one, a freeze, and three kills of the command | 1 | It was equal. |
| That file, restored on a disk that ran full twice and was enlarged each time | 1, and one that I cut short for time | The node stopped cleanly, and the result was equal. |
| Promotions under large puts, takes, workflows and children. They met kills of nodes and of the following command, outages of the store and backups, and in two runs splits. Each `promote` was killed after its fence, with its cluster, and run again | 3, with about 900 accepted workflows | Nothing was missing or doubled, and `--verify` passed. One run had three source nodes, was short of CPU, and had no following cluster through a mistake of mine. |
| A following cluster of 2.4 GB in one shard, moved to a new archive | 1 | It reloaded with under 10% more disk. It left a status request unanswered for up to 1.8 s meanwhile. |
| The forced stop of a standby whose store was full | 1 | It was refused early and worked after 15 minutes. `promote` refused the old archive, also with `--never-forced` once it had room, and the new one had all puts. |
| A backup archive on a mock of S3 that took 0.25 to 1.3 s for each request, on one node and on three | 6 | Five restores lacked only the last 2 to 6 s. One, at 3 MB a second on overloaded cores, lacked 23 s, which proves nothing. |
| Backups and an archive while 16 clients committed 7 MB each, with a heap of 1,200 MB | 1 | No recovery point was dropped for lack of memory. No backup failed, but I cut two of three short. |

### Leads that I had no time for

- A shard writes its log to the store one object of 2 MiB at a time, with two round trips for each. So a distant store limits a shard to a few MB a second, whatever the bandwidth. A put and a take of 0.8 MB wrote about 6 MB of log to the archive.
- A migration's command still has no bound against the 16 MiB of a restore's request. I found no easy program with enough memos to pass it.
- Clearing a following shard reads 4,096 values in one go, however large they are. On three nodes with slow disks that may depose leaders.
- `upgrade --check` holds a whole shard in memory, and reads the whole file once for each shard.
- A `restore` that the retention overtakes seems to report "The archive is damaged".
- A crash in the middle of a write to a folder leaves a `.part` file, which no listing shows and so nothing prunes.
- Not tried: five replicas, a wiped node in the middle of a restore, a drain during a backup, a gap in the log under a following cluster, damage to images, and a reservation across a promotion.
