# The independent check of the evening of 8 January 2027

A reviewer who wrote and read none of the product's code ran [the outside audit](../../verification/audit/README.md) against [the list of promises](../promises.md), which has 28 more entries.
Of 164 promises, **22 are broken**, 64 were kept, 77 are untested, and one (O2) is withdrawn.

- **No run broke a promise.** The brief's five were kept in `3-replicas`, `reboots` and `5-rushed`.
- As in [the last check](2027-01-08.md), *broken* covers the README's open bugs (at 22727206) and the stated limits that take back a promise, though no run met them.
- *Kept* means only that these runs had cases of it, and none broke it. Many promises were tried only in part.
- Fixes were still being merged. Four parts ran at e0488460, and not again after the fixes to stop tokens, calls, timers and timed-out waits that 04eb21e0 has.

## The runs

Every node was its own process. One cluster ran at a time, on 6 cores of a shared machine, where the audit asks for 8. None had `NO TIME`. Each load caught all its forgeries; the scenes have none.

| Commit | Part | Seed | Seconds | Result |
| --- | --- | --- | --- | --- |
| e0488460 | `3-replicas` | 18116 | 139 | Passed: 11 faults, 3,392 commits, 20,232 calls |
| e0488460 | `power` | 8714 | 118 | Passed: 5 faults that drop unsynced writes, 1,836 commits, 776 rewinds |
| e0488460 | `reboots` | 29496 | 368 | Passed: 10 faults, 12,764 commits, 69,981 calls |
| e0488460 | `news` | 17652 | 109 | Passed both scenes |
| 04eb21e0 | `promotion` | 1691 | 47 | **Failed, by a wrong rule**: see below |
| 04eb21e0 | `evictions` | 17981 | 79 | Passed both scenes |
| 04eb21e0 | `promotion`, with that rule replaced | 1691 | 49 | Passed: 4,239 commits kept, those of the last 314 ms lost, and 1,069 deeds with one key each |
| 04eb21e0 | `5-rushed` | 4258 | 219 | Passed: 11 faults, 16,458 commits, 66,168 calls |

`news` needed the last check's patch. `evictions` and `promotion` were new, in a patch on top of that. All three have since become parts of the audit.

### The rule that was replaced

The first rule wanted the transactions that a promoted cluster holds to be a prefix of the acknowledged ones. Two from above the cut were there, and an earlier one was not yet.
But docs/archive.md says that what was running at the cut commits anew.

The failed run's own archive was promoted again to tell which it was. All 4,207 transactions up to the cut were there once. Of the 72 above it, five were there, and each had committed at a position of the new cluster.

The new rule wants each transaction up to the cut at its old position, and any later one at a position of the new cluster. The second run had none of the later kind. **Nobody else has read that change yet.**

**Not run:** every other part, among them `upgrade`, `parked`, `rough`, `restore`, `floods`, `crowds`, `clean-reboots` and `contract`. So no upgrade, flood, `--rate`, standby or S3 store was tried, and nothing on more than one machine.

## Broken

| Promises | By | In the last check too? |
| --- | --- | --- |
| W16, W19 | A wait that a rewind restarts can get the reply to a later question. | W16, by other bugs |
| B3, W6, W20, V5 | A `count` from before the upgrade can include malformed tuples. | Yes, for every count |
| B7, W5 | A large workflow is replayed from its start after a migration (T22). | Yes |
| R7, W8 | Over 32 counts on an unindexed field can abort as `too-costly`. | Yes |
| B1, R6, N2 | Damage on all three replicas can stop a shard (T23). | Yes |
| B4 | A keyed repeat can arrive after its answer was recorded (T7). | Yes |
| G1 | A flood of starts of over a minute makes a schedule miss times. | Not known then |
| A3 | A promotion can repeat a deed after a forced stop, or at a waived service (T21). | No: it is new |
| U1, U2, U3, R1, N8, N19 | The limits T1 to T4, T15, T17, T18, T20, T21 and T23. The last check's failed scene (T3, T4) was not run again. | All but N19, which is new |

## Kept

| Promises | In |
| --- | --- |
| B2, B5, B6, B10, R2, R3, R5, R8, R9, R10, R11, R12, R13, R20, C1, C2, C6, C9, W15, N1, N7, N12 | `3-replicas`, `5-rushed`. No clock jumped. |
| C4, C5, C7, C10, C14, W1, W4, W7, W18, V1, G2, N5, N9 | `power` |
| C3, C8, W10, W11, F1, F2, F3, F5, G3, G4, M1, M3, N3, N4, N11 | `reboots` |
| C16, C17, C18, C19, C20, C21, W17, G6, O9 | `news` |
| N16, N17 | `evictions`. Three nodes, and a folder as the store. |
| A1, A2, A6 | `promotion`. The last cut of an archive in a folder, with no key, standby or `--at`. |

## Untested

B8, B9, B11, R4, R14, R15, R16, R17, R18, R19, R21, R22, R23, R24, C11, C12, C13, C15, C22, C23, C24, C25, C26, W2, W3, W9, W12, W13, W14, W21, W22, V2, V3, V4, F4, F6, G5, M2, M4, N6, N10, N13, N14, N15, N18, N20, O1, O3, O4, O5, O6, O7, O8, O10, O11, O12, O13, A4, A5, J1, J2, J3, J4, J5, S1, S2, S3, S4, S5, S6, S7, S8, S9, S10, S11, S12, S13.

R17, R19, W2 and V2 were broken by bugs that the README no longer lists. Those fixes were not tried here, and nor were the fixes for C1 and C19.
