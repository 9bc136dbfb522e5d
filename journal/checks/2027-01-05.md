# The independent check of 5 January 2027

A second reviewer, who has not read the code or its tests, ran [the outside audit](../../verification/audit/README.md) against [the list of promises](../promises.md).
Of 118 promises, **14 are broken**, 96 were kept, and 8 are untested.

- *Kept* means only that these runs had cases of it, and none broke it. Where only a part was tried, the row says so.
- *Broken* also covers a promise that a bug in the README's known issues breaks, whether or not these runs met that bug.
- Fixes were still being merged, so three commits were checked, in this order: a4d8f834, 77808ffa and **e065671e**. Each run names its own. A verdict from an earlier commit was not confirmed on a later one.

## Findings

1. **A race that an older build ran can still flip after the upgrade** (what is left of bug 9). At e065671e, 18 of 335 workflows told a service first that the answer had won, and after a rewind that the timer had.
   All 18 ran their race while a node of ed741bd2 was serving. It also shows after a backup of ed741bd2 is restored. `parked` and `old-backup` fail for this reason, and were left strict.
   At the two earlier commits it was worse: workflows that were in memory when format 7 was switched on repeated once calls, had early timers and lost keyed calls (bugs 1, 24 and 25). That was fixed, and did not show at e065671e.
2. **A restart does not always reset how long a slow node must be well.** docs/slow-nodes.md says that it "is 5 s again after a restart". At 77808ffa a node was restarted twice, was set aside each time while it was cold, and had to be well for 40 s and then 80 s. It costs only time.

Finding 2 was [fixed afterwards](../bugs/relapses-outlive-a-restart.md), and so were bugs 41, 42, 45 and 48 to 50, on which some verdicts below rest. No run aimed at those fixes.
An author of the fixes later ran `rough`, `forgetful` and `power` again, unchanged, at fcad7222 with seed 51. All three passed.

## The runs

Every node was its own process. One cluster ran at a time, on 8 cores of a shared machine. No run that is counted was out of time, and each caught all its forgeries.

| Part | Commit | Seed | Faults | Commits | Calls | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `parked` | a4d8f834 | 11 | 5 restarts, 2 | 2,638 | 6,269 | **Failed**: finding 1, with 20 once calls repeated. Also the mistake below |
| `rough` | a4d8f834 | 26 | 7 | 3,308 | 7,571 | Passed |
| `forgetful` | a4d8f834 | 13 | 4 | 5,801 | 5,800 | Passed |
| `restore` | a4d8f834 | 14 | 3 | 1,280 | 2,900 | Passed |
| `drain` | a4d8f834 | 15 | 2 | 246 | 152 | Passed |
| `old-backup` | a4d8f834 | 16 | 3 | 1,295 | 3,003 | **Failed**: finding 1, in 4 races |
| `power` | a4d8f834 | 17 | 5 | 2,017 | 4,513 | Passed |
| `clocks` | a4d8f834 | 18 | 5 | 1,954 | 4,603 | Passed |
| `rules` | a4d8f834 | | | | | **Failed** 1 of 24 checks: bug 22, which was open then |
| `doors` | a4d8f834 | | | | | Passed 9 checks |
| `contract` | 77808ffa | | | | | Passed 48 checks |
| `3-operated` | 77808ffa | 22 | 16 | 20,807 | 114,128 | Passed. Its logs show finding 2 |
| `parked` | 77808ffa | 31 | 5 restarts, 2 | 2,285 | 5,729 | **Failed**: finding 1, with 9 once calls repeated |
| `rough` | 77808ffa | 32 | 7 | 3,055 | 6,956 | Passed |
| `parked` | e065671e | 41 | 5 restarts, 2 | 1,990 | 4,937 | **Failed**: finding 1, in races only |
| `reboots` | e065671e | 23 | 10 | 15,136 | 83,466 | Passed |
| `backups` | e065671e | 24 | 7 | 5,875 | 31,639 | Passed. Five backups were restored; a sixth failed under its fault, and said so |

Two runs were stopped in their first minute, and are not counted: `rough`, to mend the mistake below, and `reboots`, to make way for a newer commit.
There was no time for `3-replicas` (its faults are all in `3-operated`), `upgrade`, the rushed parts or any part with five replicas.

**The new parts can fail.** At ed741bd2 they showed bugs 1, 2, 3, 9, 11, 22, 24 and 25. They did not show bug 13, which needs an election at one moment of a restore. The check for bug 76 missed it there, and was then changed, but not tried there again.
So a pass says little about the other fixes. Their own tests must speak for them.

**Two rules of the audit were changed.** The rough load waited for a program that throws `OutOfMemoryError` to end. The cluster pauses it as `runaway`, which W3 allows, so the load now cancels that one kind.
And a page of the feed is again held strictly to its `limit`, now that bug 74 is fixed. Only commits from before an upgrade are excepted, and no run had that case.

## The promises

| Id | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| B1 | A workflow is saved only after its ack | **Broken** | Open bugs 60, 61, 62 and 66: unreadable with a majority up. No acknowledged effect was lost in any run. |
| B2 | No reader sees a staged effect of an uncommitted or aborted workflow | Kept | Every read equals the replay or the feed, in all loads. |
| B3 | Committed workflows have one serial order | Kept | Every read equals the replay or the feed, in all loads. |
| B4 | A branch resumed elsewhere makes the same match choices and reuses its recorded outside responses | **Broken** | Open bug 1, in part, and finding 1. Otherwise kept in all loads, within the limit on late keyed repeats (T7). |
| B5 | A shard without a majority delays or refuses commits that touch it | Kept | `3-operated`: 487 commits delayed in five outages, none acknowledged. |
| B6 | A paused branch resumes after its node dies, on any machine, replays exactly, and commits with its siblings or not at all | Kept | `3-operated`: 1,453 resumed. `parked` and both restores. Waits of a minute or two, not hours. |
| B7 | Replay cost: a branch with 40,000 recorded matches is not replayed from zero when a node dies | **Broken** | Open bug 63, in part. Long histories were not run. |
| B8 | Hot tuples: 5,000 suspended workflows that stage against one item neither deadlock nor starve | Untested | No crowd of 5,000 was run. |
| B9 | Coordinator loss: with 2,000 cross-shard commits in flight, none is left in doubt | Untested | At most 80 commits were in flight at an outage. Those were all settled. |
| B10 | Effects stay staged until one atomic commit | Kept | Every read equals the replay or the feed, in all loads. |
| B11 | It carries 50,000 live workflows, about a million suspended branches, 64 shards and 300 nodes | **Broken** | Open bug 73. That size was not run: five nodes and 24 shards were the most. |
| U1 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer | **Broken** | Open bugs 20 and 42: a resumed program can differ, and an outage can end healthy nodes. No fault gave a wrong answer in these runs. |
| U2 | A node that comes back with an old or empty disk catches up before it votes or answers | Kept | Old and empty disks in `3-operated`, `rough` and `rules`. A lone voter (bug 5) was not tried. |
| U3 | Never lose data that was confirmed as saved, or data that can't be replaced | Kept | All loads, with power cuts, drains and restores. T15 was not provoked. |
| R1 | An id has one outcome | Kept | `3-operated` and `contract`. |
| R2 | The same id with an equal JSON value is the same workflow; with another it is 409 | Kept | `3-operated` and `contract`. |
| R3 | A 202 means that the workflow is durable | Kept | `3-operated` and `contract`. |
| R4 | A 4xx changed nothing | Kept | `3-operated` and `contract`. |
| R5 | After a 5xx or a lost connection, the same request may be sent again to any node | Kept | `3-operated` and `contract`. |
| R6 | Whatever was accepted ends once the faults do, and leaves no hold behind | **Broken** | Open bugs 60 to 62 and 73. All work ended in these runs. |
| R7 | No fault aborts a workflow | Kept | `3-operated` and `contract`. |
| R8 | A cancel and a commit never both win | Kept | `3-operated` and `contract`. |
| R9 | A 200 to a reply means that the answer is durable and will reach the program | Kept | `3-operated` and `contract`. |
| R10 | A transaction is atomic and never waits for tuples | Kept | 2,112 `no-match` in `3-operated`. `absent`, `read` and `exactly` on a busy channel in the rough load. |
| R11 | A read at P shows exactly the commits below P, over all its queries and pages | Kept | `3-operated`: 10,757 snapshots, 1,963 of them paged. |
| R12 | A node that is cut off answers no read | Kept | `3-operated`: one cut-off. |
| R13 | Any node answers any request, over HTTP/1.1 or HTTP/2 | Kept | `3-operated` and `contract`. |
| R14 | A `wait` is held until the end or until it is over, at most 60 s, and is then answered | Kept | `contract`. |
| R15 | Bad input is refused with a problem document, and harms nothing | Kept | `contract`. |
| R16 | Equal tuples are counted exactly, up to 2^53 | Kept | `rules`, at 2^53. Every count in the loads. |
| R17 | Workflows that need none of the missing shards carry on | **Broken** | Open bug 42. Bystanders were not judged here. |
| R18 | Packets go round a broken link through a third node | Untested | No part that breaks single links was run. The majority went on in each cut-off. |
| R19 | Under overload new work is refused with 429, so that old work finishes | **Broken** | Open bugs 41, 42, 45, 48, 49, 50 and 73. Overload was not run. |
| R20 | Placement depends on the key or id alone until a resharding | Kept | Placement, in `3-operated` and `contract`. Lists were not judged. |
| C1 | A once call is never sent twice | **Broken** | Open bug 1, in part, whose remaining cases this load lacks. Kept in `rough`: 4,198 once calls and 1,249 rewinds. |
| C2 | A keyed call is sent again only after a loss or a retried status, with the same key, token and bytes | Kept | `3-operated`: 13,629 keyed repeats, each with a cause. |
| C3 | A retry comes no sooner than `Retry-After` | Kept | `3-operated`: 13,501 refusals, 4,309 with `Retry-After`. |
| C4 | `Idempotency-Key` is the same for all attempts of one call, and for no other call | Kept | `rough`, `3-operated`, and `parked` at e065671e. A request that changes is a new call: see C1 and W1. |
| C5 | After a rewind, a call with the same request gets its recorded answer | Kept | `rough`, `3-operated`, and `parked` at e065671e. A request that changes is a new call: see C1 and W1. |
| C6 | A call is recorded before it is sent, and rests only on a view that was true at one position | Kept | `3-operated`: 114,128 calls. |
| C7 | Calls and starts "after the commit" happen if and only if it commits | Kept | `forgetful`: 4,085 children, once each, through outages longer than the retention. |
| C8 | An after-commit call is sent until it gets a 2xx, or is kept as `failed` until an operator resends or discards it | Kept | `3-operated`: 2,622 after-commit calls, 280 resent. |
| C9 | A timeout runs from when the call is recorded and covers all attempts | Kept | `3-operated`: 114,128 calls. |
| C10 | A service that answered 202 gets the `onCancel` notice when nobody waits any more, and never for a call that was answered | Kept | `rough`: 51 notices, after timeouts only. |
| C11 | Any 2xx but 202 is an answer | Kept | `contract`: the statuses only. |
| C12 | `--limit` is the most calls at once | Kept | `rules`: the limit only. Probing was not judged. |
| C13 | A deploy does not change a service that another program uses, unless it says `--change-shared` | Kept | `rules`. |
| W1 | A program that is accepted gives the same result wherever it is resumed | **Broken** | Finding 1 (bug 9), and open bugs 1 and 20, in part. Kept for the 544 races of `rough`. |
| W2 | A deploy refuses threads, I/O, reflection, clocks, randomness and mutable static state | Kept | `rules`: nine refusals. Bug 21 was open at that commit; its fix was not tried. |
| W3 | A runaway program is stopped, moved to a sandbox, and paused or halted | Kept | `rules`: a loop and a hoard. `rough`: 97 programs that threw, and no node stopped. |
| W4 | A timer is never early, whatever the clocks do, and it does fire | Kept | `rough`, `clocks`, and `parked` at e065671e. |
| W5 | A resumption replays only the journal since the last checkpoint | **Broken** | Open bugs 20 and 63, in part. Large values came back whole across waits and faults. |
| W6 | All that a workflow saw is still so at its commit, or it is rewound | Kept | `rough`: 1,249 rewinds, and 174 counts equal to the replay. Joins and choices of tuples were not used. |
| W7 | Branches share no memory | Kept | Forks, races and failed branches in `rough`. `entangled` was not provoked. |
| W8 | A workflow within the limits of the table can commit | Kept | `rules`: four workflows within the limits and six beyond, one at a time. Many large ones at once are R19. |
| W9 | Takes of a counted tuple don't conflict while there is enough, and nobody starves on a hot one | Kept | `3-operated`, for stock and escrow. No crowd was run. |
| W10 | A read-only workflow sees one snapshot in all branches, across waits, failovers and a restore | Kept | `3-operated`: 428 read-only workflows. Not across a restore. |
| W11 | Once a deploy returns, any node can run the program, and every later start runs it | Kept | `3-operated`: 56 deploys. |
| W12 | A deploy refuses records that cannot travel as JSON, a misspelt service, and static initializers that run away | Kept | `rules`. |
| W13 | A log line appears once, when its step is saved | Kept | `rules`. |
| W14 | `replay` sends no call, and fails if the code asks, stages or ends differently | Kept | `rules`. |
| W15 | Tidewell's purchase behaves as the contract says: the lowest quote wins, the books balance, and each abort reason is true | Kept | `3-operated` and `contract`. |
| V1 | A value of a supported type that is put and then taken is equal to itself | **Broken** | Bug 22, seen in `rules` at a4d8f834. Its fix, in e065671e, was not checked. All other values came back equal. |
| V2 | Matching compares as the field's type does, whoever wrote the tuple: numbers by value, sets in any order, times in any spelling | Kept | `rules`. |
| V3 | A field that a record does not declare is never lost silently | Kept | `rules`. |
| V4 | Nothing is coerced | Kept | `contract`. |
| V5 | A malformed tuple does not match, stays in the space and is reported | Kept | `rules`. |
| F1 | A page has exactly the committed changes above `after` and below `next`, in the serial order | Kept | `3-operated`: 6,875 pages, with the strict rule for `limit`. The whole feed in each rough part, also after a restore. |
| F2 | A page never splits a commit | Kept | `3-operated`: 6,875 pages, with the strict rule for `limit`. The whole feed in each rough part, also after a restore. |
| F3 | A position works on any node, after any failover and after resharding | Kept | `3-operated`: 6,875 pages, with the strict rule for `limit`. The whole feed in each rough part, also after a restore. |
| F4 | Changes that are gone give 410, never a silent gap | Kept | `rules`: 410 after the retention, and no gap before. A reader that is ahead of a restore was not tried. |
| F5 | A poll waits at most `wait`, and is empty only if there was no change | Kept | `3-operated`: no page was wrongly empty. Not behind a broken link. |
| F6 | The PostgreSQL mirror counts each change exactly once, through kills and with two mirrors | Untested | The audit has nothing for it. |
| G1 | No time of a schedule runs twice, or early | Kept | `forgetful`, `3-operated` and both restores, with `--missed all` and `--overlap allow` only. |
| G2 | Each copy of a tuple is consumed exactly once, in the same commit as the workflow's effects | Kept | `3-operated`: 2,136 jobs and 1,282 offers. |
| G3 | An expired tuple is taken, or moved, by one ordinary transaction | Kept | `3-operated`: 2,136 jobs and 1,282 offers. |
| G4 | Triggers survive failures, backups and resharding | Kept | Failures and resharding in `3-operated`; backups in both restores. No bad tuple was tried. |
| G5 | Only an admin defines triggers | Kept | `rules` and `doors`. |
| M1 | `pauseOnFailure` and `pause` keep a workflow `running`, with its journal and answers | Kept | `3-operated`: 1,909 migrated, 825 refused, 222 paused and then committed. The case of bug 7 is not in that load. |
| M2 | A migration moves a workflow only if the new code follows its journal and open calls | Kept | `3-operated`: 1,909 migrated, 825 refused, 222 paused and then committed. The case of bug 7 is not in that load. |
| M3 | A refused or dry-run migration changes nothing | Kept | `3-operated`: 1,909 migrated, 825 refused, 222 paused and then committed. The case of bug 7 is not in that load. |
| M4 | An answer by hand is durable, stands for ever, and is refused if it does not fit | Kept | `rules`. |
| N1 | A node's usual command restarts it, whether its folder is current, old, damaged, empty or missing | Kept | Current, old, empty and missing folders in the loads; a damaged one in `rules`. |
| N2 | Damage to a file is found without being read by anyone, is reported, and costs only that replica a copy | **Broken** | Open bug 66. `rules`: one flipped bit was found and mended. |
| N3 | A replaced machine that returns, or a twin, never loses a write or serves a stale read | Kept | `3-operated`: a replaced machine, and a hung one that woke. |
| N4 | With one node down, another can reboot without an operator | Kept | `reboots`: three reboots beside a dead node. |
| N5 | After a power cut of all nodes, nothing acknowledged is missing | Kept | `power`: six cuts that dropped unsynced writes, four of them of all nodes, under workflows and calls. |
| N6 | A full disk or a failed sync never leads to an ack | Kept | `rules`: a full disk. No sync was made to fail. |
| N7 | A crashed or frozen node's leads and workflows move | Kept | Leads and workflows, in all loads. A rebuild after a lasting death was not judged. |
| N8 | Nodes can be added and drained under load | **Broken** | Open bug 71. Drains kept it in `drain` and `rough`. No node was added. |
| N9 | Resharding runs under load, goes on by itself through failures and ends | Kept | `3-operated`, `rough`, `drain` and `power`. |
| N10 | No node creates a cluster because its disk is empty, or runs on another cluster's or node's data | Kept | `rules`. |
| N11 | A slow node is set aside, and returns when it is well | Kept | `3-operated`: nodes were set aside, and returned within 91 s. But see finding 2. |
| N12 | Nothing is assumed of clocks or of how long messages take | Kept | `clocks` and `forgetful`. Only the wall clock jumped. |
| N13 | `--trust-disk-after` never trusts an empty or damaged disk, or a replaced machine | Kept | `rules`. |
| N14 | Retentions bound what finished workflows and changes take on disk | Kept | `rules`: outcomes and changes went, and not early. Bytes on disk were not measured. |
| O1 | Restarting the nodes one at a time loses no request, and neither loses nor repeats a call | Untested | `parked` restarted nodes one at a time and repeated no once call, but its judge would excuse a lost call or a keyed repeat there. |
| O2 | A cluster is upgraded a node at a time, under load | Kept | `parked`: from format 6 to 7 under load, with a step back, and no data lost. But see finding 1. The refusal of the older build was not tried. |
| O3 | A backup is the whole cluster at one position, above all that was acknowledged before it began | Kept | `backups`, `restore` and `old-backup`. No damaged backup was tried, nor T15. |
| O4 | A backup that verifies can be restored | Kept | `backups`, `restore` and `old-backup`. No damaged backup was tried, nor T15. |
| O5 | After a restore, running workflows commit at most once, timers go on, recorded answers are reused, reply tokens work, and what a commit had promised happens | Kept | `restore` and `old-backup`: 387 parked workflows went on, and committed once. |
| O6 | A restore serves nobody until it is whole, can be repeated, and overwrites no cluster | Kept | Both restores, each interrupted. `rules`: a live cluster was not overwritten. |
| O7 | Once `read-only` has returned, nothing starts or commits, and no new call is made, also across restarts | Kept | Both restores: the backup lacked nothing that was confirmed. Not across a restart. |
| O8 | `up`, `down`, `deploy`, `reshard`, `drain` and the other commands do what they say, keep the data, and exit as documented | Kept | `up`, `deploy`, `drain`, `backup`, `restore`, `read-only`, `replay`, `token` and `revoke`. Not `demo`. |
| J1 | Every call of the client is safe to repeat, and it repeats them on other nodes | Kept | `rules`: transactions through a kill and a freeze. The exceptions were not tried. |
| J2 | It goes only to the URLs that it was given, and sends a token only to `https` URLs | Untested | The audit has nothing for it. |
| J3 | A Spring service does not start without a secret, and a request without it gets 401 and does not reach the method | Untested | The audit has nothing for it. |
| J4 | A method's return, exception or `answerLater` reaches the workflow as the table says | Untested | The audit has nothing for it. |
| S1 | No node is open beyond loopback by accident | Kept | `doors`. |
| S2 | A secured node speaks only TLS 1.3, and hears only peers that its authority has certified | Kept | `doors`: TLS 1.2, plain HTTP and a peer with no certificate. No certificate was revoked. |
| S3 | Each route needs its role | Kept | `doors`. |
| S4 | A reply token answers one call, and can't be derived from a key, another token or a reader's view | Kept | `doors`: only that a made-up token is refused. |
| S5 | A service's credentials go to that service alone, and into no journal, log, view, backup or data folder | Kept | `rules`: views, journals, logs and data folders. Not backups or spans. |
| S6 | Another site's page can't use a node, and tuples can't put markup into the console | Kept | `doors`: only a foreign `Origin`. |
| S7 | No bytes at either port bring a node down | Kept | `doors`: 900 silent or random connections, far fewer than bugs 15 and 16 needed. |
| S8 | No change to the security folder needs a restart, and a bad certificate is not used | Kept | `doors`. |
| S9 | Every admin request and every 401 and 403 is in the audit log, with no token or body | Kept | `doors`. |
| S10 | Data folders, backups and the files of `certify` can be read by their owner alone | Kept | `doors`. |
