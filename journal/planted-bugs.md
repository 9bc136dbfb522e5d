# Planted bugs

A check that has never failed may be unable to. Each patch in [verification/planted](../verification/planted) is
one real mistake. `verification/planted/run` applies it to a scratch copy of the files that it touches,
compiles those, and runs seeds from 1 upward until one fails.

[The latest run](#those-20-and-the-rest-again) is at the end. In the first, **the simulation of the whole cluster caught 60 of 65.** A scripted test catches each of the other five.
All 65 were run at commit `ffe18162`. The six about prepares came later, and were run at `3a5743ed`.

## Caught

The seed is the first that failed at that commit, and it passes without the patch. It says roughly how many seeds
a mistake takes, since a change to the code can change what every seed does. A run ends at its first failure, and the table names that check.
`world.Check` explains the simulation's own checks. `checker.Rule` explains those of the checker, which sees only what clients and services saw.
A rule in brackets is the one that a restored cluster broke.

### Commits and reads

| Patch | The mistake | Caught by | Seed |
| --- | --- | --- | --- |
| `abort-on-unchecked-view` | A workflow aborts on what it observed, though that is no longer so. | `SERIAL_ORDER` | 2 |
| `check-skips-timestamp-cache` | A commit may take a position below an abort that has missed it. | `SERIAL_ORDER` | 6 |
| `commit-skips-timestamp-cache` | A commit may take a position below one whose effects it has used. | `SERIAL_ORDER` | 1,346 |
| `counter-restarts-in-old-epoch` | A restarted replica of the counter answers at once, from zero. | `REAL_TIME` | 6 |
| `counter-without-write-back` | A position is used although no majority of the counter's replicas has reached it. | `REAL_TIME` | 2 |
| `grant-ignores-other-claims` | A hold is granted though it could make the claims of an earlier one false. | `INVARIANT` | 183 |
| `last-decision-stands` | A later decision replaces an earlier one. | `INVARIANT` | 7 |
| `new-leader-forgets-reads` | A new leader forgets that earlier ones have answered reads. | `SERIAL_ORDER` | 112 |
| `members-end-together` | The first decision for a combined hold ends it for its undecided members too. | `SERIAL_ORDER` | 8 |
| `no-inquiries` | A shard never asks about a hold whose home has given up on it. | `FINISHES` | 82 |
| `position-before-prepare` | A commit keeps the position that it took before it had its holds, whatever the shards say. | `EXACT_BACKUP` (`SERIAL_ORDER`) | 2 |
| `prepare-after-settlement` | A shard does not remember the attempts that it has settled. | `SERIAL_ORDER` | 170 |
| `read-sees-later-commits` | A read forgets to undo the commits above its position. | `SERIAL_ORDER` | 1 |
| `read-skips-holds` | A read does not wait for the holds that overlap it. | `SERIAL_ORDER` | 1 |
| `read-skips-timestamp-cache` | A commit may take a position below a read that has missed it. | `SERIAL_ORDER` | 1 |
| `unconfirmed-shard-leader` | A shard answers a read without confirming that it still leads. | `SERIAL_ORDER` | 106 |

### Replication

| Patch | The mistake | Caught by | Seed |
| --- | --- | --- | --- |
| `ack-before-fsync` | A follower acknowledges entries that its disk does not have yet. | `ONE_LOG` | 2 |
| `diff-on-later-base` | A follower takes a diff although it has saved a state in the middle of it. | `ONE_STATE` | 1 |
| `log-trimmed-before-flush` | The log is trimmed up to what is applied, though the state has not been flushed. | `FINISHES` | 11 |
| `no-relays` | A broken link is waited for. | `NOTHING_LEFT` | 23 |
| `saves-differ` | A save ends the segment of recent deltas, so the stored bytes depend on when it came. | `ONE_STATE` | 1 |
| `trusted-old-disk` | A replica believes whatever disk it starts on. | `ONE_LEADER` | 2 |
| `unproven-votes-count` | A replica that may have forgotten votes like any other. | `ONE_LOG` | 2 |

### Incarnations and stop tokens

| Patch | The mistake | Caught by | Seed |
| --- | --- | --- | --- |
| `candidate-keeps-incarnation` | An unproven candidate wins without fencing the older machines of its node. | `HONEST_ANSWERS` | 197 |
| `old-machine-counts` | A machine that has been replaced is heard like any other. | `ONE_LOG` | 15 |
| `token-keeps-mark` | A replica that leaves a token is still proven by the mark of its machine. | `ONE_LOG` | 33 |
| `token-not-spent` | A token proves every disk that shows it. | `ONE_LOG` | 112 |

### Damage, backups and purging

| Patch | The mistake | Caught by | Seed |
| --- | --- | --- | --- |
| `backup-keeps-whole-tail` | A backup keeps the commits above its position that a shard applied before its seal. | `EXACT_BACKUP` | 15 |
| `backup-seals-early` | A shard seals its part of a backup without waiting for the commits that are open. | `EXACT_BACKUP` (`SERIAL_ORDER`) | 17 |
| `damage-reads-as-missing` | A damaged value of the state reads as if it were not there. | `ONE_LOG` | 11 |
| `outcome-purged-with-journal` | An outcome is purged as soon as its journal is, while its client may still ask again. | `HONEST_ANSWERS` | 8 |
| `purged-outcome-stays-cached` | A purged outcome stays in memory, and so still answers for its id. | `FINISHES` | 8 |
| `purged-with-undelivered-calls` | A workflow counts as finished, and is purged, while its after-commit calls wait. | `NOTHING_LEFT` | 2 |
| `scrub-is-ignored` | A replica is repaired only when a read meets its damage, and not when a scrub does. | `NOTHING_LEFT` | 3 |

### Calls and after-commit calls

| Patch | The mistake | Caught by | Seed |
| --- | --- | --- | --- |
| `call-on-unchecked-view` | A workflow makes a call on what it has seen or guessed, without checking that first. | `TRUE_VIEW` | 10 |
| `dropped-after-commit-call` | An after-commit call that is refused is closed like any other, and so dropped. | `DELIVERED` | 4 |
| `forgotten-attempts` | Failed attempts are not counted, so a policy has no limit. | `FINISHES` | 256 |
| `ignored-retry-after` | A retry waits for its backoff alone. | `RETRY_AFTER` | 19 |
| `resent-once-call` | A once call whose owner was lost is sent again. | `SENT_ONCE` | 32 |
| `unsent-cancellation-notice` | A service is not told that a call which it accepted has timed out. | `DELIVERED` | 209 |
| `unused-prepare-confirmed` | A commit confirms every prepare that stands, even one that its run has not used. | `ONE_ENDING` | 2 |
| `abort-leaves-prepares` | A workflow that aborts releases nothing. | `FINISHES` | 2 |
| `confirm-before-decision` | Prepares are confirmed when the commit is attempted. | `ONE_ENDING` | 2 |
| `confirm-and-release` | The end of a workflow also releases what its commit confirms. | `ONE_ENDING` | 2 |
| `released-yes-is-kept` | A run that is rewound to between a yes and its release commits on that yes. | `ONE_ENDING` | 2 |
| `vote-outlasts-rewind` | What was prepared for a commit stays locked while the rewound run waits. | `FINISHES` | 2 |
| `restored-workflow-goes-on` | A restored workflow makes its next deed unasked. | `EXACT_BACKUP` | 24 |

### Workflows, timers and triggers

| Patch | The mistake | Caught by | Seed |
| --- | --- | --- | --- |
| `consumer-takes-nothing` | A consumer's workflow does not take its tuple. | `HONEST_ANSWERS` | 3 |
| `lost-watches-not-resent` | A home does not send its watches again when the watched shard has lost them. | `FINISHES` | 70 |
| `new-leader-forgets-timers` | A new leader does not set the timers of the workflows that sleep. | `FINISHES` | 2 |
| `timers-by-wall-clock` | Shard time follows the wall clock. | `HONEST_ANSWERS` | 61 |
| `timers-fire-early` | A new leader counts the time since its replica started as not yet logged. | `TRUE_RESULT` | 2 |
| `unconfirmed-status` | A home tells a workflow's status without confirming the lead. | `HONEST_ANSWERS` | 1 |
| `unfenced-append` | An append is accepted from a worker that has been replaced. | `FETCHED_ONCE` | 2 |

### The rule of rewinds

These twelve came later than the 65, and their seeds are those of the day on which they were planted. See [simulating-rewinds.md](simulating-rewinds.md).

| Patch | The mistake | Caught by | Seed |
| --- | --- | --- | --- |
| `checkpoint-forgets-pasts` | A branch that is restored from a checkpoint has no past. | `NEVER_EARLY` | 41 |
| `commit-while-owing` | A run may commit although it owes a deed. | `ONE_RUN` | 2 |
| `deeds-in-any-order` | A new run may make the old deeds in another order. | `ONE_RUN` | 2 |
| `late-tuple-goes-to-earlier-wait` | After a rewind, a wait that had timed out takes whatever is there. | `TRUE_RESULT` | 16 |
| `new-deed-passes-the-gate` | A run that owes a deed may send a new one. Only its commit is stopped. | `ONE_RUN` | 2 |
| `past-ignores-matches` | A timer is kept although a match before it has changed. | `NEVER_EARLY` | 3 |
| `past-stops-at-channels` | A branch's past does not reach another over a channel, unless the tuple shows it. | `NEVER_EARLY` | 87 |
| `past-stops-at-forks` | A branch does not inherit its parent's past. | `NEVER_EARLY` | 15 |
| `past-stops-at-joins` | A join passes on no past. | `NEVER_EARLY` | 2 |
| `timeout-claims-nothing` | A spare copy does not rewind a wait that has timed out. | `EXACT_BACKUP` (`SERIAL_ORDER`) | 2 |
| `unanswered-deed-not-owed` | A deed is owed only once its service has responded. | `ONE_RUN` | 3 |
| `waiver-lasts` | One waiver covers all later conflicts too. | `ONE_RUN` | 3 |

### Pausing and migration

| Patch | The mistake | Caught by | Seed |
| --- | --- | --- | --- |
| `migration-fences-nobody` | A worker that still has the old program may append after a migration. | `FETCHED_ONCE` | 4 |
| `migration-forgets-rewinds` | A rewind keeps no copy of the journal, so a migration cannot account for its calls. | `HONEST_ANSWERS` | 703 |
| `migration-ignores-open-calls` | A migration checks the journal, but not the keys of calls that the journal has not used. | `FETCHED_ONCE` | 1 |
| `migration-ignores-revision` | A migration counts although the workflow has appended since its journal was checked. | `FETCHED_ONCE` | 1 |
| `paused-workflow-runs` | A paused workflow is still given to workers. | `HONEST_ANSWERS` | 7 |
| `resume-does-not-wake` | A workflow that was parked when it was paused no longer watches the space once it is resumed. | `FINISHES` | 13 |

### The change feed, read-only workflows and resharding

| Patch | The mistake | Caught by | Seed |
| --- | --- | --- | --- |
| `feed-continues-lost-history` | A restored cluster accepts a position that the old one gave out after the backup. | `EXACT_BACKUP` | 40 |
| `feed-outruns-a-shard` | A page of the change feed goes beyond where one shard's answer ends. | `CHANGE_FEED` | 1 |
| `feed-repeats-both-halves` | After a split, both halves report the changes from before it. | `CHANGE_FEED` | 8 |
| `feed-skips-timestamp-cache` | A commit may take a position below a page of the change feed that has missed it. | `CHANGE_FEED` | 7 |
| `report-forgets-its-snapshot` | A read-only workflow takes a new snapshot after a wait. | `SERIAL_ORDER` | 1 |
| `report-skips-the-archive` | An old snapshot does not undo the changes that have been archived. | `SERIAL_ORDER` | 9 |
| `split-before-last-writes` | A shard logs its split without sending the writes since its last save. | `INVARIANT` | 8 |
| `split-serves-old-map` | A shard that has split still takes prepares for the keys that it gave away. | `EXACT_BACKUP` (`SERIAL_ORDER`) | 53 |

## Missed

These patches are in `verification/planted/missed`.

`old-leader-answers-inquiry` lets a deposed home say "aborted" of an attempt from a later term. It passed seeds 1 to 10,000 at `ffe18162`, though
seed 2,252 caught it at `6fb4eb99` and seed 7,530 at `d129c86f`. `FoundBugsTest.aDeposedHomeSaysNothingOfItsSuccessorsAttempts` fails with it.

The other four are in `replication`. Each passed seeds 1 to 5,000 at commit `e90ceee3`, and no seeds have been run with them since. They need five or six
particular steps in a row, and the simulation's faults are short (see [identity](identity.md)). `RulesTest` has a scripted history
for each, which loses a write with the patch applied, and `run` runs that test instead of seeds.
`MachineWalk` is the random walk in `replication`'s own tests; it was run at `e90ceee3` too.

| Patch | The mistake | Case of `RulesTest` | `MachineWalk` |
| --- | --- | --- | --- |
| `later-member-gets-no-fences` | A member that returns proven is not told which machines were replaced meanwhile. | `FENCES_REACH_LATER_MEMBERS` | Missed in 400 seeds |
| `leaver-not-heard` | Two voters are unanimous though the removal of the third is not committed. | `EVEN_UNANIMITY_HEARS_LEAVERS` | A lost write at seed 3 |
| `old-holder-keeps-tokens` | A holder whose disk was put back honours a token that it had spent. | `OLD_HOLDER_DROPS_TOKENS` | Missed in 400 seeds |
| `token-outlives-incarnation` | A replica keeps its token when it is given a new incarnation. | `NEW_INCARNATION_DROPS_TOKEN` | Missed in 400 seeds |

So three of these rules are guarded only by a history that we wrote by hand. The random tests might miss a similar mistake.

## What planting taught

- **A miss can mean that a fault is lacking.** `unconfirmed-shard-leader` passed 600 seeds at first, and `unconfirmed-status` took 525.
  The simulation had no good way to make a leader that is out of date and does not know it. With a fault for just that, they failed at seeds 30 and 8.
- **A miss can also mean too few seeds.** `old-leader-answers-inquiry` was long listed as missed, after 1,500 seeds. It needs an old hold
  that still commits, on a shard that asks a frozen former leader of its home just as that wakes. It takes thousands of seeds, as does
  `commit-skips-timestamp-cache`, so `run` tries 10,000 before it gives up. A few hundred seeds before a commit would not find them.
- **A bug that was caught by luck is missed later.** `forgotten-attempts` fell at seed 1,834, and then passed 10,000 seeds at `d129c86f`. The simulated services failed each
  request independently, so a call almost never used up its attempts. Now a few calls fail every time. `RetryTest` catches it too.
- **First seeds vary widely.** `no-inquiries` has been caught at seeds 16, 976, 558 and 82, and `commit-skips-timestamp-cache` at 276, 2,063 and 1,346.
  Nobody has looked into whether that is chance.
- **A cluster that stops is weaker evidence than a wrong answer.** A few seeds in 100,000 [fail without any patch](bugs.md), some of them in that way.
  So each seed in the tables was also run without its patch.
- **Some mistakes that threaten safety show first as something else.** `forgotten-attempts` and `log-trimmed-before-flush` stop the cluster's work,
  `migration-forgets-rewinds` and `candidate-keeps-incarnation` refuse a sound request, and `last-decision-stands` and `grant-ignores-other-claims` trip an invariant. The table does not show that the checker would have caught those too.
- **A patch that applies may not compile.** `abort-on-unchecked-view` did not after a refactoring, so `run` stopped before it tried any bug. Run it after changing
  code that a patch touches.

## A run of all 107

Six patches fitted only with fuzz, and one of those, `confirm-and-release`, then landed outside any method. `run` now allows no fuzz, and `PlantedBugsTest` demands that
each hunk fits in exactly one place.

A new JVM spends [minutes of CPU on compiling](simulation.md#what-a-seed-costs), and `run` started one for each bug. Now `Scout` swaps each bug's classes into one warm JVM,
finds a seed that fails with them and passes without, and a new JVM confirms that one seed. With at most 25 seeds each, all 107 took 15 minutes on five cores.

That was just after `a8f493be`. Any change to a protocol or the load changes what every seed does, so the seeds below say only how soon a bug falls.

| Patch | Caught by | Seed |
| --- | --- | --- |
| `abort-leaves-prepares` | `NOTHING_LEFT` | 2 |
| `abort-on-unchecked-view` | `SERIAL_ORDER` | 1 |
| `backup-keeps-whole-tail` | `EXACT_BACKUP` | 17 |
| `call-on-unchecked-view` | `TRUE_VIEW` | 5 |
| `cancel-ignores-its-labels` | `HONEST_ANSWERS` | 2 |
| `check-skips-timestamp-cache` | `SERIAL_ORDER` | 1 |
| `child-with-taken-id-dropped` | `FINISHES` | 2 |
| `combined-check-of-last-bound` | `HotChannelTest` | |
| `commit-while-owing` | `ONE_RUN` | 2 |
| `confirm-and-release` | `ONE_ENDING` | 1 |
| `confirm-before-decision` | `ONE_ENDING` | 1 |
| `consumer-takes-nothing` | `HONEST_ANSWERS` | 1 |
| `counter-restarts-in-old-epoch` | `REAL_TIME` | 14 |
| `counter-without-write-back` | `REAL_TIME` | 4 |
| `deeds-in-any-order` | `ONE_RUN` | 4 |
| `diff-on-later-base` | `INVARIANT` | 1 |
| `dropped-after-commit-call` | `DELIVERED` | 6 |
| `ending-told-before-the-decision` | `ONE_KEY` | 2 |
| `feed-outruns-a-shard` | `CHANGE_FEED` | 1 |
| `feed-repeats-both-halves` | `CHANGE_FEED` | 8 |
| `feed-skips-timestamp-cache` | `CHANGE_FEED` | 3 |
| `forgotten-attempts` | `FINISHES` | 12 |
| `grant-ignores-other-claims` | `SERIAL_ORDER` | 2 |
| `ignored-retry-after` | `RETRY_AFTER` | 7 |
| `label-moves-a-key` | `HONEST_ANSWERS` | 19 |
| `label-outlives-its-branch` | `FINISHES` | 2 |
| `labels-outlive-their-outcome` | `INDEX` | 8 |
| `last-decision-stands` | `INVARIANT` | 12 |
| `late-message-goes-to-earlier-wait` | `MESSAGES` | 7 |
| `late-tuple-goes-to-earlier-wait` | `TRUE_RESULT` | 15 |
| `later-member-gets-no-fences` | `RulesTest` | |
| `leaver-not-heard` | `RulesTest` | |
| `lost-watches-not-resent` | `FINISHES` | 1 |
| `members-end-together` | `SERIAL_ORDER` | 1 |
| `message-delivered-twice` | `HONEST_ANSWERS` | 13 |
| `message-skipped` | `MESSAGES` | 2 |
| `migration-fences-nobody` | `FINISHES` | 19 |
| `migration-forgets-rewinds` | `ONE_RUN` | 12 |
| `migration-ignores-open-calls` | `FETCHED_ONCE` | 13 |
| `new-deed-passes-the-gate` | `ONE_RUN` | 4 |
| `new-leader-forgets-timers` | `FINISHES` | 1 |
| `no-relays` | `NOTHING_LEFT` | 16 |
| `old-holder-keeps-tokens` | `RulesTest` | |
| `old-leader-answers-inquiry` | `FoundBugsTest` | |
| `outcome-purged-with-journal` | `HONEST_ANSWERS` | 8 |
| `past-ignores-matches` | `NEVER_EARLY` | 4 |
| `past-stops-at-forks` | `NEVER_EARLY` | 4 |
| `past-stops-at-joins` | `NEVER_EARLY` | 15 |
| `paused-workflow-runs` | `HONEST_ANSWERS` | 8 |
| `position-before-prepare` | `SERIAL_ORDER` | 1 |
| `purged-outcome-stays-cached` | `FINISHES` | 8 |
| `purged-with-undelivered-calls` | `NOTHING_LEFT` | 16 |
| `read-sees-later-commits` | `SERIAL_ORDER` | 1 |
| `read-skips-holds` | `HONEST_ANSWERS` | 1 |
| `read-skips-timestamp-cache` | `SERIAL_ORDER` | 1 |
| `released-yes-is-kept` | `ONE_ENDING` | 10 |
| `reply-before-its-cut` | `EXACT_BACKUP` | -195 |
| `reply-goes-to-restarted-wait` | `MESSAGES` | 7 |
| `reply-is-no-deed` | `ONE_RUN` | 2 |
| `report-forgets-its-snapshot` | `SERIAL_ORDER` | 5 |
| `report-skips-the-archive` | `EXACT_BACKUP` | 24 |
| `resent-once-call` | `SENT_ONCE` | 2 |
| `restored-workflow-goes-on` | `EXACT_BACKUP` | 15 |
| `resume-does-not-wake` | `FINISHES` | 2 |
| `retry-keeps-the-failure` | `FINISHES` | 2 |
| `rewind-loses-reservation` | `TRUE_RESULT` | 2 |
| `rival-takes-reserved-copies` | `RESERVATIONS` | 3 |
| `saves-differ` | `ONE_STATE` | 1 |
| `split-before-last-writes` | `INVARIANT` | 8 |
| `split-keeps-foreign-tickets` | `NOTHING_LEFT` | 8 |
| `split-serves-old-map` | `RESERVATIONS` | 19 |
| `take-trusts-its-ticket` | `RESERVATIONS` | 3 |
| `ticket-expires-early` | `RESERVATIONS` | 3 |
| `ticket-ignores-holds` | `RESERVATIONS` | 2 |
| `ticket-outlives-its-workflow` | `NOTHING_LEFT` | 2 |
| `timeout-claims-nothing` | `SERIAL_ORDER` | 2 |
| `timers-by-wall-clock` | `FINISHES` | 8 |
| `timers-fire-early` | `TRUE_RESULT` | 4 |
| `token-outlives-incarnation` | `RulesTest` | |
| `trusted-old-disk` | `ONE_LOG` | 8 |
| `unanswered-deed-not-owed` | `ONE_RUN` | 16 |
| `unconfirmed-status` | `HONEST_ANSWERS` | 9 |
| `unfenced-append` | `HONEST_ANSWERS` | 12 |
| `unproven-votes-count` | `FINISHES` | 12 |
| `unused-prepare-confirmed` | `ONE_ENDING` | 1 |
| `vote-outlasts-rewind` | `FINISHES` | 1 |
| `waiver-lasts` | `ONE_RUN` | 4 |

These 20 were not caught by their first 25 seeds (`feed-continues-lost-history` had not been applied): `ack-before-fsync`, `backup-seals-early`, `built-on-half-a-backup`, `candidate-keeps-incarnation`, `checkpoint-forgets-pasts`, `commit-skips-timestamp-cache`, `damage-reads-as-missing`, `feed-continues-lost-history`, `log-trimmed-before-flush`, `migration-ignores-revision`, `new-leader-forgets-reads`, `no-inquiries`, `old-machine-counts`, `past-stops-at-channels`, `prepare-after-settlement`, `scrub-is-ignored`, `token-keeps-mark`, `token-not-spent`, `unconfirmed-shard-leader`, `unsent-cancellation-notice`.

## Those 20, and the rest again

At `16faa6fc`, with up to 300 seeds each, 16 fell. So 25 seeds had simply been too few.

| Patch | Caught by | Seed |
| --- | --- | --- |
| `ack-before-fsync` | `ONE_LOG` | 8 |
| `backup-seals-early` | `EXACT_BACKUP` | 15 |
| `candidate-keeps-incarnation` | `ONE_ENDING` | 50 |
| `checkpoint-forgets-pasts` | `HONEST_ANSWERS` | 47 |
| `damage-reads-as-missing` | `ONE_LOG` | 39 |
| `feed-continues-lost-history` | `EXACT_BACKUP` | 15 |
| `log-trimmed-before-flush` | `FINISHES` | 31 |
| `migration-ignores-revision` | `HONEST_ANSWERS` | 135 |
| `old-machine-counts` | `ONE_LOG` | 50 |
| `past-stops-at-channels` | `NEVER_EARLY` | 15 |
| `prepare-after-settlement` | `EXACT_BACKUP` | 218 |
| `scrub-is-ignored` | `NOTHING_LEFT` | 24 |
| `token-keeps-mark` | `ONE_LEADER` | 35 |
| `token-not-spent` | `HONEST_ANSWERS` | 139 |
| `unconfirmed-shard-leader` | `SERIAL_ORDER` | 4 |
| `unsent-cancellation-notice` | `DELIVERED` | 231 |

The other four are now in `missed`, with the tests that fail for them: `TimestampCacheTest` for `commit-skips-timestamp-cache` and `new-leader-forgets-reads`, the space's `StoriesTest` for `no-inquiries`,
and `RestoreFaultsTest` for `built-on-half-a-backup`. The simulation was not taught to meet them sooner.

Over that commit and the next few dozen, 109 of 141 patches were run, and each was caught in the end. Three needed a better check first: [two of the walls](honest-checks.md#features-that-met-no-fault), and `reply-to-a-dropped-call`, which a newer rule had come to hide.
The other 32 were run at `22403d90`, with up to 120 seeds each, and all fell:

| Patch | Caught by | Seed |
| --- | --- | --- |
| `backlog-starves-its-end` | `FAIR_TURNS` | 2000000000000 |
| `change-dated-by-one-clock` | `ONE_DEED` | 2000000000000 |
| `deed-before-its-cut` | `ONE_DEED` | 1000000000003 |
| `lease-never-runs-out` | `ONE_CLUSTER` | 1000000000003 |
| `paused-consumer-forgets-endings` | `ONE_DEED` | 2000000000000 |
| `promotion-hides-its-loss` | `EXACT_BACKUP` | 1000000000003 |
| `question-may-move` | `QuestionOrderTest` | |
| `refused-attempt-does-not-wait` | `FAIR_TURNS` | 2000000000000 |
| `refused-tuples-are-forgotten` | `FAIR_TURNS` | 2000000000000 |
| `reserved-copy-stops-expiry` | `RESERVATIONS` | 2000000000000 |
| `restored-pause-releases-votes` | `ONE_ENDING` | 1000000000000 |
| `retry-keeps-the-failure` | `FINISHES` | 3 |
| `rewind-loses-reservation` | `TRUE_RESULT` | 4 |
| `split-before-last-writes` | `NOTHING_LEFT` | 8 |
| `split-keeps-foreign-tickets` | `NOTHING_LEFT` | 8 |
| `split-serves-old-map` | `SERIAL_ORDER` | 19 |
| `take-trusts-its-ticket` | `RESERVATIONS` | 4 |
| `ticket-expires-early` | `RESERVATIONS` | 4 |
| `ticket-ignores-holds` | `RESERVATIONS` | 5 |
| `tickets-never-add-up` | `RESERVATIONS` | 8 |
| `timeout-claims-nothing` | `SERIAL_ORDER` | 1 |
| `timers-by-wall-clock` | `HONEST_ANSWERS` | 20 |
| `timers-fire-early` | `RETRY_AFTER` | 3 |
| `trusted-old-disk` | `HONEST_ANSWERS` | 2 |
| `tuples-in-any-order` | `REPLIES` | 3 |
| `unanswered-deed-not-owed` | `ONE_RUN` | 23 |
| `unconfirmed-status` | `HONEST_ANSWERS` | 4 |
| `unfenced-append` | `FETCHED_ONCE` | 9 |
| `unproven-votes-count` | `ONE_LOG` | 2 |
| `unused-prepare-confirmed` | `ONE_ENDING` | 8 |
| `vote-outlasts-rewind` | `FINISHES` | 8 |
| `waiver-lasts` | `ONE_RUN` | 78 |

`PlantedBugsIT` plants those in `missed`, and a sample, in every build. With a sample of 20 it took 1,293 s beside the rest of the suite, where we had guessed 500. `ack-before-fsync` had fallen at seed 8, and then took 142.
So the sample is now ten that fall within about five seeds.
