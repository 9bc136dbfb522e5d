# The independent check of 8 January 2027

A reviewer who wrote none of the code ran [the outside audit](../../verification/audit/README.md) against [the list of promises](../promises.md), which has 18 more entries.
Of 136 promises, **23 are broken**, 74 were kept, 38 are untested, and one is withdrawn.

- *Kept* means only that these runs had cases of it, and none broke it. Many promises were tried only in part.
- *Broken* also covers what an open bug in the README breaks, whether or not a run met it. So it does for a stated limit that takes back a promise, and that the last check counted as a bug.
- The count cannot be compared with [the last one](2027-01-06-third.md), since fewer parts were run.
- Fixes were still being merged, so four commits were checked. **3342282b has the last fix.** Its product differs from that of 6c682624 only by 7cac3910, which concerns migrations.

## Findings

No run lost data that was confirmed, or gave a wrong answer.

1. **With five replicas, one lost disk and two reboots stop the cluster** (B1, U1). Two nodes lost power during a resharding, which ended without them. A third then lost its disk, and the two returned with theirs intact.
   Nothing was served for 45 s, with four of five up. Once a blank node had the third's id, all 5,537 commits were there. The scene was meant for missed splits (N15), but the control group and the old shards waited alike.
   So it is the limit on reboots (T3, T4), which docs/failures.md states. docs/promises.md lacked it for groups of five, and has it since 741ab12e. That cures nothing: the scene is left as it is, and was not run again.
   A second scene kills the two without a reboot. With the same seed, all shards then serve without the third.
2. **The audit missed a once call that was sent twice.** Another test found it in code that bcedff19 and 4a7f535c both had, and f96afea8 removed that code. It took a service that half closes an idle connection, and the audit has none.
3. **Four promises are weaker than they were.** [The list](../promises.md#what-was-withdrawn) names them. The authors of the rewind rule also adapted the audit's programs and its rough judge, so those are no longer the work of outsiders alone.

## The runs

Every node was its own process. One cluster ran at a time, on 8 cores of a shared machine. Each load caught all its forgeries; the scenes have none. No rule, limit or seed was changed after a run, and none had `NO TIME`.

| Commit | Passed, with the seed | Failed |
| --- | --- | --- |
| bcedff19 | `3-replicas` 19603, `5-replicas` 31142, `contract` 23680, `rough` 6882, `3-operated` 16715. One of the authors ran these, and the reviewer read their reports. | None |
| 4a7f535c | `upgrade` 26993, `parked` 5606, `power` 30286, `news` 4064 | The first added scene of `lasting-losses` 13389: finding 1 |
| 6c682624 | `3-replicas` 30161, `parked` 19583, `rough` 25293, `restore` 32705 | None |
| 3342282b | `turns` 9755, `5-replicas` 7202, `power` 25096, `news` 4064, the second added scene of `lasting-losses` 13389 | None |

All upgrades began at c80dc072. `upgrade` had 9,125 commits and 49,965 calls, and `parked` about 180 workflows that were parked throughout. The whole suite began beside the first run of `parked`.
`upgrade`, `contract` and `3-operated` were not run again after later fixes, of which one changed the upgrade (023f48e3) and several changed calls.

The audit had no case of most of the new promises, so a patch added scenes. It was not applied then, and nobody else had read it. It is now [part of the audit](../../verification/audit/scenes/news.mjs).
`news` plays eleven kinds of case, about 2,500 in all, beside a ledger of 7,000 to 8,000 commits, under three kills (one of all nodes), a cut and a pause.
Its second scene restores 200 parked workflows without `--last-state`, and kills nodes before and after their resume.

**Not run:** `rules`, `doors`, `3-rushed`, `5-rushed`, `5-operated`, `reboots`, `backups`, `rolling`, `drain`, `forgetful`, `old-backup`, `clocks`, and all other scenes. No upgrade from ed741bd2, and nothing on more than one machine.

## The promises

The evidence names the latest commit at which a promise was tried.

| Id | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| B1 | A workflow is saved only after its ack | **Broken** | Finding 1. Open bugs 62 and 66. Otherwise kept in `5-replicas` at 3342282b. |
| B2 | No reader sees a staged effect of an uncommitted or aborted workflow | Kept | `5-replicas` at 3342282b. |
| B3 | Committed workflows have one serial order | **Broken** | Open bug 164. Otherwise kept in `5-replicas` at 3342282b. |
| B4 | A branch resumed elsewhere makes the same match choices and reuses its recorded outside responses | **Broken** | The limit T7. Otherwise kept in `5-replicas` at 3342282b. |
| B5 | A shard without a majority delays or refuses commits that touch it | Kept | `5-replicas` at 3342282b. |
| B6 | A paused branch resumes after its node dies, on any machine, replays exactly, and commits with its siblings or not at all | Kept | `5-replicas` at 3342282b. |
| B7 | Replay cost: a branch with 40,000 recorded matches is not replayed from zero when a node dies | **Broken** | Open bug 63. Not tried. |
| B8 | Hot tuples: 5,000 suspended workflows that stage against one item neither deadlock nor starve | Untested | |
| B9 | Coordinator loss: with 2,000 cross-shard commits in flight, none is left in doubt | Untested | |
| B10 | Effects stay staged until one atomic commit | Kept | `5-replicas` at 3342282b. |
| B11 | It carries 50,000 live workflows, about a million suspended branches, 64 shards and 300 nodes | Untested | |
| U1 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer | **Broken** | Finding 1. Open bug 62. Otherwise kept in `5-replicas` at 3342282b. |
| U2 | A node that comes back with an old or empty disk catches up before it votes or answers | **Broken** | The limits T1 and T2. Otherwise kept in `5-replicas` at 3342282b. |
| U3 | Never lose data that was confirmed as saved, or data that can't be replaced | **Broken** | The limits T15 and T18. Otherwise kept in `5-replicas` at 3342282b. |
| R1 | An id has one outcome | **Broken** | The limit T15. Otherwise kept in `5-replicas` at 3342282b. |
| R2 | The same id with an equal JSON value is the same workflow; with another it is 409 | Kept | `5-replicas` at 3342282b. |
| R3 | A 202 means that the workflow is durable | Kept | `5-replicas` at 3342282b. |
| R4 | A 4xx changed nothing | Kept | `contract` at bcedff19. |
| R5 | After a 5xx or a lost connection, the same request may be sent again to any node | Kept | `5-replicas` at 3342282b. |
| R6 | Whatever was accepted ends once the faults do, and leaves no hold behind | **Broken** | Open bugs 62 and 66. Otherwise kept in `5-replicas` at 3342282b. |
| R7 | No fault aborts a workflow | **Broken** | Open bug 95. Otherwise kept in `5-replicas` at 3342282b. |
| R8 | A cancel and a commit never both win | Kept | `5-replicas` at 3342282b. |
| R9 | A 200 to a reply means that the answer is durable and will reach the program | Kept | `5-replicas` at 3342282b. |
| R10 | A transaction is atomic and never waits for tuples | Kept | `5-replicas` at 3342282b. |
| R11 | A read at P shows exactly the commits below P, over all its queries and pages | Kept | `5-replicas` at 3342282b. |
| R12 | A node that is cut off answers no read | Kept | `5-replicas` at 3342282b. |
| R13 | Any node answers any request, over HTTP/1.1 or HTTP/2 | Kept | `5-replicas` at 3342282b. |
| R14 | A `wait` is held until the end or until it is over, at most 60 s, and is then answered | Kept | `contract` at bcedff19. |
| R15 | Bad input is refused with a problem document, and harms nothing | Kept | `contract` at bcedff19. |
| R16 | Equal tuples are counted exactly, up to 2^53 | Untested | |
| R17 | Workflows that need none of the missing shards carry on | **Broken** | Open bug 97. Not tried. |
| R18 | Packets go round a broken link through a third node | Untested | |
| R19 | Under overload new work is refused with 429, so that old work finishes | **Broken** | Open bugs 96 and 210. Not tried. |
| R20 | Placement depends on the key or id alone until a resharding | Kept | `5-replicas` at 3342282b. Placement only. |
| R21 | An operator's request that was held up never undoes a later one | Untested | |
| C1 | A once call is never sent twice | **Broken** | Open bug 104. Otherwise kept in `5-replicas` at 3342282b. |
| C2 | A keyed call is sent again only after a loss or a retried status, with the same key, token and bytes | Kept | `5-replicas` at 3342282b. |
| C3 | A retry comes no sooner than `Retry-After` | Kept | `upgrade` at 4a7f535c. |
| C4 | `Idempotency-Key` is the same for all attempts of one call, and for no other call | Kept | `power`, `turns` at 3342282b. |
| C5 | After a rewind, a call with the same request gets its recorded answer | Kept | `power`, `turns` at 3342282b. |
| C6 | A call is recorded before it is sent, and rests only on a view that was true at one position | Kept | `5-replicas` at 3342282b. |
| C7 | Calls and starts "after the commit" happen if and only if it commits | Kept | `power` at 3342282b. |
| C8 | An after-commit call is sent until it gets a 2xx, or is kept as `failed` until an operator resends or discards it | Kept | `upgrade` at 4a7f535c. |
| C9 | A timeout runs from when the call is recorded and covers all attempts | Kept | `5-replicas` at 3342282b. |
| C10 | A service that answered 202 gets the `onCancel` notice when nobody waits any more, and never for a call that was answered | Kept | `power`, `turns` at 3342282b. |
| C11 | Any 2xx but 202 is an answer | Kept | `contract` at bcedff19. |
| C12 | `--limit` is the most calls at once | Untested | |
| C13 | A deploy does not change a service that another program uses, unless it says `--change-shared` | Untested | |
| C14 | A rewound run makes all earlier deeds again before it sends a new one or commits | Kept | `power`, `turns` at 3342282b. |
| C15 | An owed deed stops only a new deed or the commit | Kept | `turns` at 3342282b. Waivers. |
| C16 | After an attempt of unknown outcome, a 409 to a keyed call means "in progress" | Kept | `news` at 3342282b. |
| C17 | `mayHaveActed()` is true of every failure after which the service may have acted | Kept | `news` at 3342282b. |
| C18 | A deed keeps its key across failures, rewinds, a restore and a consumer's attempts at one tuple | Kept | `news` at 3342282b. |
| C19 | A keyed deed that may have arrived is not sent again unasked after its key's lifetime | **Broken** | Open bug 220. Otherwise kept in `news` at 3342282b. |
| C20 | A posted reply that the program could not read gets 400, and is not recorded | Kept | `news` at 3342282b. |
| C21 | Every call has a `Fermata-Call`, the same in all its attempts and in its notice | Kept | `news` at 3342282b. Names and notices. |
| C22 | A given-up call that a rewind wants again is sent again under its key only if its service was not told | Untested | |
| W1 | A program that is accepted gives the same result wherever it is resumed | Kept | `power`, `turns` at 3342282b. |
| W2 | A deploy refuses threads, I/O, reflection, clocks, randomness and mutable static state | **Broken** | Open bug 20. Not tried. |
| W3 | A runaway program is stopped, moved to a sandbox, and paused or halted | Untested | |
| W4 | A timer is never early, whatever the clocks do, and it does fire | Kept | `power`, `turns` at 3342282b. |
| W5 | A resumption replays only the journal since the last checkpoint | **Broken** | Open bug 63. Otherwise kept in `power`, `turns` at 3342282b. |
| W6 | All that a workflow saw is still so at its commit, or it is rewound | **Broken** | Open bug 164. Otherwise kept in `power`, `turns` at 3342282b. |
| W7 | Branches share no memory | Kept | `power`, `turns` at 3342282b. |
| W8 | A workflow within the limits of the table can commit | **Broken** | Open bug 95. Not tried. |
| W9 | Takes of a counted tuple don't conflict while there is enough, and nobody starves on a hot one | Untested | |
| W10 | A read-only workflow sees one snapshot in all branches, across waits, failovers and a restore | Kept | `upgrade` at 4a7f535c. |
| W11 | Once a deploy returns, any node can run the program, and every later start runs it | Kept | `upgrade` at 4a7f535c. |
| W12 | A deploy refuses records that cannot travel as JSON, a misspelt service, and static initializers that run away | Untested | |
| W13 | A log line appears once, when its step is saved | Untested | |
| W14 | `replay` sends no call, and fails if the code asks, stages or ends differently | Untested | |
| W15 | Tidewell's purchase behaves as the contract says: the lowest quote wins, the books balance, and each abort reason is true | Kept | `5-replicas` at 3342282b. |
| W16 | A reply that comes after one wait has timed out goes to the next wait that takes it, also across a rewind | **Broken** | Open bugs 250 and 251. Otherwise kept in `news` at 3342282b. |
| W17 | At a commit, nothing matches a wait that timed out beyond the copies that the workflow takes later | Kept | `news` at 3342282b. |
| W18 | After a rewind, answers come in their old order, and a race has the same winner unless something in it has changed | Kept | `power`, `turns` at 3342282b. |
| V1 | A value of a supported type that is put and then taken is equal to itself | Kept | `power`, `turns` at 3342282b. |
| V2 | Matching compares as the field's type does, whoever wrote the tuple: numbers by value, sets in any order, times in any spelling | **Broken** | The open bug in the Java client's `take`. Not tried. |
| V3 | A field that a record does not declare is never lost silently | Untested | |
| V4 | Nothing is coerced | Kept | `contract` at bcedff19. |
| V5 | A malformed tuple does not match, stays in the space and is reported | **Broken** | Open bug 164. Not tried. |
| F1 | A page has exactly the committed changes above `after` and below `next`, in the serial order | Kept | `upgrade` at 4a7f535c. |
| F2 | A page never splits a commit | Kept | `upgrade` at 4a7f535c. |
| F3 | A position works on any node, after any failover and after resharding | Kept | `upgrade` at 4a7f535c. |
| F4 | Changes that are gone give 410, never a silent gap | Untested | |
| F5 | A poll waits at most `wait`, and is empty only if there was no change | Kept | `upgrade` at 4a7f535c. |
| F6 | The PostgreSQL mirror counts each change exactly once, through kills and with two mirrors | Untested | |
| G1 | No time of a schedule runs twice, or early | Kept | `power` at 3342282b. |
| G2 | Each copy of a tuple is consumed exactly once, in the same commit as the workflow's effects | Kept | `power` at 3342282b. |
| G3 | An expired tuple is taken, or moved, by one ordinary transaction | Kept | `upgrade` at 4a7f535c. |
| G4 | Triggers survive failures, backups and resharding | Kept | `upgrade` at 4a7f535c. |
| G5 | Only an admin defines triggers | Untested | |
| G6 | An expiry reads a number only in the unit that it is told, or as milliseconds after March 1973, and a local time only with `--zone` | Kept | `news` at 3342282b. Units and zones. No large channel or fast clock. |
| M1 | `pauseOnFailure` and `pause` keep a workflow `running`, with its journal and answers | Kept | `upgrade` at 4a7f535c. |
| M2 | A migration moves a workflow only if the new code follows its journal and open calls | Kept | `turns` at 3342282b. |
| M3 | A refused or dry-run migration changes nothing | Kept | `upgrade` at 4a7f535c. |
| M4 | An answer by hand is durable, stands for ever, and is refused if it does not fit | Untested | |
| N1 | A node's usual command restarts it, whether its folder is current, old, damaged, empty or missing | Kept | `5-replicas` at 3342282b. |
| N2 | Damage to a file is found without being read by anyone, is reported, and costs only that replica a copy | **Broken** | Open bug 66. Not tried. |
| N3 | A replaced machine that returns, or a twin, never loses a write or serves a stale read | Kept | `3-operated` at bcedff19. |
| N4 | With one node down, another can reboot without an operator | Untested | |
| N5 | After a power cut of all nodes, nothing acknowledged is missing | Kept | `power` at 3342282b. |
| N6 | A full disk or a failed sync never leads to an ack | Untested | |
| N7 | A crashed or frozen node's leads and workflows move | Kept | `5-replicas` at 3342282b. |
| N8 | Nodes can be added and drained under load | **Broken** | Open bug 71. Otherwise kept in `rough` at 6c682624. |
| N9 | Resharding runs under load, goes on by itself through failures and ends | Kept | `power` at 3342282b. |
| N10 | No node creates a cluster because its disk is empty, or runs on another cluster's or node's data | Untested | |
| N11 | A slow node is set aside, and returns when it is well | Kept | `3-operated` at bcedff19. |
| N12 | Nothing is assumed of clocks or of how long messages take | Kept | `5-replicas` at 3342282b. Pauses and cuts. No clock jumped. |
| N13 | `--trust-disk-after` never trusts an empty or damaged disk, or a replaced machine | Untested | |
| N14 | Retentions bound what finished workflows and changes take on disk | Untested | |
| N15 | A node that was down during a resharding is no lost disk of the new shards | Kept | `lasting-losses` at 3342282b. The second added scene. |
| O1 | Restarting the nodes one at a time loses no request, and neither loses nor repeats a call | Kept | `upgrade` at 4a7f535c. Seven restarts in turn. |
| O2 | A cluster is upgraded a node at a time, under load | Withdrawn | See O10. |
| O3 | A backup is the whole cluster at one position, above all that was acknowledged before it began | Kept | `restore` at 6c682624. One backup, after `read-only`. |
| O4 | A backup that verifies can be restored | Kept | `restore` at 6c682624. One backup, after `read-only`. |
| O5 | After a restore, running workflows commit at most once, timers go on, recorded answers are reused, reply tokens work, and what a commit had promised happens | Kept | `restore` at 6c682624. One backup, after `read-only`. |
| O6 | A restore serves nobody until it is whole, can be repeated, and overwrites no cluster | Kept | `restore` at 6c682624. One backup, after `read-only`. |
| O7 | Once `read-only` has returned, nothing starts or commits, and no new call is made, also across restarts | Kept | `restore` at 6c682624. One backup, after `read-only`. |
| O8 | `up`, `down`, `deploy`, `reshard`, `drain` and the other commands do what they say, keep the data, and exit as documented | Kept | `rough`, `restore` at 6c682624. The commands that these use. |
| O9 | After a restore without `--last-state`, a workflow that was running or still to start is paused as `restored` before its next deed, until it is resumed for that reason | Kept | `news` at 3342282b. |
| O10 | What c80dc072 or ed741bd2 stored opens whole after one stop of all nodes, also if a node was killed or down | Kept | `parked` at 6c682624. From c80dc072 only. |
| O11 | A workflow of an earlier release goes on if it replays the same | Kept | `parked` at 6c682624. Only workflows that go on. No pause and no `--check`. |
| J1 | Every call of the client is safe to repeat, and it repeats them on other nodes | Untested | |
| J2 | It goes only to the URLs that it was given, and sends a token only to `https` URLs | Untested | |
| J3 | A Spring service does not start without a secret, and a request without it gets 401 and does not reach the method | Untested | |
| J4 | A method's return, exception or `answerLater` reaches the workflow as the table says | Untested | |
| S1 | No node is open beyond loopback by accident | Untested | |
| S2 | A secured node speaks only TLS 1.3, and hears only peers that its authority has certified | Untested | |
| S3 | Each route needs its role | Untested | |
| S4 | A reply token answers one call, and can't be derived from a key, another token or a reader's view | Untested | |
| S5 | A service's credentials go to that service alone, and into no journal, log, view, backup or data folder | Untested | |
| S6 | Another site's page can't use a node, and tuples can't put markup into the console | Untested | |
| S7 | No bytes at either port bring a node down | Untested | |
| S8 | No change to the security folder needs a restart, and a bad certificate is not used | Untested | |
| S9 | Every admin request and every 401 and 403 is in the audit log, with no token or body | Untested | |
| S10 | Data folders, backups and the files of `certify` can be read by their owner alone | Untested | |
