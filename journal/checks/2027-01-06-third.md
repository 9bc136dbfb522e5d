# The third independent check of 6 January 2027

A fifth reviewer, who has not read the code or its tests, ran [the outside audit](../../verification/audit/README.md) against [the list of promises](../promises.md), with one new part.
Of 118 promises, **33 are broken**, 84 were kept, and 1 untested.

- It began with what [the last check](2027-01-06-second.md) had not run or had not passed.
- *Kept* means only that these runs had cases of it, and none broke it. Many promises were tried only in part.
- *Broken* also covers a promise that a bug in the README's known issues at 3baef1ea breaks, whether or not these runs met it. That list has grown, and so has this count.
- Fixes were still being merged, so three commits were checked, in this order: 5b7ccb4f, 9fa85229 and **3baef1ea**. Nothing later was checked.

## Findings

No run lost data that was confirmed, or gave a wrong answer. What fails was left strict.

1. **With five replicas on five nodes, a resharding did not end while a node stayed dead** (N9). It had 4 of 12 shards after 90 s, while commits and reads went on. With three on three it ended after 26 s.
   It is new, showed at 5b7ccb4f, and is **fixed at 9fa85229**: with the same seed it ends about 25 s after one or two deaths. Further deaths, and an old disk beside the two that had missed the splits, then did no harm.
2. **A node that returns during a resharding can still fill its own disk** (bug 150). At 9fa85229 it came back on a disk that was 70% full, exited 16 times in 90 s, and became ready only once it was given room.
   The other half of that bug is better: from 2 shards to 8, a node's states grew from 356 MB to 697 MB two minutes later, where they had taken 983 MB. That is just within twice.
3. **`upgrade` fails, since a migration is refused while the workflow's home runs the old build.** It met four workflows, which then ended as usual. The audit demands that a migration to the same code is never refused.
   The refusal came with a fix and [is documented](../../docs/repairing-workflows.md). It breaks no promise of the list, but it is a cost of that fix. The run kept every other rule. It was run only at 5b7ccb4f.
4. **`5-rushed` ran out of time**, after 9 of its 11 faults, and so is no pass. It broke no promise, and was not run again.

**Where the rushed parts' time goes.** No fault may begin later than 150 s into the run, and each waits until all nodes are ready. A node that restarts under the rush lags, is set aside as slow, and is unready until it has been well for 5 or 10 s.
That took 41 s of `3-rushed` at 5b7ccb4f, which began its last fault with seconds to spare. With the same seed it took 55 s at ed741bd2, the build from before this round's fixes, and that ran out of time as the last check did.
So these runs show no slowdown by the fixes, and one pass does not show that the part is reliable. Beware that `run` exits with 0 though it reports `NO TIME`.

## The runs

Every node was its own process. One cluster ran at a time, on 8 cores of a shared machine. Each load caught all its forgeries; the scenes have none. No rule, limit or seed was changed after a run.

| Commit | Passed, with the seed | Failed |
| --- | --- | --- |
| 5b7ccb4f | `3-rushed` 1205, `rules` 1302, `doors` 1303, `power` 1305, `restore` 1306, `crowds` 1307, `reboots` 1308, `backups` 1310, `rolling` 1311, `thaws` 1312, `wanderings` 1313, `peak` 1314, `spring` 1315 | Two scenes of `lasting-losses` 1304: finding 1. `upgrade` 1309: finding 3. `5-rushed` 1301: finding 4 |
| 9fa85229 | `lasting-losses` 1304 and its two later scenes 1410, `clients` 1401, `contract` 1402, `3-operated` 1403 | One of five scenes of `full-disks` 1022: finding 2 |
| 3baef1ea | The first three scenes of `lasting-losses` 1304, `rough` 1501, `5-operated` 1502, `turns` 1503 | None |

The upgrade began at ed741bd2. `3-operated` had 16 faults, 17,633 commits and 98,346 calls. At 3baef1ea there was no time for `full-disks`, `power` or any upgrade.

**Not tried:** 300 nodes; what is left of the open bugs, but for 150; and `3-replicas`, `5-replicas`, `drain`, `forgetful`, `old-backup`, `clocks`, `floods`, `programs`, `links`, `voters`, `lone-voters`, `members`, `losses`, `idle-backups`, `clean-reboots`, `chores`, `oddities` and `parked`.

## The promises

¹ Only at 5b7ccb4f. ² Last at 9fa85229.

| Id | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| B1 | A workflow is saved only after its ack | **Broken** | Open bugs 5, 61, 62, 66, 77, 78, 82 and 83. No run lost an acknowledged effect. |
| B2 | No reader sees a staged effect of an uncommitted or aborted workflow | Kept | `5-operated`. |
| B3 | Committed workflows have one serial order | Kept | The loads, and `turns`. |
| B4 | A branch resumed elsewhere makes the same match choices and reuses its recorded outside responses | **Broken** | Open bugs 1 and 79. No run met them. |
| B5 | A shard without a majority delays or refuses commits that touch it | Kept | `5-operated`. |
| B6 | A paused branch resumes after its node dies, on any machine, replays exactly, and commits with its siblings or not at all | Kept | `5-operated`. |
| B7 | Replay cost: a branch with 40,000 recorded matches is not replayed from zero when a node dies | **Broken** | Open bug 63. Not tried. |
| B8 | Hot tuples: 5,000 suspended workflows that stage against one item neither deadlock nor starve | Kept | `crowds`¹. |
| B9 | Coordinator loss: with 2,000 cross-shard commits in flight, none is left in doubt | Kept | `crowds`¹. |
| B10 | Effects stay staged until one atomic commit | Kept | `5-operated`. |
| B11 | It carries 50,000 live workflows, about a million suspended branches, 64 shards and 300 nodes | Kept | `peak`¹: all but the 300 nodes, which were four. |
| U1 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer | **Broken** | Open bugs 20, 61, 80 and 102. No fault gave a wrong answer in these runs. |
| U2 | A node that comes back with an old or empty disk catches up before it votes or answers | **Broken** | Open bugs 5, 77 and 78. Kept in `5-operated`, `wanderings`¹ and `lasting-losses`. |
| U3 | Never lose data that was confirmed as saved, or data that can't be replaced | **Broken** | Open bugs 76, 77, 78, 81 and 102. Nothing confirmed was lost. |
| R1 | An id has one outcome | **Broken** | Open bug 81. Kept in the loads. |
| R2 | The same id with an equal JSON value is the same workflow; with another it is 409 | Kept | `5-operated`. |
| R3 | A 202 means that the workflow is durable | Kept | `5-operated`. |
| R4 | A 4xx changed nothing | Kept | `contract`². |
| R5 | After a 5xx or a lost connection, the same request may be sent again to any node | **Broken** | Open bug 102. Kept in `5-operated` and `thaws`¹. |
| R6 | Whatever was accepted ends once the faults do, and leaves no hold behind | **Broken** | Open bugs 1, 61, 62, 66, 82, 83 and 130. All workflows of these runs ended. |
| R7 | No fault aborts a workflow | **Broken** | Open bugs 95, 110 and 130. Every abort in the loads was true. |
| R8 | A cancel and a commit never both win | Kept | `5-operated`. |
| R9 | A 200 to a reply means that the answer is durable and will reach the program | Kept | `5-operated`. |
| R10 | A transaction is atomic and never waits for tuples | Kept | `5-operated`. |
| R11 | A read at P shows exactly the commits below P, over all its queries and pages | Kept | `5-operated`. |
| R12 | A node that is cut off answers no read | Kept | `5-operated`. |
| R13 | Any node answers any request, over HTTP/1.1 or HTTP/2 | Kept | `5-operated`. |
| R14 | A `wait` is held until the end or until it is over, at most 60 s, and is then answered | Kept | `contract`². |
| R15 | Bad input is refused with a problem document, and harms nothing | Kept | `contract`². |
| R16 | Equal tuples are counted exactly, up to 2^53 | Kept | `rules`¹. |
| R17 | Workflows that need none of the missing shards carry on | **Broken** | Open bug 97. Kept in `crowds`¹. |
| R18 | Packets go round a broken link through a third node | Kept | `3-rushed`¹: single broken links. |
| R19 | Under overload new work is refused with 429, so that old work finishes | Untested | No time for the floods. |
| R20 | Placement depends on the key or id alone until a resharding | Kept | Placement, in `5-operated`. Lists were not judged. |
| C1 | A once call is never sent twice | **Broken** | Open bugs 1, 98 and 104. No once call came twice. |
| C2 | A keyed call is sent again only after a loss or a retried status, with the same key, token and bytes | **Broken** | Open bug 98. Kept in `5-operated`. |
| C3 | A retry comes no sooner than `Retry-After` | Kept | `5-operated`. |
| C4 | `Idempotency-Key` is the same for all attempts of one call, and for no other call | Kept | `5-operated`. |
| C5 | After a rewind, a call with the same request gets its recorded answer | **Broken** | Open bug 1. Kept in `turns` and `rough`. |
| C6 | A call is recorded before it is sent, and rests only on a view that was true at one position | Kept | The loads, and `turns`. |
| C7 | Calls and starts "after the commit" happen if and only if it commits | Kept | `rough`. |
| C8 | An after-commit call is sent until it gets a 2xx, or is kept as `failed` until an operator resends or discards it | Kept | `5-operated`. |
| C9 | A timeout runs from when the call is recorded and covers all attempts | **Broken** | Open bug 105. Kept in `5-operated`. |
| C10 | A service that answered 202 gets the `onCancel` notice when nobody waits any more, and never for a call that was answered | Kept | The loads, and `turns`. |
| C11 | Any 2xx but 202 is an answer | Kept | `contract`². |
| C12 | `--limit` is the most calls at once | Kept | `rules`¹. |
| C13 | A deploy does not change a service that another program uses, unless it says `--change-shared` | Kept | `rules`¹. |
| W1 | A program that is accepted gives the same result wherever it is resumed | **Broken** | Open bugs 1, 9, 20, 21, 22 and 107. Kept in `turns` and `rough`. |
| W2 | A deploy refuses threads, I/O, reflection, clocks, randomness and mutable static state | **Broken** | Open bug 21. That is only for programs deployed before its fix. Kept in `rules`¹. |
| W3 | A runaway program is stopped, moved to a sandbox, and paused or halted | Kept | `rules`¹. |
| W4 | A timer is never early, whatever the clocks do, and it does fire | **Broken** | Open bugs 24, 105 and 106. Kept in `turns` and `rough`. |
| W5 | A resumption replays only the journal since the last checkpoint | **Broken** | Open bugs 20 and 63. Large values came back whole in `rough`. |
| W6 | All that a workflow saw is still so at its commit, or it is rewound | **Broken** | Open bug 130. Kept in `turns` and `rough`. |
| W7 | Branches share no memory | Kept | `rough`. |
| W8 | A workflow within the limits of the table can commit | **Broken** | Open bugs 95 and 110. Kept in `rules`¹. |
| W9 | Takes of a counted tuple don't conflict while there is enough, and nobody starves on a hot one | Kept | `crowds`¹. |
| W10 | A read-only workflow sees one snapshot in all branches, across waits, failovers and a restore | Kept | `5-operated`. |
| W11 | Once a deploy returns, any node can run the program, and every later start runs it | Kept | `5-operated` and `thaws`¹. Open bug 102 is counted under U3. |
| W12 | A deploy refuses records that cannot travel as JSON, a misspelt service, and static initializers that run away | Kept | `rules`¹. |
| W13 | A log line appears once, when its step is saved | Kept | `rules`¹. |
| W14 | `replay` sends no call, and fails if the code asks, stages or ends differently | Kept | `rules`¹. |
| W15 | Tidewell's purchase behaves as the contract says: the lowest quote wins, the books balance, and each abort reason is true | Kept | `5-operated`. |
| V1 | A value of a supported type that is put and then taken is equal to itself | **Broken** | Open bugs 22 and 100. Kept in `rules`¹ and `rough`. |
| V2 | Matching compares as the field's type does, whoever wrote the tuple: numbers by value, sets in any order, times in any spelling | **Broken** | Open bugs 28 and 100. Kept in `rules`¹. |
| V3 | A field that a record does not declare is never lost silently | **Broken** | Open bug 76. That is only for workflows from before format 7. Kept in `rules`¹. |
| V4 | Nothing is coerced | Kept | `contract`². |
| V5 | A malformed tuple does not match, stays in the space and is reported | **Broken** | Open bug 163, which is only after a migration. Kept in `rules`¹. |
| F1 | A page has exactly the committed changes above `after` and below `next`, in the serial order | Kept | `5-operated`. |
| F2 | A page never splits a commit | Kept | `5-operated`. |
| F3 | A position works on any node, after any failover and after resharding | Kept | `5-operated`. |
| F4 | Changes that are gone give 410, never a silent gap | Kept | `rules`¹. |
| F5 | A poll waits at most `wait`, and is empty only if there was no change | Kept | `5-operated`. |
| F6 | The PostgreSQL mirror counts each change exactly once, through kills and with two mirrors | Kept | `clients`². |
| G1 | No time of a schedule runs twice, or early | Kept | `5-operated`. |
| G2 | Each copy of a tuple is consumed exactly once, in the same commit as the workflow's effects | Kept | `5-operated`. |
| G3 | An expired tuple is taken, or moved, by one ordinary transaction | Kept | `5-operated`. |
| G4 | Triggers survive failures, backups and resharding | Kept | `5-operated`. |
| G5 | Only an admin defines triggers | Kept | `rules`¹ and `doors`¹. |
| M1 | `pauseOnFailure` and `pause` keep a workflow `running`, with its journal and answers | Kept | `5-operated` and `thaws`¹. Open bug 102 is counted under U3. |
| M2 | A migration moves a workflow only if the new code follows its journal and open calls | **Broken** | Open bug 163. Kept in `5-operated`. See also finding 3. |
| M3 | A refused or dry-run migration changes nothing | Kept | `5-operated` and `turns`. See finding 3. |
| M4 | An answer by hand is durable, stands for ever, and is refused if it does not fit | Kept | `rules`¹. |
| N1 | A node's usual command restarts it, whether its folder is current, old, damaged, empty or missing | **Broken** | Open bug 150. It is finding 2. Kept in `5-operated`. |
| N2 | Damage to a file is found without being read by anyone, is reported, and costs only that replica a copy | **Broken** | Open bug 66. Kept in `rules`¹. |
| N3 | A replaced machine that returns, or a twin, never loses a write or serves a stale read | Kept | `5-operated`. |
| N4 | With one node down, another can reboot without an operator | Kept | `reboots`¹. |
| N5 | After a power cut of all nodes, nothing acknowledged is missing | Kept | `power`¹. |
| N6 | A full disk or a failed sync never leads to an ack | Kept | `rules`¹, and two scenes of `full-disks`². Failed syncs were not tried. |
| N7 | A crashed or frozen node's leads and workflows move | Kept | `5-operated` and `lasting-losses`. |
| N8 | Nodes can be added and drained under load | **Broken** | Open bug 71. Drains were kept in `rough`. |
| N9 | Resharding runs under load, goes on by itself through failures and ends | **Broken** | Open bug 150. It is finding 2. Finding 1 broke it too, at 5b7ccb4f. |
| N10 | No node creates a cluster because its disk is empty, or runs on another cluster's or node's data | Kept | `rules`¹. |
| N11 | A slow node is set aside, and returns when it is well | **Broken** | Open bug 44. A slow node returned in `5-operated`. |
| N12 | Nothing is assumed of clocks or of how long messages take | Kept | Pauses and cuts, in the loads. No clock was made to jump. Open bug 80 is counted under U1. |
| N13 | `--trust-disk-after` never trusts an empty or damaged disk, or a replaced machine | Kept | `rules`¹. |
| N14 | Retentions bound what finished workflows and changes take on disk | Kept | `rules`¹. |
| O1 | Restarting the nodes one at a time loses no request, and neither loses nor repeats a call | Kept | `rolling`¹. |
| O2 | A cluster is upgraded a node at a time, under load | Kept | The upgrade of finding 3, at 5b7ccb4f, kept every rule about it. |
| O3 | A backup is the whole cluster at one position, above all that was acknowledged before it began | **Broken** | Open bug 81. Kept in `backups`¹. |
| O4 | A backup that verifies can be restored | Kept | `backups`¹ and `restore`¹. No damaged backup was tried. |
| O5 | After a restore, running workflows commit at most once, timers go on, recorded answers are reused, reply tokens work, and what a commit had promised happens | Kept | `backups`¹ and `restore`¹. No damaged backup was tried. |
| O6 | A restore serves nobody until it is whole, can be repeated, and overwrites no cluster | Kept | `backups`¹ and `restore`¹. No damaged backup was tried. |
| O7 | Once `read-only` has returned, nothing starts or commits, and no new call is made, also across restarts | Kept | `restore`¹ and `thaws`¹. |
| O8 | `up`, `down`, `deploy`, `reshard`, `drain` and the other commands do what they say, keep the data, and exit as documented | **Broken** | Open bug 3. The commands that the runs used kept it. Not `demo`. |
| J1 | Every call of the client is safe to repeat, and it repeats them on other nodes | Kept | `clients`² and `rules`¹. |
| J2 | It goes only to the URLs that it was given, and sends a token only to `https` URLs | Kept | `clients`². |
| J3 | A Spring service does not start without a secret, and a request without it gets 401 and does not reach the method | Kept | `spring`¹, with an application that was built earlier that day. |
| J4 | A method's return, exception or `answerLater` reaches the workflow as the table says | Kept | `spring`¹, with an application that was built earlier that day. |
| S1 | No node is open beyond loopback by accident | Kept | `doors`¹. |
| S2 | A secured node speaks only TLS 1.3, and hears only peers that its authority has certified | Kept | `doors`¹. |
| S3 | Each route needs its role | Kept | `doors`¹. |
| S4 | A reply token answers one call, and can't be derived from a key, another token or a reader's view | Kept | `doors`¹. |
| S5 | A service's credentials go to that service alone, and into no journal, log, view, backup or data folder | Kept | `rules`¹. |
| S6 | Another site's page can't use a node, and tuples can't put markup into the console | Kept | `doors`¹. |
| S7 | No bytes at either port bring a node down | Kept | `doors`¹. |
| S8 | No change to the security folder needs a restart, and a bad certificate is not used | Kept | `doors`¹. |
| S9 | Every admin request and every 401 and 403 is in the audit log, with no token or body | Kept | `doors`¹. |
| S10 | Data folders, backups and the files of `certify` can be read by their owner alone | Kept | `doors`¹. |
