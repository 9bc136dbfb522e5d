# The scenarios at `9f16197`

These runs are from before the scheduler, the failure detector and the leaderless counter. [Scenarios](../docs/scenarios.md) has the present ones.

| Scenario | Target | Measured |
| --- | --- | --- |
| `long-history`: 40,000 matches, 400,000, shared | At most 1,000 events replayed | 888, 0, 14 |
| | Running again within 2 s of the kill | 1.12, 0.73, 1.26 s |
| | Ten times the history costs at most 1.5 times | 0.65 times |
| `hot-counter` | All 5,000 commit, and no answer is fetched again | Yes, in 36 s |
| | At most 3 rewinds each | 1.0 |
| `work-queue` | 100,000 jobs done once, under 5% rewinds | Yes, without a rewind, at 5,681 a second |
| | A take costs the same as with 1,000 jobs | 0.96 times |
| `lost-coordinator`: one death, the successor too | 2,000 in flight; all outcomes within 3 s | 2,200; 0.87, 1.13 s |
| | All holds gone within 3 s | 1.61, 2.06 s |
| `sleepers` | At most 1 KB a branch on each replica | 86 bytes, live and native; resident memory fell |
| | Under 0.1 core a node, over 30 minutes | 0.072 |
| | Commits within 10 s of a full restart | 3.8 s |
| | All 50,000 finish | Yes, within 31 s of the million answers' release |
| `death-at-peak`: ten silent deaths; three kills | p99 of the affected at most 2 s | 1.46; 0.66 s |
| | Worst at most 5 s | 1.97; 0.81 s |
| | No election without a fault | None, in 20 and 5 s of calm |
| `soak` | Memory and disk are flat over 30 minutes: the last third has at most 1.15 times the middle one's | 1.02 and 1.03 times |

## What the table hides

- **Silent deaths** were at 2,000 purchases a second, where these three nodes sustained 2,900, and a death leaves two. The worst single death had a p99 of 1.80 s,
  and 1,355 of 372,000 purchases were refused. With less else running, at `3be59a5`, the p99 was 1.00 s and none was refused. Before a group [kept its log for an
  absent member](failover.md#the-ninth-death), it was 5 to 11 s. A death counts until `/v1/cluster` shows new leaders, so some of the "affected" were not.
- **Long histories** read the same tuple, or keep theirs private. A workflow that takes more than about 100,000 *different* tuples is
  halted, with a message that says so ([limits](../docs/writing-workflows.md)).

## How they were run

All have three nodes and eight shards, except `lost-coordinator`, which has seven and sixteen. Those marked as pinned were given
`--server-cores 0-11 --driver-cores 12-15`.

| `./fermata bench …` | Cores | Load average at the start |
| --- | --- | --- |
| `long-history` | Pinned | 23 |
| `hot-counter`, `work-queue` | Pinned | 10, 6 |
| `lost-coordinator` | Pinned | 31 |
| `death-at-peak --variant silent --rate 2000 --duration 20` | Pinned | 55, falling to 23 |
| `death-at-peak --variant reset --rate 2000 --duration 5 --scale 0.3` | Pinned | 7 |
| `sleepers --rate 300`, `soak --rate 100` | 14, shared | Up to 55 |
