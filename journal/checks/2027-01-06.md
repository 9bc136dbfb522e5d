# The independent check of 6 January 2027

A third reviewer, who has not read the code or its tests, ran [the outside audit](../../verification/audit/README.md) against [the list of promises](../promises.md), with four new parts.
Of 118 promises, **29 are broken**, 82 were kept, and 7 are untested.

- *Kept* means only that these runs had cases of it, and none broke it. Many promises were tried only in part, as in [the last check](2027-01-05-second.md#the-promises).
- *Broken* also covers a promise that a bug in the README's known issues breaks, whether or not these runs met it. Bugs 98 and 105 to 107 were listed just after f85b15e2, and count too. That list has grown, and so has this count.
- Fixes were still being merged, so three commits were checked, in this order: d35ad879, e2896852 and **f85b15e2**. Nothing later was checked.

## Findings

Their scenes fail, and were left strict.

1. **A race against a timer still flips in a rewind** (bug 9), in 4 of 4 workflows of `programs`. It was run only at d35ad879.
2. **An answer's declared charset is ignored.** `Ã¼` in ISO-8859-1 reaches the program as `ü`, since those bytes are also UTF-8. At f85b15e2 `Müller`, which is no UTF-8, was not mangled.
3. **Workflows are rewound though the stock is ample.** With 500,000 units and no fault, 21 and then 99 of 5,000 were rewound once, before their first call.
   They were started soon after the stock's ack, and may first have seen the state before it. It cost only time.

Testers had reported the cases below. `turns` and `oddities` showed them at d35ad879, and not at the two later commits:

- A workflow that was started just after an ack timed out on a supplier whom it had never asked, 7 times in 80 (B3).
- After a rewind, a new item's sleep of 4 s took 40 ms (W4), and `now()` at a new line was 5 s old (W1).
- After a rewind, a watcher slept beside its tuple (W6), and a workflow hung on answers that were recorded (R6).
- A call was cancelled on a view that was never true (C6, C10).
- A changed consumer took a tuple of its old key (G2).

## The runs

Every node was its own process. One cluster ran at a time, on 8 cores of a shared machine. No run was out of time. Each load caught all its forgeries; the scenes have none.

| Commit | Passed, with the seed | Failed |
| --- | --- | --- |
| d35ad879 | `rough` 601, `3-rushed` 602, `parked` 603, `power` 604, `restore` 606, `crowds` 608, its sale again 619, `thaws` 611, `peak` 613, `contract` 614, `rules` 615, `doors` 616, `upgrade` 617, `wanderings` 618, `backups` 620 | `programs` 605: finding 1. `turns` 610 and `oddities` 612: the list above, and finding 2 |
| e2896852 | `turns` 701, the sale of `crowds` 703, `rough` 704 | `oddities` 702: finding 2 |
| f85b15e2 | `5-operated` 705, `turns` 802, `rough` 803, `parked` 706, `3-rushed` 804 | The new scene of `crowds` 801: finding 3. `oddities` 805: finding 2 |

Upgrades began at ed741bd2. `5-operated` had 16 faults, 14,720 commits and 81,082 calls. In `peak`, 50,000 workflows with 20 suspended branches each, on 64 shards and four nodes, outlived a kill and had all committed after 88 s.

**Changes after a first run.** One case of `turns` failed to stage its rewind at d35ad879, and was mended. `oddities` got a second text, and `crowds` a note on rewinds and the scene of finding 3. No rule was loosened.
As a control, the HTTP scene of `thaws` (seed 900) was run on a build from before the fix. It failed in all five ways.

**Not tried:** 300 nodes; what is left of the open bugs, but for bug 9; and `3-replicas`, `5-replicas`, `5-rushed`, `3-operated`, `reboots`, `rolling`, `drain`, `forgetful`, `old-backup`, `clocks`, `floods`, `links`, `voters`, `lone-voters`, `members`, `losses`, `idle-backups`, `clients` and `spring`.

## The promises

¹ In full only at d35ad879.

| Id | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| B1 | A workflow is saved only after its ack | **Broken** | Open bugs 61, 62, 66, 77, 78, 82 and 83. No run lost an acknowledged effect. |
| B2 | No reader sees a staged effect of an uncommitted or aborted workflow | Kept | `5-operated`. |
| B3 | Committed workflows have one serial order | Kept | The loads, and `turns`. Broken at d35ad879. |
| B4 | A branch resumed elsewhere makes the same match choices and reuses its recorded outside responses | **Broken** | Open bugs 1 and 79. No run met them. |
| B5 | A shard without a majority delays or refuses commits that touch it | Kept | `5-operated`. |
| B6 | A paused branch resumes after its node dies, on any machine, replays exactly, and commits with its siblings or not at all | Kept | `5-operated`. |
| B7 | Replay cost: a branch with 40,000 recorded matches is not replayed from zero when a node dies | **Broken** | Open bug 63, and for W5 bug 20. In `programs`¹ none of 40,001 events was replayed, with up to 12 MB of state. |
| B8 | Hot tuples: 5,000 suspended workflows that stage against one item neither deadlock nor starve | Kept | `crowds`¹. |
| B9 | Coordinator loss: with 2,000 cross-shard commits in flight, none is left in doubt | Kept | `crowds`¹. |
| B10 | Effects stay staged until one atomic commit | Kept | `5-operated`. |
| B11 | It carries 50,000 live workflows, about a million suspended branches, 64 shards and 300 nodes | Kept | `peak`¹: all but the 300 nodes, which were four. |
| U1 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer | **Broken** | Open bugs 20, 61, 80 and 102. No fault gave a wrong answer in these runs. |
| U2 | A node that comes back with an old or empty disk catches up before it votes or answers | **Broken** | Open bugs 5, 77 and 78. Kept in `5-operated` and `wanderings`¹. |
| U3 | Never lose data that was confirmed as saved, or data that can't be replaced | **Broken** | Open bugs 77, 78, 81 and 102. Nothing confirmed was lost. |
| R1 | An id has one outcome | **Broken** | Open bug 81. Kept in `backups`¹ and `restore`¹. |
| R2 | The same id with an equal JSON value is the same workflow; with another it is 409 | Kept | `5-operated`. |
| R3 | A 202 means that the workflow is durable | Kept | `5-operated`. |
| R4 | A 4xx changed nothing | Kept | `contract`¹. |
| R5 | After a 5xx or a lost connection, the same request may be sent again to any node | **Broken** | Open bug 102. Kept in `5-operated` and `thaws`¹. |
| R6 | Whatever was accepted ends once the faults do, and leaves no hold behind | **Broken** | Open bugs 1, 61, 62, 66, 82, 83 and 130. All work of the last two commits ended. |
| R7 | No fault aborts a workflow | **Broken** | Open bugs 95, 110 and 130. Every abort in the loads was true. |
| R8 | A cancel and a commit never both win | Kept | `5-operated`. |
| R9 | A 200 to a reply means that the answer is durable and will reach the program | **Broken** | Open bug 103. Kept in the loads and `oddities`. |
| R10 | A transaction is atomic and never waits for tuples | Kept | `5-operated`. |
| R11 | A read at P shows exactly the commits below P, over all its queries and pages | Kept | `5-operated`. |
| R12 | A node that is cut off answers no read | Kept | `5-operated`. |
| R13 | Any node answers any request, over HTTP/1.1 or HTTP/2 | Kept | `5-operated`. |
| R14 | A `wait` is held until the end or until it is over, at most 60 s, and is then answered | Kept | `contract`¹. |
| R15 | Bad input is refused with a problem document, and harms nothing | Kept | `contract`¹. |
| R16 | Equal tuples are counted exactly, up to 2^53 | Kept | `rules`¹. |
| R17 | Workflows that need none of the missing shards carry on | **Broken** | Open bug 97. Kept in `crowds`¹. |
| R18 | Packets go round a broken link through a third node | Kept | `3-rushed`: single broken links. |
| R19 | Under overload new work is refused with 429, so that old work finishes | Untested | No time for `floods`. |
| R20 | Placement depends on the key or id alone until a resharding | Kept | Placement, in `5-operated`. Lists were not judged. |
| C1 | A once call is never sent twice | **Broken** | Open bugs 1, 98 and 104. No once call came twice. |
| C2 | A keyed call is sent again only after a loss or a retried status, with the same key, token and bytes | **Broken** | Open bug 98. Kept in `5-operated`. |
| C3 | A retry comes no sooner than `Retry-After` | Kept | `5-operated`. |
| C4 | `Idempotency-Key` is the same for all attempts of one call, and for no other call | Kept | `5-operated`. |
| C5 | After a rewind, a call with the same request gets its recorded answer | **Broken** | Open bug 1. Kept in `turns` and the rough loads. |
| C6 | A call is recorded before it is sent, and rests only on a view that was true at one position | Kept | The loads, and `turns`. Broken at d35ad879. |
| C7 | Calls and starts "after the commit" happen if and only if it commits | Kept | The rough loads. |
| C8 | An after-commit call is sent until it gets a 2xx, or is kept as `failed` until an operator resends or discards it | Kept | `5-operated`. |
| C9 | A timeout runs from when the call is recorded and covers all attempts | **Broken** | Open bug 105. Kept in `5-operated`. |
| C10 | A service that answered 202 gets the `onCancel` notice when nobody waits any more, and never for a call that was answered | Kept | The loads, and `turns`. Broken at d35ad879. |
| C11 | Any 2xx but 202 is an answer | **Broken** | Finding 2. The statuses were kept in `contract`¹. |
| C12 | `--limit` is the most calls at once | Kept | `rules`¹. |
| C13 | A deploy does not change a service that another program uses, unless it says `--change-shared` | Kept | `rules`¹. |
| W1 | A program that is accepted gives the same result wherever it is resumed | **Broken** | Finding 1. Open bugs 1, 9, 20, 22 and 107. |
| W2 | A deploy refuses threads, I/O, reflection, clocks, randomness and mutable static state | Kept | `rules`¹. |
| W3 | A runaway program is stopped, moved to a sandbox, and paused or halted | Kept | `rules`¹. |
| W4 | A timer is never early, whatever the clocks do, and it does fire | **Broken** | Open bugs 24 and 106. Kept in `turns` and the rough loads. |
| W5 | A resumption replays only the journal since the last checkpoint | **Broken** | Open bug 63, and for W5 bug 20. In `programs`¹ none of 40,001 events was replayed, with up to 12 MB of state. |
| W6 | All that a workflow saw is still so at its commit, or it is rewound | **Broken** | Open bug 130. Kept in `turns` and the rough loads. |
| W7 | Branches share no memory | Kept | The rough loads. |
| W8 | A workflow within the limits of the table can commit | **Broken** | Open bugs 95 and 110. Kept in `rules`¹. |
| W9 | Takes of a counted tuple don't conflict while there is enough, and nobody starves on a hot one | **Broken** | Finding 3. Nobody starved in `crowds`. |
| W10 | A read-only workflow sees one snapshot in all branches, across waits, failovers and a restore | Kept | `5-operated`. |
| W11 | Once a deploy returns, any node can run the program, and every later start runs it | Kept | `5-operated` and `thaws`¹. Open bug 102 is counted under U3. |
| W12 | A deploy refuses records that cannot travel as JSON, a misspelt service, and static initializers that run away | Kept | `rules`¹. |
| W13 | A log line appears once, when its step is saved | Kept | `rules`¹. |
| W14 | `replay` sends no call, and fails if the code asks, stages or ends differently | Kept | `rules`¹. |
| W15 | Tidewell's purchase behaves as the contract says: the lowest quote wins, the books balance, and each abort reason is true | Kept | `5-operated`. |
| V1 | A value of a supported type that is put and then taken is equal to itself | **Broken** | Open bugs 22 and 100. Kept in `rules`¹ and the rough loads. |
| V2 | Matching compares as the field's type does, whoever wrote the tuple: numbers by value, sets in any order, times in any spelling | **Broken** | Open bugs 28 and 100. Kept in `rules`¹. |
| V3 | A field that a record does not declare is never lost silently | Kept | `rules`¹. |
| V4 | Nothing is coerced | Kept | `contract`¹. |
| V5 | A malformed tuple does not match, stays in the space and is reported | Kept | `rules`¹. |
| F1 | A page has exactly the committed changes above `after` and below `next`, in the serial order | Kept | `5-operated`. |
| F2 | A page never splits a commit | Kept | `5-operated`. |
| F3 | A position works on any node, after any failover and after resharding | Kept | `5-operated`. |
| F4 | Changes that are gone give 410, never a silent gap | Kept | `rules`¹. |
| F5 | A poll waits at most `wait`, and is empty only if there was no change | Kept | `5-operated`. |
| F6 | The PostgreSQL mirror counts each change exactly once, through kills and with two mirrors | Untested | No time for `clients`. |
| G1 | No time of a schedule runs twice, or early | Kept | `5-operated` and `oddities`. |
| G2 | Each copy of a tuple is consumed exactly once, in the same commit as the workflow's effects | Kept | `5-operated` and `oddities`. |
| G3 | An expired tuple is taken, or moved, by one ordinary transaction | Kept | `5-operated` and `oddities`. |
| G4 | Triggers survive failures, backups and resharding | Kept | `5-operated` and `oddities`. |
| G5 | Only an admin defines triggers | Kept | `rules`¹. |
| M1 | `pauseOnFailure` and `pause` keep a workflow `running`, with its journal and answers | Kept | `5-operated` and `thaws`¹. Open bug 102 is counted under U3. |
| M2 | A migration moves a workflow only if the new code follows its journal and open calls | Kept | `5-operated` and `turns`. |
| M3 | A refused or dry-run migration changes nothing | **Broken** | Open bug 102. Kept in `5-operated`. |
| M4 | An answer by hand is durable, stands for ever, and is refused if it does not fit | Kept | `rules`¹. |
| N1 | A node's usual command restarts it, whether its folder is current, old, damaged, empty or missing | Kept | `5-operated`. |
| N2 | Damage to a file is found without being read by anyone, is reported, and costs only that replica a copy | **Broken** | Open bug 66. One damaged replica was mended in `rules`¹. |
| N3 | A replaced machine that returns, or a twin, never loses a write or serves a stale read | Kept | `5-operated`. |
| N4 | With one node down, another can reboot without an operator | Untested | No time for `reboots` or `voters`. |
| N5 | After a power cut of all nodes, nothing acknowledged is missing | Kept | `power`¹. |
| N6 | A full disk or a failed sync never leads to an ack | Kept | `rules`¹. |
| N7 | A crashed or frozen node's leads and workflows move | Kept | `5-operated`. |
| N8 | Nodes can be added and drained under load | **Broken** | Open bug 71. Drains were kept in `rough`. No join was tried. |
| N9 | Resharding runs under load, goes on by itself through failures and ends | Kept | `5-operated`. |
| N10 | No node creates a cluster because its disk is empty, or runs on another cluster's or node's data | Kept | `rules`¹. |
| N11 | A slow node is set aside, and returns when it is well | Kept | `5-operated`. |
| N12 | Nothing is assumed of clocks or of how long messages take | Untested | No time for `clocks` or `forgetful`. |
| N13 | `--trust-disk-after` never trusts an empty or damaged disk, or a replaced machine | Kept | `rules`¹. |
| N14 | Retentions bound what finished workflows and changes take on disk | Kept | `rules`¹. |
| O1 | Restarting the nodes one at a time loses no request, and neither loses nor repeats a call | Kept | The restarts of `upgrade`¹. |
| O2 | A cluster is upgraded a node at a time, under load | Kept | `parked` and `upgrade`¹. |
| O3 | A backup is the whole cluster at one position, above all that was acknowledged before it began | **Broken** | Open bug 81. Kept in `backups`¹ and `restore`¹. |
| O4 | A backup that verifies can be restored | Kept | `backups`¹ and `restore`¹. No damaged backup was tried. |
| O5 | After a restore, running workflows commit at most once, timers go on, recorded answers are reused, reply tokens work, and what a commit had promised happens | Kept | `backups`¹ and `restore`¹. No damaged backup was tried. |
| O6 | A restore serves nobody until it is whole, can be repeated, and overwrites no cluster | Kept | `backups`¹ and `restore`¹. No damaged backup was tried. |
| O7 | Once `read-only` has returned, nothing starts or commits, and no new call is made, also across restarts | Kept | `restore`¹ and `thaws`¹. |
| O8 | `up`, `down`, `deploy`, `reshard`, `drain` and the other commands do what they say, keep the data, and exit as documented | Kept | The commands that the runs used. Not `demo`. |
| J1 | Every call of the client is safe to repeat, and it repeats them on other nodes | Kept | `rules`¹. |
| J2 | It goes only to the URLs that it was given, and sends a token only to `https` URLs | Untested | No time for `clients`. |
| J3 | A Spring service does not start without a secret, and a request without it gets 401 and does not reach the method | Untested | No time for `spring`. |
| J4 | A method's return, exception or `answerLater` reaches the workflow as the table says | Untested | No time for `spring`. |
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
