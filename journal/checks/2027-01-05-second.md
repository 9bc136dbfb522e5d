# The second independent check of 5 January 2027

A second reviewer, who has not read the code or its tests, ran [the outside audit](../../verification/audit/README.md) against [the list of promises](../promises.md) again.
Of 118 promises, **18 are broken**, 99 were kept, and 1 is untested.

- *Kept* means only that these runs had cases of it, and none broke it. Where only a part was tried, the row says so.
- *Broken* also covers a promise that a bug in the README's known issues breaks, whether or not these runs met that bug. That list now has the limits 77 to 83 too, so more promises are broken than in [the first check](2027-01-05.md).
- Fixes were still being merged, so three commits were checked, in this order: f3b6c3ae, 417ec661 and **7eb63462**. Each run names its own. A row that names no commit rests on the last two.
  A verdict from an earlier commit was not confirmed on a later one.

## Findings

The first three were still there at 417ec661, and were not run again at 7eb63462. Their scenes fail, and were left strict.

1. **A dropped voter cannot stand in** (bug 61). A node is down for 31 s, a second is killed, and the first returns on its sound disk. Nothing was served for 45 s, until the scene went on. No answer was wrong.
2. **A workflow that holds 12 MB cannot make 40,000 matches by itself** (bug 63). At f3b6c3ae it committed, and replayed 40,000 of 40,001 events. At 417ec661 it is paused as `unsavable` after 9,000, though it is within the table of limits.
3. **A race against a timer can still flip in a rewind** (what is left of bug 9). The winner's first call changes, and now takes 8 s against a timer of 4 s. In 4 of 4 workflows a service was told one winner, and then the other.
   The README named this case as a bug at f3b6c3ae. The documents now allow it, and a timer that must fire may leave no choice. A race of two calls keeps its winner.
4. **A shard that has its majority cannot be read without the control group** (T17), at f3b6c3ae and 7eb63462. Three of seven nodes were killed, and a sound shard answered no read for 30 s.
   This scene does not show bug 62 or judge its fix. It does not make sure that every shard keeps its majority, and in a fresh cluster of that shape those three nodes hold most of five shards.

These showed at f3b6c3ae, and the same scene passed after the fix:

| What | At f3b6c3ae | Passed at |
| --- | --- | --- |
| Bug 5: a lone voter's old disk knows its successor as drained | Both led, and acknowledged commits were lost: 1,745 wrong reads | 417ec661 |
| Bug 1: a loop, indexes, and items that differ far inside | 12 of 12 workflows repeated once calls | 417ec661 |
| T15: workflows that change no tuple, across a restore | 5 acknowledged outcomes came back with other positions, from 3 of 4 backups | 417ec661 |
| Bug 20: exceptions in a checkpoint | Disabled suppression and a null cause were forgotten | 417ec661 |
| Bug 60: two power cuts with one of five gone | Nothing was served for 45 s | 417ec661 |
| New: the Java client outlasted its patience at a silent node | A patience of 5 s took about 15 s | 7eb63462 |
| Bug 66: damage on each of three replicas | Reads and commits went on, but no copy ever ended | 7eb63462 |

After the last fixes but one, an author of the fixes ran `lone-voters`, `rough` and `parked` (from f3b6c3ae) again, unchanged, at 3c7643f4 with seed 401. All three passed.

## The runs

Every node was its own process. One cluster ran at a time, on 8 cores of a shared machine. No run was out of time. Each load caught all its forgeries; the scenes have none.

| Part | Commit | Seed | Size | Result |
| --- | --- | --- | --- | --- |
| `5-rushed` | f3b6c3ae | 101 | 11 faults, 13,012 commits | Passed |
| `5-operated` | f3b6c3ae | 102 | 16 faults, 13,476 commits | Passed |
| `3-rushed` | f3b6c3ae | 103 | 11 faults, 13,266 commits | Passed |
| `programs` | f3b6c3ae | 104 | 3 scenes | **Failed** all: bugs 1, 9, 20 and 63 |
| `idle-backups` | f3b6c3ae | 105 | 4 backups | **Failed**: T15 |
| `crowds` | f3b6c3ae | 106 | 3 scenes | Passed |
| `floods` | f3b6c3ae | 107 | 3 scenes | **Failed** 2: those floods were too light to be refused |
| `lone-voters` | f3b6c3ae | 108 | 3 scenes | **Failed** 1: bug 5 |
| `voters` | f3b6c3ae | 109 | 3 scenes | **Failed** 2: bugs 60 and 61 |
| `links` | f3b6c3ae | 110 | 9 cuts, 4,646 commits | Passed |
| `losses` | f3b6c3ae | 111 | 2 scenes | **Failed** 1: finding 4 |
| `rolling` | f3b6c3ae | 112 | 9 restarts, 5 faults, 7,928 commits | Passed |
| `wanderings` | f3b6c3ae | 113 | 48 steps, 31,628 commits | Passed |
| `clients` | f3b6c3ae | 114 | 2 scenes | **Failed** 1: the client's patience |
| `spring` | f3b6c3ae | 115 | 1 scene | Passed |
| `members` | f3b6c3ae | 116 | 5,909 commits | Passed |
| `floods`, made heavier | f3b6c3ae | 117 | 3 scenes | Passed |
| `rules`, `doors`, `contract` | f3b6c3ae | | 24, 9 and 48 checks | Passed |
| `losses`, the damage, made stricter | f3b6c3ae | 120 | 1 scene | **Failed**: bug 66 |
| `clocks` | f3b6c3ae | 122 | 5 faults, 2,021 commits | Passed |
| `forgetful` | f3b6c3ae | 123 | 4 faults, 6,478 commits | Passed |
| `programs` | 417ec661 | 201 | 3 scenes | **Failed** 2: findings 2 and 3 |
| `parked`, from ed741bd2 | 417ec661 | 202 | 5 restarts, 2 faults, 2,531 commits | Passed |
| `idle-backups` | 417ec661 | 203 | 4 backups | Passed |
| `voters` | 417ec661 | 204 | 3 scenes | **Failed** 1: finding 1 |
| `lone-voters` | 417ec661 | 205 | 3 scenes | Passed |
| `parked`, from f3b6c3ae | 417ec661 | 206 | 5 restarts, 2 faults, 1,971 commits | Passed |
| `old-backup`, from ed741bd2 | 417ec661 | 207 | 3 faults, 924 commits | Passed |
| `reboots` | 417ec661 | 208 | 10 faults, 12,274 commits | Passed |
| `3-operated` | 417ec661 | 210 | 16 faults, 11,660 commits | Passed |
| `programs`, the rewinds, with a race of calls | 417ec661 | 214 | 1 scene, run twice by mistake | **Failed** both times: finding 3 |
| `floods` | 417ec661 | 215 | 3 scenes | Passed |
| `power` | 7eb63462 | 209 | 5 faults, 1,884 commits | Passed |
| `restore` | 7eb63462 | 211 | 3 faults, 1,159 commits | Passed |
| `rough` | 7eb63462 | 212 | 7 faults, 2,729 commits | Passed |
| `clients`, the Java client | 7eb63462 | 301 | 1 scene | Passed |
| `wanderings`, five replicas | 7eb63462 | 216 | 24 steps, 4,380 commits | Passed |
| `losses` | 7eb63462 | 302 | 2 scenes | **Failed** 1: finding 4 |

**Three new scenes were changed after their first run**, each to ask for more. Two floods were made heavier, the damaged replicas must now be mended, and the rewinds got a race of two calls. No older rule was changed.

**Not tried:** the size of B11; a flood that never stops; the limits 77 to 83; what is left of bugs 1, 20, 22, 24, 27, 28, 62, 66 and 71; `old-backup` from f3b6c3ae; and `upgrade`, `backups` and `drain`.
The rushed parts, `5-operated`, `crowds`, `rules`, `doors` and `contract` ran only at f3b6c3ae.

## The promises

| Id | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| B1 | A workflow is saved only after its ack | **Broken** | Finding 1 (bug 61). Open bugs 62, 66 and 77 to 83. No acknowledged effect was lost after f3b6c3ae. |
| B2 | No reader sees a staged effect of an uncommitted or aborted workflow | Kept | Every read equals the replay, the feed or the ledger, in all loads after f3b6c3ae. At f3b6c3ae bug 5 broke B3. Open bugs 77 and 78 are counted under U2. |
| B3 | Committed workflows have one serial order | Kept | Every read equals the replay, the feed or the ledger, in all loads after f3b6c3ae. At f3b6c3ae bug 5 broke B3. Open bugs 77 and 78 are counted under U2. |
| B4 | A branch resumed elsewhere makes the same match choices and reuses its recorded outside responses | **Broken** | Open bugs 1, in part, and 79. No run met them after f3b6c3ae. |
| B5 | A shard without a majority delays or refuses commits that touch it | Kept | `3-operated`: 586 commits delayed in five outages, none acknowledged. Five replicas and `crowds` at f3b6c3ae. |
| B6 | A paused branch resumes after its node dies, on any machine, replays exactly, and commits with its siblings or not at all | Kept | `3-operated`: 1,119 resumed. `parked` and both restores. Waits of a minute or two, not hours. |
| B7 | Replay cost: a branch with 40,000 recorded matches is not replayed from zero when a node dies | **Broken** | Finding 2 (bug 63). With 2 MB of state or less, none of 40,001 events was replayed. |
| B8 | Hot tuples: 5,000 suspended workflows that stage against one item neither deadlock nor starve | Kept | `crowds`, at f3b6c3ae only: 5,000 on ample stock, on scarce stock and on a counter, each with two kills. |
| B9 | Coordinator loss: with 2,000 cross-shard commits in flight, none is left in doubt | Kept | `crowds`, at f3b6c3ae only: 2,086 and 2,118 commits in flight. All ended within 3.2 s, and no hold was left. |
| B10 | Effects stay staged until one atomic commit | Kept | Every read equals the replay, the feed or the ledger, in all loads after f3b6c3ae. At f3b6c3ae bug 5 broke B3. Open bugs 77 and 78 are counted under U2. |
| B11 | It carries 50,000 live workflows, about a million suspended branches, 64 shards and 300 nodes | Untested | That size was not run. Seven nodes, 20 shards and some thousands of live workflows were the most. |
| U1 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer | **Broken** | Finding 1. Open bugs 20 and 80. No kill, pause, cut or restart gave a wrong answer after f3b6c3ae. |
| U2 | A node that comes back with an old or empty disk catches up before it votes or answers | **Broken** | Open bugs 77 and 78, which no run staged. Kept in `voters`, `lone-voters`, `wanderings`, `reboots` and `3-operated`. |
| U3 | Never lose data that was confirmed as saved, or data that can't be replaced | **Broken** | Open bugs 77, 78 and 81, which no run staged. Nothing confirmed was lost after f3b6c3ae. |
| R1 | An id has one outcome | **Broken** | Open bug 81, which no run staged. Kept in `3-operated`, and for 8,598 outcomes in `idle-backups`. |
| R2 | The same id with an equal JSON value is the same workflow; with another it is 409 | Kept | `3-operated` and `reboots`. `contract` at f3b6c3ae. |
| R3 | A 202 means that the workflow is durable | Kept | `3-operated` and `reboots`. `contract` at f3b6c3ae. |
| R4 | A 4xx changed nothing | Kept | `floods`: no start that got 429 committed, and each had `Retry-After`. `contract` at f3b6c3ae. |
| R5 | After a 5xx or a lost connection, the same request may be sent again to any node | Kept | `3-operated` and `reboots`. `contract` at f3b6c3ae. |
| R6 | Whatever was accepted ends once the faults do, and leaves no hold behind | **Broken** | Findings 1 and 2: work waits for an operator. Open bugs 62, 66, 82 and 83. All other work ended. |
| R7 | No fault aborts a workflow | Kept | `3-operated` and `reboots`. `contract` at f3b6c3ae. |
| R8 | A cancel and a commit never both win | Kept | `3-operated` and `reboots`. `contract` at f3b6c3ae. |
| R9 | A 200 to a reply means that the answer is durable and will reach the program | Kept | `3-operated` and `reboots`. `contract` at f3b6c3ae. |
| R10 | A transaction is atomic and never waits for tuples | Kept | 1,313 `no-match` in `3-operated`. `absent`, `read` and `exactly` on a busy channel in the rough load. |
| R11 | A read at P shows exactly the commits below P, over all its queries and pages | Kept | `3-operated`: 5,990 snapshots, 966 of them paged. |
| R12 | A node that is cut off answers no read | Kept | One cut-off in `3-operated`, and one in `reboots`. |
| R13 | Any node answers any request, over HTTP/1.1 or HTTP/2 | Kept | `3-operated` and `reboots`. `contract` at f3b6c3ae. |
| R14 | A `wait` is held until the end or until it is over, at most 60 s, and is then answered | Kept | `contract`, at f3b6c3ae only. |
| R15 | Bad input is refused with a problem document, and harms nothing | Kept | `contract`, at f3b6c3ae only. |
| R16 | Equal tuples are counted exactly, up to 2^53 | Kept | Every count in the loads. `rules`, at 2^53, at f3b6c3ae. |
| R17 | Workflows that need none of the missing shards carry on | Kept | `floods`: bystanders committed after a backlog of 25 s behind a lost shard. `crowds` at f3b6c3ae: beside 2,000 blocked commits. docs/memory.md says that a larger backlog gets bystanders 429 too; that was not reached. |
| R18 | Packets go round a broken link through a third node | Kept | `lone-voters`. At f3b6c3ae: `links`, with nine cuts, and both rushed parts. |
| R19 | Under overload new work is refused with 429, so that old work finishes | Kept | `floods`: five floods on heaps of 512 MB. No node died, and all 20,483 accepted workflows committed. Each flood stopped within 25 s, so a lasting one (bug 73) was not tried. |
| R20 | Placement depends on the key or id alone until a resharding | Kept | Placement, in `3-operated`. Lists were not judged. |
| C1 | A once call is never sent twice | **Broken** | Open bug 1, in part. Its three cases in `programs` repeated once calls at f3b6c3ae, and none at 417ec661. |
| C2 | A keyed call is sent again only after a loss or a retried status, with the same key, token and bytes | Kept | `3-operated`: 7,586 keyed repeats, each with a cause. Open bug 79 is its stated limit, and is counted under B4. |
| C3 | A retry comes no sooner than `Retry-After` | Kept | `3-operated`: 7,444 refusals, 2,501 with `Retry-After`. |
| C4 | `Idempotency-Key` is the same for all attempts of one call, and for no other call | Kept | `rough`, `3-operated` and both runs of `parked`. A request that changes is a new call: see C1 and W1. |
| C5 | After a rewind, a call with the same request gets its recorded answer | Kept | `rough`, `3-operated` and both runs of `parked`. A request that changes is a new call: see C1 and W1. |
| C6 | A call is recorded before it is sent, and rests only on a view that was true at one position | Kept | `3-operated`: 64,554 calls. |
| C7 | Calls and starts "after the commit" happen if and only if it commits | Kept | The rough loads. `forgetful` at f3b6c3ae: 4,575 children, once each. |
| C8 | An after-commit call is sent until it gets a 2xx, or is kept as `failed` until an operator resends or discards it | Kept | `3-operated`: 1,468 after-commit calls, 131 resent. |
| C9 | A timeout runs from when the call is recorded and covers all attempts | Kept | `3-operated`: 64,554 calls. |
| C10 | A service that answered 202 gets the `onCancel` notice when nobody waits any more, and never for a call that was answered | Kept | The rough loads: notices after timeouts only. |
| C11 | Any 2xx but 202 is an answer | Kept | `contract`, at f3b6c3ae only: the statuses. |
| C12 | `--limit` is the most calls at once | Kept | `rules`, at f3b6c3ae only: the limit. Probing was not judged. |
| C13 | A deploy does not change a service that another program uses, unless it says `--change-shared` | Kept | `rules`, at f3b6c3ae only. |
| W1 | A program that is accepted gives the same result wherever it is resumed | **Broken** | Finding 3. Open bugs 1 and 20, in part. Kept for the races of `parked` and `old-backup`, also those that ed741bd2 had run. |
| W2 | A deploy refuses threads, I/O, reflection, clocks, randomness and mutable static state | Kept | `rules`, at f3b6c3ae only: nine refusals. Open bug 20 is counted under W1 and W5. |
| W3 | A runaway program is stopped, moved to a sandbox, and paused or halted | Kept | Programs that threw, in the rough loads. `rules` at f3b6c3ae: a loop and a hoard. |
| W4 | A timer is never early, whatever the clocks do, and it does fire | **Broken** | Open bug 24, for workflows that ran under format 7, which no run staged. Kept in the rough loads, and in `clocks` at f3b6c3ae. |
| W5 | A resumption replays only the journal since the last checkpoint | **Broken** | Finding 2. Open bug 20, in part. |
| W6 | All that a workflow saw is still so at its commit, or it is rewound | Kept | The rough loads: rewinds, and counts equal to the replay. Joins and choices of tuples were not used. |
| W7 | Branches share no memory | Kept | Forks, races and failed branches in the rough loads. `entangled` was not provoked. |
| W8 | A workflow within the limits of the table can commit | **Broken** | Finding 2. The limits of the table were kept in `rules`, at f3b6c3ae. |
| W9 | Takes of a counted tuple don't conflict while there is enough, and nobody starves on a hot one | Kept | `3-operated`. `crowds` at f3b6c3ae: no rewind with ample stock, and at most two on a counter. |
| W10 | A read-only workflow sees one snapshot in all branches, across waits, failovers and a restore | Kept | `3-operated`: 243 read-only workflows. Their outcomes across a restore, in `idle-backups`. None was left waiting across a restore. |
| W11 | Once a deploy returns, any node can run the program, and every later start runs it | Kept | `3-operated`: 39 deploys. |
| W12 | A deploy refuses records that cannot travel as JSON, a misspelt service, and static initializers that run away | Kept | `rules`, at f3b6c3ae only. |
| W13 | A log line appears once, when its step is saved | Kept | `rules`, at f3b6c3ae only. |
| W14 | `replay` sends no call, and fails if the code asks, stages or ends differently | Kept | `rules`, at f3b6c3ae only. |
| W15 | Tidewell's purchase behaves as the contract says: the lowest quote wins, the books balance, and each abort reason is true | Kept | `3-operated` and `reboots`. |
| V1 | A value of a supported type that is put and then taken is equal to itself | **Broken** | Open bug 22, in part, which no run staged. Kept in `rules`, at f3b6c3ae, and for large values in the rough loads. |
| V2 | Matching compares as the field's type does, whoever wrote the tuple: numbers by value, sets in any order, times in any spelling | **Broken** | Open bug 28, in part, which no run staged. Kept in `rules`, at f3b6c3ae. |
| V3 | A field that a record does not declare is never lost silently | Kept | `rules`, at f3b6c3ae only. |
| V4 | Nothing is coerced | Kept | `contract`, at f3b6c3ae only. |
| V5 | A malformed tuple does not match, stays in the space and is reported | Kept | `rules`, at f3b6c3ae only. |
| F1 | A page has exactly the committed changes above `after` and below `next`, in the serial order | Kept | `3-operated`: 3,452 pages. The whole feed in each rough part, also after a restore. |
| F2 | A page never splits a commit | Kept | `3-operated`: 3,452 pages. The whole feed in each rough part, also after a restore. |
| F3 | A position works on any node, after any failover and after resharding | Kept | `3-operated`: 3,452 pages. The whole feed in each rough part, also after a restore. |
| F4 | Changes that are gone give 410, never a silent gap | Kept | `idle-backups`: a reader that was ahead of a restore got 410. `rules` at f3b6c3ae: the retention. Open bug 27 is its stated limit. |
| F5 | A poll waits at most `wait`, and is empty only if there was no change | Kept | `3-operated`. `links` at f3b6c3ae: idle polls on every node behind each broken link. |
| F6 | The PostgreSQL mirror counts each change exactly once, through kills and with two mirrors | Kept | `clients`, at f3b6c3ae only: two mirrors, 7,775 commits, twelve faults and a resharding. Not after a 410. |
| G1 | No time of a schedule runs twice, or early | Kept | `3-operated` and the rough loads, with `--missed all` and `--overlap allow` only. |
| G2 | Each copy of a tuple is consumed exactly once, in the same commit as the workflow's effects | Kept | `3-operated`: 1,214 jobs and 729 offers. |
| G3 | An expired tuple is taken, or moved, by one ordinary transaction | Kept | `3-operated`: 1,214 jobs and 729 offers. |
| G4 | Triggers survive failures, backups and resharding | Kept | Failures and resharding in `3-operated`; backups in both restores. No bad tuple was tried. |
| G5 | Only an admin defines triggers | Kept | `rules` and `doors`, at f3b6c3ae only. |
| M1 | `pauseOnFailure` and `pause` keep a workflow `running`, with its journal and answers | Kept | `3-operated`: 1,219 migrated, 517 refused, 96 paused and then committed. |
| M2 | A migration moves a workflow only if the new code follows its journal and open calls | Kept | `3-operated`: 1,219 migrated, 517 refused, 96 paused and then committed. |
| M3 | A refused or dry-run migration changes nothing | Kept | `3-operated`: 1,219 migrated, 517 refused, 96 paused and then committed. |
| M4 | An answer by hand is durable, stands for ever, and is refused if it does not fit | Kept | `rules`, at f3b6c3ae only. |
| N1 | A node's usual command restarts it, whether its folder is current, old, damaged, empty or missing | Kept | Current, old and empty folders in the loads and scenes. A damaged one in `rules`, at f3b6c3ae. |
| N2 | Damage to a file is found without being read by anyone, is reported, and costs only that replica a copy | **Broken** | Open bug 66, in part. The plain case, in `losses`, was not mended at f3b6c3ae, and was at 7eb63462. |
| N3 | A replaced machine that returns, or a twin, never loses a write or serves a stale read | Kept | `3-operated` and `reboots`: a replaced machine, and a hung one that woke. A twin beside an old disk is open bug 77. |
| N4 | With one node down, another can reboot without an operator | Kept | `reboots`, and `voters` with five replicas. Open bug 83 is its stated limit, and is counted under B1. |
| N5 | After a power cut of all nodes, nothing acknowledged is missing | Kept | `power`: six cuts that dropped unsynced writes, four of them of all nodes. |
| N6 | A full disk or a failed sync never leads to an ack | Kept | `rules`, at f3b6c3ae only: a full disk. No sync was made to fail. |
| N7 | A crashed or frozen node's leads and workflows move | Kept | Leads and workflows, in all loads. `members` at f3b6c3ae: a rebuild. Finding 1 is its stated limit, and is counted under B1. |
| N8 | Nodes can be added and drained under load | **Broken** | Open bug 71, in part, which no run staged. Kept for drains in `rough`, and for a join in `members` at f3b6c3ae. Zones were not tried. |
| N9 | Resharding runs under load, goes on by itself through failures and ends | Kept | `3-operated`, `reboots`, `rough` and `power`. |
| N10 | No node creates a cluster because its disk is empty, or runs on another cluster's or node's data | Kept | `rules`, at f3b6c3ae only. |
| N11 | A slow node is set aside, and returns when it is well | Kept | `3-operated`: every node was ready again within 25 s of the start of a throttling or of lost packets. |
| N12 | Nothing is assumed of clocks or of how long messages take | Kept | `clocks` and `forgetful`, at f3b6c3ae only. Only the wall clock jumped. Open bug 80 is counted under U1. |
| N13 | `--trust-disk-after` never trusts an empty or damaged disk, or a replaced machine | Kept | `rules`, at f3b6c3ae only. |
| N14 | Retentions bound what finished workflows and changes take on disk | Kept | `rules`, at f3b6c3ae only. Bytes on disk were not measured. |
| O1 | Restarting the nodes one at a time loses no request, and neither loses nor repeats a call | Kept | `rolling`, at f3b6c3ae only: nine restarts under load. |
| O2 | A cluster is upgraded a node at a time, under load | Kept | `parked`: from formats 6 and 7 to 8 under load, with a step back. The refusal of the older build was not tried. |
| O3 | A backup is the whole cluster at one position, above all that was acknowledged before it began | **Broken** | Open bug 81, which no run staged. Kept in `idle-backups` and both restores. |
| O4 | A backup that verifies can be restored | Kept | `idle-backups`: four backups were verified and restored, and five damaged copies refused. |
| O5 | After a restore, running workflows commit at most once, timers go on, recorded answers are reused, reply tokens work, and what a commit had promised happens | Kept | `restore` and `old-backup`: parked workflows went on, and committed once. |
| O6 | A restore serves nobody until it is whole, can be repeated, and overwrites no cluster | Kept | Both restores, each interrupted. `rules` at f3b6c3ae: a live cluster was not overwritten. |
| O7 | Once `read-only` has returned, nothing starts or commits, and no new call is made, also across restarts | Kept | Both restores: the backup lacked nothing that was confirmed. Not across a restart. |
| O8 | `up`, `down`, `deploy`, `reshard`, `drain` and the other commands do what they say, keep the data, and exit as documented | Kept | `up`, `deploy`, `drain`, `backup`, `restore` and `read-only`; at f3b6c3ae also `replay`, `token` and `revoke`. Not `demo`. |
| J1 | Every call of the client is safe to repeat, and it repeats them on other nodes | Kept | `clients` at 7eb63462: the three exceptions, and the end of its patience. `rules` at f3b6c3ae: a kill and a freeze. |
| J2 | It goes only to the URLs that it was given, and sends a token only to `https` URLs | Kept | `clients`: only the listed node was visited, no redirect was followed, no token went to an `http` URL, and a frozen node was left. The probe was not judged by itself. |
| J3 | A Spring service does not start without a secret, and a request without it gets 401 and does not reach the method | Kept | `spring`, with the starter of d5bb7bd6 and nodes of f3b6c3ae. |
| J4 | A method's return, exception or `answerLater` reaches the workflow as the table says | Kept | `spring`, with the starter of d5bb7bd6 and nodes of f3b6c3ae. |
| S1 | No node is open beyond loopback by accident | Kept | `doors`, at f3b6c3ae only. |
| S2 | A secured node speaks only TLS 1.3, and hears only peers that its authority has certified | Kept | `doors`, at f3b6c3ae only. No certificate was revoked. |
| S3 | Each route needs its role | Kept | `doors`, at f3b6c3ae only. |
| S4 | A reply token answers one call, and can't be derived from a key, another token or a reader's view | Kept | `doors`, at f3b6c3ae only: just that a made-up token is refused. |
| S5 | A service's credentials go to that service alone, and into no journal, log, view, backup or data folder | Kept | `rules`, at f3b6c3ae only. Not backups or spans. |
| S6 | Another site's page can't use a node, and tuples can't put markup into the console | Kept | `doors`, at f3b6c3ae only: just a foreign `Origin`. |
| S7 | No bytes at either port bring a node down | Kept | `doors`, at f3b6c3ae only: 900 silent or random connections, far fewer than bugs 15 and 16 needed. |
| S8 | No change to the security folder needs a restart, and a bad certificate is not used | Kept | `doors`, at f3b6c3ae only. |
| S9 | Every admin request and every 401 and 403 is in the audit log, with no token or body | Kept | `doors`, at f3b6c3ae only. |
| S10 | Data folders, backups and the files of `certify` can be read by their owner alone | Kept | `doors`, at f3b6c3ae only. |
