# Planted bugs

A check that has never failed may be unable to. Each patch in [verification/planted](../verification/planted) is
one real mistake. `verification/planted/run` applies it to a scratch copy of the files that it touches,
compiles those, and runs seeds from 1 upward until one fails.

The simulation catches 28 of 29. The seed is the first that failed at commit `9109d43`, so it says
roughly how many it takes; any change to the code deals the cards anew.

| Patch | The mistake | Caught by | Seed |
| --- | --- | --- | --- |
| `abort-on-unchecked-view` | A workflow aborts on what it observed, though that is no longer so. | `SERIAL_ORDER` | 4 |
| `ack-before-fsync` | A follower acknowledges entries that its disk does not have yet. | `ONE_LOG` | 21 |
| `check-leaves-no-footprint` | A commit may take a position below an abort that has missed it. | `SERIAL_ORDER` | 3 |
| `commit-leaves-no-footprint` | A commit may take a position below one whose effects it has used. | `SERIAL_ORDER` | 276 |
| `diff-on-later-base` | A follower takes a diff although it has saved a state in the middle of it. | `ONE_STATE` | 4 |
| `grant-ignores-other-claims` | A hold is granted though it could make the claims of an earlier one false. | `SERIAL_ORDER` | 12 |
| `last-decision-stands` | A later decision replaces an earlier one. | `INVARIANT` | 2 |
| `log-trimmed-before-flush` | The log is trimmed up to what is applied, though the state has not been flushed. | `FINISHES` | 31 |
| `new-leader-forgets-alarms` | A new leader does not set the alarms of the workflows that sleep. | `FINISHES` | 14 |
| `new-leader-knows-no-footprints` | A new leader forgets that earlier ones have answered reads. | `SERIAL_ORDER` | 122 |
| `no-detours` | A broken link is waited for. | `NOTHING_LEFT` | 10 |
| `no-inquiries` | A shard never asks about a hold whose home has given up on it. | `FINISHES` | 976 |
| `position-before-prepare` | A commit keeps the position that it took before it had its holds, whatever the shards say. | `SERIAL_ORDER` | 1 |
| `prepare-after-settlement` | A shard does not remember the attempts that it has settled. | `SERIAL_ORDER` | 434 |
| `read-leaves-no-footprint` | A commit may take a position below a read that has missed it. | `SERIAL_ORDER` | 1 |
| `read-sees-later-commits` | A read forgets to undo the commits above its position. | `SERIAL_ORDER` | 1 |
| `read-skips-holds` | A read does not wait for the holds that overlap it. | `SERIAL_ORDER` | 1 |
| `resent-once-call` | A once call whose owner was lost is sent again. | `SENT_ONCE` | 2 |
| `saves-differ` | A save ends the segment of recent deltas, so the stored bytes depend on when it came. | `ONE_STATE` | 1 |
| `timers-by-wall-clock` | Shard time follows the wall clock. | `HONEST_ANSWERS` | 33 |
| `timers-fire-early` | A new leader counts the time since its replica started as not yet logged. | `TRUE_RESULT` | 14 |
| `trusted-old-disk` | A replica believes whatever disk it starts on. | `ONE_LEADER` | 20 |
| `unconfirmed-fallback` | A position that no witnesses vouch for is handed out without confirming the lead. | `REAL_TIME` | 34 |
| `unconfirmed-sequencer` | Positions are handed out without confirming the lead. | `REAL_TIME` | 33 |
| `unconfirmed-shard-leader` | A shard answers a read without confirming that it still leads. | `SERIAL_ORDER` | 75 |
| `unconfirmed-status` | A home says that a workflow is running, or unknown, without confirming the lead. | `HONEST_ANSWERS` | 33 |
| `unfenced-append` | An append is accepted from a worker that has been replaced. | `FETCHED_ONCE` | 14 |
| `unproven-votes-count` | A replica that may have forgotten votes like any other. | `ONE_LEADER` | 20 |
| `missed/old-leader-answers-inquiry` | A deposed home says "aborted" of an attempt from a later term. | **Nothing** | 1,500 tried |

`SERIAL_ORDER`, `SENT_ONCE` and `TRUE_RESULT` are rules of the checker, which sees only what clients and
services saw. The others are the simulation's own checks; `world.Check` explains them.

**The one that got away** needs a hold that is over half a second old and yet commits, on a shard that
asks a frozen former leader of its home just as that wakes. `FoundBugsTest` pins the rule directly.

**What planting taught.** `unconfirmed-shard-leader` also passed 600 seeds at first, and
`unconfirmed-status` took 525. The storm had no good way to make a leader that is out of date and does
not know it. With a fault for just that, they fell at seeds 30 and 8. `no-inquiries` once fell at seed 16 and now
takes 976; nobody has looked into whether that is chance.

Some mistakes that threaten safety show first as a cluster that stops (`FINISHES`), and
`last-decision-stands` trips an invariant. A run ends at its first failure, so the table does not show
that the checker would have caught those too.

## The change feed and read-only workflows

These came later. The seeds are those of the work that became commit `256ed5c`.

| Patch | The mistake | Caught by | Seed |
| --- | --- | --- | --- |
| `feed-continues-lost-history` | A restored cluster accepts a position that the old one gave out after the backup. | `EXACT_BACKUP` | 40 |
| `feed-leaves-no-footprint` | A commit may take a position below a page of the change feed that has missed it. | `CHANGE_FEED` | 7 |
| `feed-outruns-a-shard` | A page of the change feed goes beyond where one shard's answer ends. | `CHANGE_FEED` | 1 |
| `feed-repeats-both-halves` | After a split, both halves report the changes from before it. | `CHANGE_FEED` | 18 |
| `report-forgets-its-snapshot` | A read-only workflow takes a new snapshot after a wait. | `EXACT_BACKUP` | 2 |
| `report-skips-the-archive` | An old snapshot does not undo the changes that have been archived. | `SERIAL_ORDER` | 9 |
