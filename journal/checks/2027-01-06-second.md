# The second independent check of 6 January 2027

A fourth reviewer, who has not read the code or its tests, ran [the outside audit](../../verification/audit/README.md) against [the list of promises](../promises.md), with three new parts.
Of 118 promises, **27 are broken**, 61 were kept, and 30 are untested.

- It began with what [the last check](2027-01-06.md) had not tried, and tried all 7 of its untested promises. That left no time for the quiet parts, such as `rules` and `doors`.
  Every promise that is untested here was kept there, at d35ad879.
- *Kept* means only that these runs had cases of it, and none broke it. Many promises were tried only in part.
- *Broken* also covers a promise that a bug in the README's known issues at b54a0c2e breaks, whether or not these runs met it.
- Fixes were still being merged, so four commits were checked, in this order: f01b6aa9, 03c65f9a, c70b35a5 and **b54a0c2e**. Nothing later was checked.

## Findings

The first two are new. No run lost data that was confirmed. The scenes that fail were left strict.

1. **A resharding keeps its disk space, and a node that returns can fill its own disk** (now bug 150). From 2 shards to 8, a node's states grew from 357 MB to 1,141 MB, where twice is documented, and took 983 MB two minutes later.
   A node that died after the first split returned on a disk that was 70% full, filled it in 6 s, and failed at every start until it was given room. That disk was smaller than what its peers then used. It still did so at c70b35a5.
2. **A clean reboot stopped the cluster if a dropped node had been back for a moment.** That node died as a learner, and another rebooted 2 s later. Nothing was served for 45 s, until the first was started.
   It showed at f01b6aa9 and 03c65f9a, and is **fixed at c70b35a5**. An old disk beside such a learner then gave no wrong answer.
3. **A dropped voter cannot stand in** (bug 61). Nothing was served for 45 s. It was run only at f01b6aa9.
4. **A shard that has its majority cannot be read without the control group** (T17). It was run only at f01b6aa9.
5. **A race against a timer still flips in a rewind** (bug 9), in 4 of 4 workflows. It was run only at c70b35a5.

The last check's findings 2 (charsets) and 3 (rewinds with ample stock) are gone: their scenes pass at b54a0c2e.

## The runs

Every node was its own process. One cluster ran at a time, on 8 cores of a shared machine. One run was out of time: in its four minutes `3-rushed` got through 10 of its 11 faults. It broke no promise, and was not run again. Each load caught all its forgeries; the scenes have none.

| Commit | Passed, with the seed | Failed |
| --- | --- | --- |
| f01b6aa9 | `clients` 1001, `spring` 1002, `reboots` 1004, `clocks` 1005, `forgetful` 1006, `floods` 1007, `links` 1008, `members` 1009, `lone-voters` 1011, `chores` 1030, nine scenes of `clean-reboots` 1020 and 1027 | `full-disks` 1022 and 1023: finding 1. `clean-reboots` 1024 and 1026: finding 2. `voters` 1003: finding 3. `losses` 1010: finding 4. Their other scenes passed |
| 03c65f9a | The scenes of `clean-reboots` 1024, which meet finding 2 only by chance | `clean-reboots` 1026: finding 2 |
| c70b35a5 | The scenes of finding 2 in `clean-reboots` 1024, 1026 and 1128, `reboots` 1104, `idle-backups` 1112, `drain` 1113, `old-backup` 1114, `chores` 1130 | One scene of `full-disks` 1022: finding 1. `programs` 1115: finding 5 |
| b54a0c2e | `turns` 1201, `oddities` 1202, `rough` 1203, `parked` 1204, `5-operated` 1206, the aimed scene of finding 2 in `clean-reboots` 1026, the scene of `crowds` with ample stock 1208, `contract` 1209 | `3-rushed` 1205 is no pass: it ran out of time |

Upgrades began at ed741bd2. `5-operated` had 16 faults, 15,648 commits and 86,707 calls. There was no time for `reboots` at b54a0c2e.

**Changes after a first run.** Three scenes of `full-disks` 1021 failed by their own mistakes. One asked for a resharding with a node down, which is rightly refused. One could not shrink a disk, and left nodes in the way of the third.
They were mended, and run as 1022. The mirror of `clients` first lacked its libraries, and that scene was run again. No rule was loosened.

**Not tried:** 300 nodes; what is left of the open bugs, but for 9, 61 and 150; and `3-replicas`, `5-replicas`, `5-rushed`, `3-operated`, `rules`, `doors`, `upgrade`, `rolling`, `backups`, `restore`, `power`, `wanderings`, `thaws`, `peak` and most of `crowds`.

## The promises

¹ Only at a commit before b54a0c2e.

| Id | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| B1 | A workflow is saved only after its ack | **Broken** | Findings 3 and 4. Open bugs 61, 62, 66, 77, 78, 82 and 83. No run lost an acknowledged effect. |
| B2 | No reader sees a staged effect of an uncommitted or aborted workflow | Kept | `5-operated`. |
| B3 | Committed workflows have one serial order | Kept | The loads, and `turns`. |
| B4 | A branch resumed elsewhere makes the same match choices and reuses its recorded outside responses | **Broken** | Open bugs 1 and 79. No run met them. |
| B5 | A shard without a majority delays or refuses commits that touch it | Kept | `5-operated`. |
| B6 | A paused branch resumes after its node dies, on any machine, replays exactly, and commits with its siblings or not at all | Kept | `5-operated`. |
| B7 | Replay cost: a branch with 40,000 recorded matches is not replayed from zero when a node dies | **Broken** | Open bug 63. In `programs`¹ none of 40,001 events was replayed, with up to 12 MB of state. |
| B8 | Hot tuples: 5,000 suspended workflows that stage against one item neither deadlock nor starve | Untested | No time for `crowds`. |
| B9 | Coordinator loss: with 2,000 cross-shard commits in flight, none is left in doubt | Untested | No time for `crowds`. |
| B10 | Effects stay staged until one atomic commit | Kept | `5-operated`. |
| B11 | It carries 50,000 live workflows, about a million suspended branches, 64 shards and 300 nodes | Untested | No time for `peak`. |
| U1 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer | **Broken** | Finding 3. Open bugs 20, 61, 80 and 102. No fault gave a wrong answer in these runs. |
| U2 | A node that comes back with an old or empty disk catches up before it votes or answers | **Broken** | Open bugs 5, 77 and 78. Kept in `5-operated`, `voters`¹ and `lone-voters`¹. |
| U3 | Never lose data that was confirmed as saved, or data that can't be replaced | **Broken** | Open bugs 77, 78, 81 and 102. Nothing confirmed was lost. |
| R1 | An id has one outcome | **Broken** | Open bug 81. Kept in the loads and `idle-backups`¹. |
| R2 | The same id with an equal JSON value is the same workflow; with another it is 409 | Kept | `5-operated`. |
| R3 | A 202 means that the workflow is durable | Kept | `5-operated`. |
| R4 | A 4xx changed nothing | Kept | `contract` and `floods`¹. |
| R5 | After a 5xx or a lost connection, the same request may be sent again to any node | **Broken** | Open bug 102. Kept in `5-operated`. |
| R6 | Whatever was accepted ends once the faults do, and leaves no hold behind | **Broken** | Open bugs 1, 61, 62, 66, 82, 83 and 130. All work of these runs ended, also in `chores`¹. |
| R7 | No fault aborts a workflow | **Broken** | Open bugs 95, 110 and 130. Every abort in the loads was true. |
| R8 | A cancel and a commit never both win | Kept | `5-operated`. |
| R9 | A 200 to a reply means that the answer is durable and will reach the program | Kept | The loads, and `oddities`. |
| R10 | A transaction is atomic and never waits for tuples | Kept | `5-operated`. |
| R11 | A read at P shows exactly the commits below P, over all its queries and pages | Kept | `5-operated`. |
| R12 | A node that is cut off answers no read | Kept | `5-operated`. |
| R13 | Any node answers any request, over HTTP/1.1 or HTTP/2 | Kept | `5-operated`. |
| R14 | A `wait` is held until the end or until it is over, at most 60 s, and is then answered | Kept | `contract`. |
| R15 | Bad input is refused with a problem document, and harms nothing | Kept | `contract`. |
| R16 | Equal tuples are counted exactly, up to 2^53 | Untested | No time for `rules`. |
| R17 | Workflows that need none of the missing shards carry on | **Broken** | Open bug 97. Kept in `floods`¹. |
| R18 | Packets go round a broken link through a third node | Kept | `links`¹, and `3-rushed` as far as it got. |
| R19 | Under overload new work is refused with 429, so that old work finishes | Kept | `floods`¹. |
| R20 | Placement depends on the key or id alone until a resharding | Kept | Placement, in `5-operated`. Lists were not judged. |
| C1 | A once call is never sent twice | **Broken** | Open bugs 1, 98 and 104. No once call came twice. |
| C2 | A keyed call is sent again only after a loss or a retried status, with the same key, token and bytes | **Broken** | Open bug 98. Kept in `5-operated`. |
| C3 | A retry comes no sooner than `Retry-After` | Kept | `5-operated`. |
| C4 | `Idempotency-Key` is the same for all attempts of one call, and for no other call | Kept | `5-operated`. |
| C5 | After a rewind, a call with the same request gets its recorded answer | **Broken** | Open bug 1. Kept in `turns` and the rough loads. |
| C6 | A call is recorded before it is sent, and rests only on a view that was true at one position | Kept | The loads, and `turns`. |
| C7 | Calls and starts "after the commit" happen if and only if it commits | Kept | The rough loads. |
| C8 | An after-commit call is sent until it gets a 2xx, or is kept as `failed` until an operator resends or discards it | Kept | `5-operated`. |
| C9 | A timeout runs from when the call is recorded and covers all attempts | **Broken** | Open bug 105. Kept in `5-operated`. |
| C10 | A service that answered 202 gets the `onCancel` notice when nobody waits any more, and never for a call that was answered | Kept | The loads, and `turns`. |
| C11 | Any 2xx but 202 is an answer | Kept | `contract` and `oddities`. |
| C12 | `--limit` is the most calls at once | Untested | No time for `rules`. |
| C13 | A deploy does not change a service that another program uses, unless it says `--change-shared` | Untested | No time for `rules`. |
| W1 | A program that is accepted gives the same result wherever it is resumed | **Broken** | Finding 5. Open bugs 1, 9, 20, 22 and 107. |
| W2 | A deploy refuses threads, I/O, reflection, clocks, randomness and mutable static state | Untested | No time for `rules`. |
| W3 | A runaway program is stopped, moved to a sandbox, and paused or halted | Untested | No time for `rules`. |
| W4 | A timer is never early, whatever the clocks do, and it does fire | **Broken** | Open bugs 24, 105 and 106. Kept in `turns`, the rough loads and `clocks`¹. |
| W5 | A resumption replays only the journal since the last checkpoint | **Broken** | Open bugs 20 and 63. Kept in `programs`¹. |
| W6 | All that a workflow saw is still so at its commit, or it is rewound | **Broken** | Open bug 130. Kept in `turns` and the rough loads. |
| W7 | Branches share no memory | Kept | The rough loads. |
| W8 | A workflow within the limits of the table can commit | **Broken** | Open bugs 95 and 110. |
| W9 | Takes of a counted tuple don't conflict while there is enough, and nobody starves on a hot one | Kept | `crowds`: its scene with ample stock. Hot counters, in `clean-reboots`. |
| W10 | A read-only workflow sees one snapshot in all branches, across waits, failovers and a restore | Kept | `5-operated`. |
| W11 | Once a deploy returns, any node can run the program, and every later start runs it | Kept | `5-operated`. Open bug 102 is counted under U3. |
| W12 | A deploy refuses records that cannot travel as JSON, a misspelt service, and static initializers that run away | Untested | No time for `rules`. |
| W13 | A log line appears once, when its step is saved | Untested | No time for `rules`. |
| W14 | `replay` sends no call, and fails if the code asks, stages or ends differently | Untested | No time for `rules`. |
| W15 | Tidewell's purchase behaves as the contract says: the lowest quote wins, the books balance, and each abort reason is true | Kept | `5-operated`. |
| V1 | A value of a supported type that is put and then taken is equal to itself | **Broken** | Open bugs 22 and 100. Kept in the rough loads. |
| V2 | Matching compares as the field's type does, whoever wrote the tuple: numbers by value, sets in any order, times in any spelling | **Broken** | Open bugs 28 and 100. |
| V3 | A field that a record does not declare is never lost silently | Kept | One case, in `oddities`. |
| V4 | Nothing is coerced | Kept | `contract`. |
| V5 | A malformed tuple does not match, stays in the space and is reported | Untested | No time for `rules`. |
| F1 | A page has exactly the committed changes above `after` and below `next`, in the serial order | Kept | `5-operated`. |
| F2 | A page never splits a commit | Kept | `5-operated`. |
| F3 | A position works on any node, after any failover and after resharding | Kept | `5-operated`. |
| F4 | Changes that are gone give 410, never a silent gap | Kept | Across a restore, in `idle-backups`¹. The retention was not tried. |
| F5 | A poll waits at most `wait`, and is empty only if there was no change | Kept | `5-operated` and `links`¹. |
| F6 | The PostgreSQL mirror counts each change exactly once, through kills and with two mirrors | Kept | `clients`¹. |
| G1 | No time of a schedule runs twice, or early | Kept | `5-operated` and `oddities`. |
| G2 | Each copy of a tuple is consumed exactly once, in the same commit as the workflow's effects | Kept | `5-operated` and `oddities`. |
| G3 | An expired tuple is taken, or moved, by one ordinary transaction | Kept | `5-operated` and `oddities`. |
| G4 | Triggers survive failures, backups and resharding | Kept | `5-operated` and `oddities`. |
| G5 | Only an admin defines triggers | Untested | No time for `rules`. |
| M1 | `pauseOnFailure` and `pause` keep a workflow `running`, with its journal and answers | Kept | `5-operated`. Open bug 102 is counted under U3. |
| M2 | A migration moves a workflow only if the new code follows its journal and open calls | Kept | `5-operated` and `turns`. |
| M3 | A refused or dry-run migration changes nothing | Kept | `5-operated` and `turns`. |
| M4 | An answer by hand is durable, stands for ever, and is refused if it does not fit | Untested | No time for `rules`. |
| N1 | A node's usual command restarts it, whether its folder is current, old, damaged, empty or missing | **Broken** | Finding 1, which is open bug 150. Kept in `5-operated`. |
| N2 | Damage to a file is found without being read by anyone, is reported, and costs only that replica a copy | **Broken** | Open bug 66. Damage on each of three replicas was mended in `losses`¹. |
| N3 | A replaced machine that returns, or a twin, never loses a write or serves a stale read | Kept | `5-operated`. |
| N4 | With one node down, another can reboot without an operator | Kept | `clean-reboots`, and `reboots`¹. Broken before c70b35a5: finding 2. |
| N5 | After a power cut of all nodes, nothing acknowledged is missing | Untested | No time for `power`. |
| N6 | A full disk or a failed sync never leads to an ack | Kept | Full disks, in `full-disks`¹. Exit codes and failed syncs were not judged. |
| N7 | A crashed or frozen node's leads and workflows move | Kept | `5-operated` and `members`¹. |
| N8 | Nodes can be added and drained under load | **Broken** | Open bug 71. Kept in `rough`, `drain`¹, `members`¹ and `chores`¹. |
| N9 | Resharding runs under load, goes on by itself through failures and ends | **Broken** | Finding 1, which is open bug 150. Every resharding ended. |
| N10 | No node creates a cluster because its disk is empty, or runs on another cluster's or node's data | Untested | No time for `rules`. |
| N11 | A slow node is set aside, and returns when it is well | Kept | `5-operated`. |
| N12 | Nothing is assumed of clocks or of how long messages take | Kept | `clocks`¹ and `forgetful`¹. Open bug 80 is counted under U1. |
| N13 | `--trust-disk-after` never trusts an empty or damaged disk, or a replaced machine | Untested | No time for `rules`. |
| N14 | Retentions bound what finished workflows and changes take on disk | Untested | No time for `rules`. |
| O1 | Restarting the nodes one at a time loses no request, and neither loses nor repeats a call | Untested | No time for `upgrade`. |
| O2 | A cluster is upgraded a node at a time, under load | Kept | `parked`. |
| O3 | A backup is the whole cluster at one position, above all that was acknowledged before it began | **Broken** | Open bug 81. Kept in `idle-backups`¹. |
| O4 | A backup that verifies can be restored | Kept | `idle-backups`¹, with damaged copies. |
| O5 | After a restore, running workflows commit at most once, timers go on, recorded answers are reused, reply tokens work, and what a commit had promised happens | Kept | `old-backup`¹. |
| O6 | A restore serves nobody until it is whole, can be repeated, and overwrites no cluster | Kept | `old-backup`¹. |
| O7 | Once `read-only` has returned, nothing starts or commits, and no new call is made, also across restarts | Untested | No time for `restore`. |
| O8 | `up`, `down`, `deploy`, `reshard`, `drain` and the other commands do what they say, keep the data, and exit as documented | Kept | The commands that the runs used. Not `demo`. |
| J1 | Every call of the client is safe to repeat, and it repeats them on other nodes | Kept | Its exceptions and patience, in `clients`¹. |
| J2 | It goes only to the URLs that it was given, and sends a token only to `https` URLs | Kept | `clients`¹. |
| J3 | A Spring service does not start without a secret, and a request without it gets 401 and does not reach the method | Kept | `spring`¹. |
| J4 | A method's return, exception or `answerLater` reaches the workflow as the table says | Kept | `spring`¹. |
| S1 | No node is open beyond loopback by accident | Untested | No time for `doors`. |
| S2 | A secured node speaks only TLS 1.3, and hears only peers that its authority has certified | Untested | No time for `doors`. |
| S3 | Each route needs its role | Untested | No time for `doors`. |
| S4 | A reply token answers one call, and can't be derived from a key, another token or a reader's view | Untested | No time for `doors`. |
| S5 | A service's credentials go to that service alone, and into no journal, log, view, backup or data folder | Untested | No time for `rules`. |
| S6 | Another site's page can't use a node, and tuples can't put markup into the console | Untested | No time for `doors`. |
| S7 | No bytes at either port bring a node down | Untested | No time for `doors`. |
| S8 | No change to the security folder needs a restart, and a bad certificate is not used | Untested | No time for `doors`. |
| S9 | Every admin request and every 401 and 403 is in the audit log, with no token or body | Untested | No time for `doors`. |
| S10 | Data folders, backups and the files of `certify` can be read by their owner alone | Untested | No time for `doors`. |
