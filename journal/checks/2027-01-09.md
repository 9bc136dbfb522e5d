# The independent check of 9 January 2027

A model that wrote none of the product added 12 promises to [the list](../promises.md), and two parts to [the outside audit](../../verification/audit/README.md). It read code only afterwards, as a second reader.
No run of the audit lost data or gave a wrong answer. **Every run had the product of 0443dcd7**, so later fixes are not covered.

## The audit

Every node was its own process. One cluster ran at a time, on 8 cores of a shared machine. Each run had time for all its faults, and none was repeated.

| Part | Seed | Seconds | Result |
| --- | --- | --- | --- |
| `5-booked` | 29444 | 282 | Passed: 11 faults, 19,308 commits, 42 forgeries caught |
| `power` | 2207 | 119 | Passed: 5 faults that drop unsynced writes, 1,822 commits |
| `parked`, from c80dc072 | 5329 | 109 | Passed: 194 workflows parked throughout |
| `teams`, new | 21636 | 71 | Passed: 7 faults, 1,124 cases. It has no tokens and no forgeries |
| `parked-read-only`, new, from c80dc072 | 188 | 136 | **Failed one new rule**, and kept all others: 375 workflows parked throughout |

That rule wanted `upgrade --check` to exit with 0. It listed 5 of 271 workflows, each of which "no longer makes one of its timers as it did". In each, an answer had beaten a timer.
All five went on after the upgrade, and committed. a8f493be lists the same five from that backup.
The manual says only that the listed ones *may* be paused, so the rule asked too much. It now wants an exit code that fits the list. **That change has had no second reader, and the part has not run with it.**
The cause of the false alarm was not found. The same code converts older workflows, so those of ed741bd2 may really be paused. That was not tried.

## Verdicts

*Kept* means that these runs had cases of it, and none broke it.

| Verdict | Promises |
| --- | --- |
| Kept in `5-booked` | B1 to B5, R6, R7, P1 to P3, K1 to K3, L1, L2, L4. In part, [as before](2027-01-08-night.md#the-new-promises): P4 to P6, Q1 to Q4 |
| Kept in `power` and `parked` | R1, R9 to R11, R15, C1, C4, C5, C7, C10, C14, W1, W3 to W6, V1, F1, G1, G2, N9, O10 |
| Kept in `teams` | X3, X4, X5 |
| Kept there in part | X1 (no triggers), X2 (five routes), Q5 (an equal new run), K5 (a timed receive) |
| Taken back by a stated limit | Parts of B1, B4, B7, R1 and U1 to U3: see section T of the list. Three of five that lose power still stop a cluster with no token store |
| No verdict | X6, X7, X8, R27, N21, and every promise that is not named above |

## The reproductions

Of an outside review's 153 cases, 116 ran to their end, up to twelve at once on eight cores. That was too many.

| Cases | Result |
| --- | --- |
| 103 | Passed |
| 4 | Missed a time limit in that crowd, and passed one further run on two cores of their own (33 shared its two for a while): the count among 600,000 tuples, both runaway programs, and 33 |
| 1 | No verdict: the case of many waiters could not start them all in time. It was not run again |
| 1 | No verdict, twice: 36, `restore`. The damaged checkpoint is skipped, as it must be. The script's deed names the tuple that it loses, so it is rightly paused as `conflict` |
| 7 | No verdict: they demand guesses that were removed, and their workflows do not go on. That fits a pause as `conflict`, but their statuses were not read |
| **37** | **Did not run**, or were interrupted (6): all cases of 41 and of 44 to 65 |

## Second readings

All were by reading alone.

- **Three of five.** [The proof](../limits/T04-three-of-five.md) holds, given that two of five disks may be old. Recording each *start* in the token store is no overlooked fix: the copies can be made while D and E run.
  The new scene is as strict as the proof allows. But its probe commits on all shards, so it shows that some group waits, and not that "nothing is served". It was not run here.
- **Bug 680.** No history was found in which an unproven disk counts. The fix chooses only where an append begins. An acknowledgement is still lowered by the standing in that very reply,
  admission looks at the reply's own index, and `heldIndex` goes back to 0 at each new start or installed copy.
- **Tests of admission and speed.** Those that changed pass a namespace or follow a moved method, with the same assertions. Only `bench` drops refused reads.
- **The suite and the simulation** are no weaker. Lint now runs beside the tests, and still fails CI. Planted patches must fit exactly, and only a new JVM's verdict counts.
  One risk: that lint is not kept off the cores that `ReproductionsIT` owns.
- **a8f493be** is right, since a file becomes trash only when RocksDB has done with it. `DamagedFilesTest` asserts what it did. But no test fails reliably without the fix,
  and that class's `remove` still uses `Files.walk`, which fails if trash vanishes meanwhile. So can `BackgroundDeleter.delete`, which then leaves a folder until the next start.
