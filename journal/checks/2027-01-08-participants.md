# The independent check of prepares, 8 January 2027

A reviewer who wrote none of [this feature](../participants.md) tried its five races on real nodes, with [a program and a recording service](../experiments/participants/check.py) of their own.
**No run gave a wrong outcome.** Two stalls were found, and the reviewer fixed them: [under a limit](../bugs/votes-starve-their-confirms.md), and [with an archive](../bugs/cuts-starve-an-ending.md).

Three nodes, PostgreSQL 15, the application of `examples/spring-ledger` and the clients shared three cores, often with a build. So the times show little.

## What each run checks

- Every call that the service has seen gets a confirm or a release, and never both. Each step has one key of its own, and all have one `Fermata-Call` and one request.
- A commit's result and its tuple name the prepares that it used. Exactly those are confirmed, each with its answer, and an abort has none.
- PostgreSQL has one entry for each commit that voted, with the amount of the run that committed, and no other. Nothing stays prepared.
- Every workflow ends, with nothing pending or failed.

It does not check how soon a dropped prepare is released. It would see a confirm before the decision only if that workflow then did not commit with it. No flaw was planted to test this checker.

## Under load

Sixty clients run twelve kinds of workflow, while the prices that they read keep changing. One in fifty is made to run in a sandbox.
Each run has six faults, twice each: a node is killed, paused for 4 s, or cut off for 4 s, and PostgreSQL, the application or all nodes are killed.

| Build | Workflows | Commits | Rewinds | Calls at the service | Confirmed | Released before they arrived | Made anew after a rewind undid their cancel |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d49dbdfd, counting 29 workflows of earlier scenes | 4,066 | 3,127 | 856 | 5,242 | 1,967 | 129 | 38 |
| With both fixes, and a cut every 50 ms | 2,800 | 2,115 | 760 | 3,689 | 926 | 63 | 13 |
| 30bfc1b6 | 3,166 | 2,454 | 556 | 3,956 | 1,487 | 98 | 30 |

| Race | How it was tried |
| --- | --- |
| A rewind between a yes and its release | A branch is cancelled if a price is odd. The last column counts the workflows. |
| A release overtakes its prepare | The service delays a prepare by up to twice its timeout before it records it. |
| A yes after the timeout | It delays the response as long, or posts the yes after a 202. |
| A cancel against the commit | A client cancels up to 150 ms after the workflow's last sleep should end. |
| A restore that decides otherwise | See below. These had no load or fault besides the loss of the cluster. |

## Restores and promotions

Ten workflows hold a yes, and the old cluster confirms all after its backup or last cut. The new one must pause all ten. Five are then cancelled, and five resumed.

| Scene | Result |
| --- | --- |
| A backup | All paused. The five releases got 409, and were kept as `failed`. The five confirms were accepted as repeats. |
| A promotion with that service waived | The same. |
| A promotion after `--stop --force` | The force was refused before a `--stop`, and just after it. No confirm left in the 15 minutes, and all did after the force. Then the same. |
| A copy of that archive, with `--never-forced` | None paused, as the option says. |
| A promotion while 400 workflows were being started | 33 prepares stood. Once the clients had submitted again, all checks held. |

## The author's doubts

| Doubt | Result |
| --- | --- |
| A migration changes which branch is cancelled | Of 24, 17 migrated, prepared the released branch anew, and confirmed only that. Seven were refused, and committed as before. |
| A vote's request follows a tuple that changes about 80 times a second | Five committed within 4 s, after up to 32 rewinds each. A slower service would starve them. |
| 2,000 at once on one row | 278 committed, and 1,722 were paused as `no-vote`. All committed when resumed, though 763 more pauses came first. This is left, and the manual says so. |
