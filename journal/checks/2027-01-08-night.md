# The independent check of the night of 8 January 2027

A model that wrote and read none of the product's code added 24 promises to [the list of promises](../promises.md), and a load of bookings to [the outside audit](../../verification/audit/README.md#bookings).
No run lost data or gave a wrong answer. One scene stalled, as it did in [an earlier check](2027-01-08.md).

## The runs

Every node was its own process. One cluster ran at a time, on 8 cores of a shared machine. The first run may have shared those cores. Each run had time for all its faults, and none was repeated to make it pass.

| Commit | Part | Seed | Seconds | Result |
| --- | --- | --- | --- | --- |
| ddeeee6f | `5-rushed` | 315 | About 200 | Passed: 11 faults, 15,682 commits |
| ddeeee6f | `5-booked` | 10854 | 326 | Passed: 11 faults, 22,197 commits, 4,737 endings of prepares, 2,345 notices |
| ddeeee6f | `promotion` | 10097 | 54 | Passed: 3,903 commits kept, and those of the last 146 ms lost, as the documents allow |
| ddeeee6f | `evictions` | 10282 | 63 | Passed both scenes |
| ddeeee6f | `news` | 28733 | 111 | Passed both scenes |
| ddeeee6f | The last two scenes of `lasting-losses` | 11795 | 141 | **The first failed**: see below |
| b31cbe3e | `3-booked` | 1019 | 222 | Passed: 11 faults, 16,847 commits, 3,525 endings, 1,737 notices |
| 160baf86 | `5-booked` | 26487 | 284 | Passed: 11 faults, 19,200 commits, 4,083 endings, 2,081 notices |
| 160baf86 | `power` | 28248 | 121 | Passed: 5 faults that drop unsynced writes, 1,972 commits |

Each booked run caught its 42 forgeries. Of those, 27 are new, and each must draw the very complaint that it aims at.
That the rules catch a bug planted in the product was not tried.

## Findings

1. **Three of five lose power, one of them for good, and the four that are up serve nothing** (B1, U1). The scene waited 45 s. That was its only complaint.
   The documents state this limit, but only one disk was lost, so the brief promises more. The scene is in the audit, and is left failing.
2. **R23 has been withdrawn in part.** Behind a dead shard, a type whose backlog is full now gets 429, even for a workflow that needs only healthy shards (T24).
   All transactions are one type. promises.md, sizing.md and memory.md give the bound, and the brief promises nothing about commits that avoid the dead shard.
3. **A workflow that needs only its first few replies goes on late in a rush.** Neither the brief nor the documents promise a time, and sizing.md says so. It gives no bound.
4. Twice a cluster of five replicas took much longer than usual to be ready again. In the first `5-booked`, a kill, a roll-back and a wipe of a minority took 19 to 23 s, against 7 to 9 s.
   In the second, a freeze took 19 s, against 4 or 5 s. No promise bounds that, and the cause was not sought.

Findings 2 and 3 come from reading the documents. No run staged them.

## The new promises

| Verdict | Promises |
| --- | --- |
| Kept | P1, P2, P3, K1, K2, K3, L1, L2, L4 |
| Kept in the part that was tried | P4 (no conflict), P5 (one service, vetoes), P6 (one failed response), Q1 (rewinds and failovers), Q2 (reads), Q3 (after all have ended), Q4 |
| Untested | P7, K4, L3, R25, R26, C27, C28, M5 |

Bookings met no resharding, migration, restore, clock jump or lost unsynced write. Each makes one reservation, of equal tuples.
The runs before 160baf86 passed although a rewind could then lose a reservation in two ways, which other tests found. So this load is no search of programs.

## After the last fix

`5-booked` passed again at 009624c2, with seed 6637, on eight cores of its own. It caught all 42 forged records.
