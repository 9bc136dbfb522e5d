# The check of release 0.6

**The upgrade from 804cb734 and the README's demo work. No lost data and no wrong answer was seen. But only 63 of the 255 reproductions ran, and the search for each planted bug was short.**
The checker wrote none of the code, and had six cores for 40 minutes on 10 January 2027.

All of this ran on the code of f3873dac6. So it does not cover the fixes that came later, such as aa21f78b8.

## The upgrade

A program was compiled against 804cb734, and deployed on three nodes of that release with eight shards. It takes a unit of stock, waits, takes money, records a sale, and makes a call after its commit.
Twenty workflows waited for each of five things: a tuple, the posted answer to an idempotent call, that to an at-most-once call, a message, and a timer. Twenty of the hundred were finished on the old release.
The upgrade followed [the manual](../docs/upgrades.md#from-earlier-releases-with-one-stop-of-all-nodes) and the changelog. The other workflows were then finished, with the reply tokens that the old release had given out.

| Cluster | New build | Workflows that `upgrade --check` let go on | Result |
| --- | --- | --- | --- |
| `fermata up` | A checkout that was built at 804cb734 and then updated to 8eb319e81 | 80 of 80 | Passed |
| `fermata node`, with a token store that was marked during the stop | A fresh clone of 58868d92d | 70 of 70, since ten timers had fired | Passed |
| `fermata node`, with no token store | The same | 70 of 70 | Passed |

In each, 84 workflows committed and 16 aborted, as their replies demanded. Stock and money were exact, each sale was there once, no call was sent twice, and no timer fired early.
No workflow was paused, and none of the clusters needed `unsafe-trust-disk`. The old release refused an upgraded folder with exit code 1, which was tried in the second cluster.

The first try of the last two failed at `read-only --undo`. The script ran it as soon as it had launched the nodes, which is what the manual said. On overloaded cores the nodes took half of the command's 20 s to start, and it gave up without an answer.
Their logs show that the shards had leaders and had begun to take writes. The manual now says to wait for `/health/ready` first, and the second try did so. That wait took 21 s and 95 s, on two cores that two other clusters shared.
The manual's step 3 now also points to the changelog, which alone had said to mark the token store before the start.

The updated checkout built by itself at its first command. Its JARs have the same file names in them as those of a fresh clone, and some empty folders more.

These were not tried: a reboot during the stop, TLS, an archive, triggers, and workflows that the old release had rewound.

## The README

In a fresh clone of 58868d92d, the build took 47 s and `./fermata demo` 36 s, on three cores. The books balanced. Maven's local repository already had the libraries. `./fermata test` was not part of this check.

## The reproductions

Two ran at a time on the same two cores, without the warm-up, and the later ones with `-XX:TieredStopAtLevel=1`. Of the 63 that ran, 52 pass as they are written.

| Group | Cases | Ran | Passed as written | Those that passed, where only some ran |
| --- | --- | --- | --- | --- |
| `J` | 31 | 20 | 16 | `child_runs_twice down`, `drain_during_resharding three`, `other_digits all`, `other_digits rolling`, `migration_pays_twice`, `consumer_never_takes`, `error_ends_nodes tuple`, `error_ends_nodes input`, `error_ends_nodes internal-error`, `error_ends_nodes assertion`, `bad_method_crashes`, `restore_meets_election`, `restore_meets_election --pause`, `field_lost_within_workflow moved`, `field_lost_within_workflow staged`, `field_lost_within_workflow read` |
| `K` | 27 | 11 | 11 | `resumed_differs`, `text_is_scrubbed`, `sent_after_recorded`, `sent_after_recorded --once`, `call_after_answer cut`, `call_after_answer frozen`, `call_after_answer killed`, `rewind_surprises timer`, `equal_tuple_not_matched`, `exactly_as_read`, `repeat_after_deploy` |
| `fixed` | 13 | 1 | 1 | `moved_node restart` |
| `power` | 4 | 4 | 1 |  |
| `outages` | 3 | 3 | 2 |  |
| `AB` | 13 | 13 | 10 |  |
| `BE` | 1 | 1 | 1 |  |
| `BH` | 10 | 10 | 10 |  |

No case of these groups ran: `L`, `M`, `O`, `P`, `fit`, `AA`, `AC`, `AD`, `AE`, `AF`, `limit`, `BB`, `BA`. `AA`, `AC` to `AF`, `BA`, `BB` and `O` [ran earlier that day](bugs.md#the-reproductions), on a3a5c52e2. Cases that were stopped for lack of time, such as `child_runs_twice.py bytes`, count as not run.

Each of the 11 that did not pass has a set-up or an expectation that a decision of this release has outdated.

| Case | As it is written | Why | With a copy that follows the change | In the project |
| --- | --- | --- | --- | --- |
| `consumer_forgets_set_aside_run.py`, both cases | No verdict | It changes a trigger twice without a stamp. | Both pass with stamps | `ConsumerDeedsTest` |
| `cron_refuses_range_from_sunday.py` | No verdict | The same | Passes with stamps | `TimetableTest` |
| `two_evictions.py` | Fails | Without a token store, the group now waits. | Passes with a store, after 2.3 s | `EvictionsTest.theFirstOfTwoReturns` |
| `power_loss.py writes`, `copies` and `reshard` | Fail | Without a token store, the cluster now waits for an operator after a power cut. | `writes` passes with a store: six rounds of cuts lost none of 2,041 writes. The other two were not run again. | Not looked up |
| `rewind_pays_twice.py` | Fails | It expects a commit. But the changed list of suppliers would add a call with side effects after a reply, so the workflow is paused as `conflict`. The card is charged once, and the approver is asked once. | | `RewindsTest` has that bug's cases. |
| `drain_during_resharding.py one`, `only_copy_deleted.py` | No verdict | They found several nodes with one replica, which is now refused. | | `DrainCommandTest`, `OnlyCopyTest` |
| `old_disk_of_lone_voter.py moved` | No verdict | It adds nodes to a cluster with one replica, which now takes none. That is by reading the script, whose nodes never became ready. | | `OldDisksTest` |

`rewind_pays_twice.py` is also paused if the approval comes 3 s after the change. That follows [the rule](replay-retry-or-pause.md), but the script used to pass.

## The planted bugs

There are 155 patches. `PlantedBugsIT` had just passed for the 27 with a line `Test:` or `Sample of:`, so they were not run again.
**Of the other 128, 97 were caught, 30 were not caught within the bound, and 1 has no verdict.** The bound was 100 seeds for the first few, then 15, and for most 12.
That is far too few to call a check blind, since [earlier runs](planted-bugs.md) needed over 100 seeds for some.

Not caught within 12 or 15 seeds: `candidate-keeps-incarnation`, `change-forgets-deeds`, `checkpoint-forgets-pasts`, `damage-reads-as-missing`, `deeds-in-any-order`,
`delete-forgets-runs`, `feed-continues-lost-history`, `feed-repeats-both-halves`, `forgotten-attempts`, `grant-by-a-stale-view`, `last-decision-stands`, `log-trimmed-before-flush`,
`migration-ignores-revision`, `old-machine-counts`, `past-stops-at-channels`, `posted-answer-is-no-reply`, `prepare-after-settlement`, `release-wakes-no-take`, `reply-is-no-deed`,
`report-skips-the-archive`, `restore-trusts-triggers`, `restored-cluster-frees-nothing`, `restored-workflow-goes-on`, `scrub-is-ignored`, `splitting-stalls-at-four`,
`timers-by-wall-clock`, `token-keeps-mark`, `token-not-spent`, `unanswered-deed-not-owed`, `unsent-cancellation-notice`.

Those need a longer search. There was time for one: `timeout-claims-nothing`, which used to fall at seed 1 or 2, was missed by 12 seeds, and then fell at seed 23. It counts as caught.

`counter-restarts-in-old-epoch` has no verdict. Its search stayed on one thread for three minutes, and was stopped. Nobody has examined why.

A copy of `verification/planted/run` was used, in which the JVM that confirms a seed has only the quick compiler. It judged about four patches a minute on four cores.
A new JVM of that kind for each whole search was tried too, and lost: it did not finish 15 seeds in 75 s.

| Caught by | Patch, and its first failing seed |
| --- | --- |
| `ACCEPTED_WORK` | `posts-hold-no-start` (3000000000002) |
| `BOUNDS` | `message-delivered-twice` (3) |
| `BUSINESS_KEYS` | `business-key-is-dropped` (5) |
| `CHANGE_FEED` | `feed-skips-timestamp-cache` (11) |
| `EXACT_BACKUP` | `answer-before-its-cut` (-198), `backup-is-promoted` (-199), `backup-keeps-whole-tail` (2), `backup-seals-early` (31), `standby-holds-no-answer` (-200) |
| `FAIR_TURNS` | `backlog-starves-its-end` (2000000000000), `refused-attempt-does-not-wait` (2000000000000), `refused-tuples-are-forgotten` (2000000000000) |
| `FETCHED_ONCE` | `migration-ignores-open-calls` (3) |
| `FINISHES` | `child-with-taken-id-dropped` (3), `confirm-before-decision` (4), `label-outlives-its-branch` (7), `lost-watches-not-resent` (12), `new-leader-forgets-timers` (1), `no-relays` (3), `paused-workflow-runs` (5), `purged-outcome-stays-cached` (8), `resume-does-not-wake` (1), `retry-keeps-the-failure` (3), `unproven-votes-count` (1), `vote-outlasts-rewind` (7) |
| `HONEST_ANSWERS` | `cancel-ignores-its-labels` (3), `consumer-takes-nothing` (5), `label-moves-a-key` (7), `merge-passes-an-unread-row` (1), `ordered-read-allows-phantoms` (3), `outcome-purged-with-journal` (8), `pin-pauses` (5), `purged-id-runs-again` (8), `read-sees-later-commits` (1), `read-skips-holds` (1), `replay-never-stands` (1), `replay-reads-the-clock-anew` (1), `restore-forgets-grants` (-199), `unconfirmed-status` (4), `unfenced-append` (2) |
| `INDEX` | `labels-outlive-their-outcome` (8) |
| `INVARIANT` | `grant-ignores-other-claims` (5), `split-before-last-writes` (8) |
| `LEASES` | `double-lease` (6), `lease-not-renewed` (4) |
| `NEVER_EARLY` | `past-stops-at-joins` (1) |
| `NOTHING_LEFT` | `abort-leaves-prepares` (4), `promotion-drops-releases` (-198), `purged-with-undelivered-calls` (2), `split-keeps-foreign-tickets` (8), `ticket-outlives-its-workflow` (4) |
| `ONE_DEED` | `attempt-commits-in-debt` (5), `attempt-resends-once-deed` (5), `attempt-trusts-a-refusal` (13), `change-dated-by-one-clock` (2000000000000), `deed-before-its-cut` (1000000000000), `own-reason-counts-as-cause` (9), `paused-consumer-forgets-endings` (2000000000000) |
| `ONE_ENDING` | `confirm-and-release` (5), `released-yes-is-kept` (7), `restored-pause-releases-votes` (1000000000009), `unused-prepare-confirmed` (8) |
| `ONE_KEY` | `ending-told-before-the-decision` (3) |
| `ONE_LOG` | `ack-before-fsync` (1), `trusted-old-disk` (2) |
| `ONE_RELEASE` | `earlier-release-appends` (5) |
| `ONE_RUN` | `new-deed-passes-the-gate` (1), `waiver-lasts` (3) |
| `ONE_STATE` | `diff-on-later-base` (1) |
| `PATCHES` | `migration-fences-nobody` (3), `migration-forgets-rewinds` (9), `patch-forgets-old-debts` (9) |
| `REPLIES` | `call-on-unchecked-view` (2), `later-input-overtakes-a-tuple` (7), `past-ignores-matches` (2), `past-stops-at-forks` (2), `replay-keeps-old-timers` (2), `swap-for-a-newer-tuple` (2), `tuples-in-any-order` (9) |
| `RESERVATIONS` | `reserved-copy-stops-expiry` (2000000000000), `take-trusts-its-ticket` (4), `ticket-expires-early` (4), `ticket-ignores-holds` (4), `tickets-never-add-up` (4) |
| `RETRY_AFTER` | `ignored-retry-after` (2) |
| `SERIAL_ORDER` | `check-skips-timestamp-cache` (4), `members-end-together` (5), `position-before-prepare` (1), `read-skips-timestamp-cache` (1), `report-forgets-its-snapshot` (6), `split-serves-old-map` (8), `timeout-claims-nothing` (23), `unconfirmed-shard-leader` (4) |
| `TRUE_RESULT` | `reply-goes-to-any-wait` (5), `rewind-loses-reservation` (4), `timers-fire-early` (2) |
| `WALLS` | `commit-passes-the-wall` (15) |
