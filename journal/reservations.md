# Reservations are tickets on exact tuples

## The problem

A take keeps nothing, so a buyer was told "sold out" after the approval. The only cure was a saga: a transaction that moves the stock aside, and code that puts it back.

## The rule

**`reserve` is a take, and then a prepare whose service is the shard.** The shard keeps a ticket on disk, and refuses a hold or a ticket that would leave fewer copies than are reserved.
The take still has its claim, so a lost ticket can lose a sale and cannot oversell. The call table releases a ticket as it does any participant, except after a rewind.
[Bug 584](bugs/584-swapped-branches-share-a-copy.md) has the rule for several tickets of one workflow.

## Options

| Option | Why not |
| --- | --- |
| A long hold | Holds live in memory, delay readers, block splits, and are dropped by a restore. |
| The shard picks the tuples, as first designed | It cannot tell a malformed tuple, run a constructor's filter, or see what the workflow has staged. It would have needed a ban on reserving and taking on one channel. The worker's match does all that already, and for counted stock its read is a guess that costs no message. |
| Stage the take at once, and undo it after a refusal | A sibling could see a copy as taken that never was. The claim would also rewind the loser when the winner commits. |
| Treat a refusal as a false claim | The refusal stays in the call table, so an equal request would be refused for ever. |
| Send a confirm after the commit | Three more commands for each line. The settle ends the tickets, so one is sent only if the commit takes nothing from that channel. |
| Count held takes under tickets apart | It needs a sum in each escrow. Counting them twice can only give `BUSY`, for as long as those holds last. |
| Let siblings ask at once | Forty branches would pick the same seat in each round. They take turns on a channel. |

None of these was built, so they have no numbers.

## What it costs

A quiet machine with 32 cores, at e151b7d4. For the first two rows every purchase of the benchmark was made to reserve, by `true` for the last argument in the driver's `Purchase.of`.

| | Plain | Reserving |
| --- | --- | --- |
| `bench --rate 2000`, ms of CPU a purchase | 3.68, 3.77, 3.63 | 4.22, 4.07, 3.84 (1.09 times by the means, 1.11 by the medians) |
| The same, answer to ack: p50, and each run's p99, in ms | 5.9; 17, 42, 13 | 7.4; 44, 22, 26 |
| `one-thread`, KB allocated, on three shared cores and before the change below | 355 | 430 |

Those purchases have one line. Each further line costs another append, ticket and answer, one after the other. That was not timed, and three lines probably pass 1.3 times.
One request for several keys would cost less, but two rivals could then each get half.

A guessed read used to be checked before the ticket was asked for, though it had made no claim. Leaving that out saves one fetch of a position. It was not timed by itself.

`bench reservations`: of 5,000 purchases of one item, the 4,000 losers had been told after 2.23 s (cold), 0.86, 0.75, 0.78, 0.50, 0.69, 0.53 and 0.53 s. The right number won each time.

A million tickets [took no heap on a node](checks/2027-01-08-reservations.md). `TicketTable` keeps two numbers in memory, and in `TicketsTest` a purchase does the same work in the store beside 5,000 tickets as beside one.
A channel without tickets pays one test of a field in its cached record, and each find carries its workflow's id.

## A crowd among numbered seats

5,000 workflows at 1,000 seats of one key took 65 s. A refusal has to know that no seat is free, so each loser fetched all 1,000 rows, in ten pages that were each confirmed with a majority.

- The worker's second search asks for free tuples only. It makes no claim, so it needs no complete list. A loser now fetches one row and one empty page.
- A leader remembers, for each pattern, the runs of ages in which every match is reserved, and jumps over them. A release or a put cuts its own tuple out of a run, so the rest stay known.

In `FreeSearchTest` a refusal does the same work in the store among 3,000 seats as among 100. The two changes were not timed apart.
`crowds.py`, with three nodes and its client on three cores of a crowded machine, one run each. The seconds include the client's starts and polls, which are now most of them.

| Crowd | Stock | Before | Now |
| --- | --- | --- | --- |
| 5,000 | 1,000 copies, on cold nodes | 8 | 7.6 |
| 2,000 | 2,000 seats | 3 | 2.2 |
| 5,000 | 100 seats | 18 | 3.8 |
| 5,000 | 1,000 seats | 65 | 3.8 |

| Option, not built | Why |
| --- | --- |
| A count of each key's reserved copies | It answers only when the whole key is gone, and not for one section, or for a pair with one seat left. |
| A stored index of the free tuples | It would be needed for each index of a field, and each ticket would write to all of them. |

A tuple's conditions that only the worker can test still need all rows. So does a new leader's first search.

## What the simulation found

| Symptom | Cause | Fix |
| --- | --- | --- |
| A party that had named seats 1 and 4 got two of seat 1 | We had thought that `EarlierTakes` would do. It prefers the same tuples, but not the same numbers of each. | A memo of the very picks |
| A holder was told `CONTESTED` after a rewind | We took it to be a count from one page, less the reservations from another. The seed passed once that was mended. | Only a tuple's latest row counts: `ReservedPagesTest` |
| A run stayed in a worker's memory | A rewind outside a callback did not schedule it. Tests passed, since the home woke it later. | `Run.rewindTo` schedules |
| A restore from the archive read too many records in one task | A piece was bounded in bytes only, and no cache holds tickets. It was seen once, and we could not repeat it. | A piece ends after 32 tickets, or an expiry. A backup's short tail has no such bound. |

The model also demands the same seats of a party that first reserved in a branch that it cancelled. We took that to be more than the rule of participants gives, and excused such parties.
That was wrong: see [bug 582](bugs/582-a-dropped-branch-frees-the-seats.md).

A find that shows reservations is confirmed with a majority, since no claim checks a refusal. That came from reading, and has no test of its own.

| Planted flaw | First seed | Caught by |
| --- | --- | --- |
| `ticket-ignores-holds` | 3 | `RESERVATIONS` |
| `rival-takes-reserved-copies` | 2 | `RESERVATIONS` |
| `ticket-expires-early` | 2 | `RESERVATIONS` |
| `take-trusts-its-ticket` | 2 | `RESERVATIONS` |
| `ticket-outlives-its-workflow` | 2 | `NOTHING_LEFT` |
| `split-keeps-foreign-tickets` | 8 | `NOTHING_LEFT` |
| `rewind-loses-reservation` | 3 | `TRUE_RESULT` |

## What is left

- A ticket whose release was lost at a restore's position lasted until its time was up. [That is fixed](bugs/1193-ticket-outlives-a-restore.md).
- After 32 requests in vain a reservation is `CONTESTED`, even if other copies are free. That was [fixed later](bugs/1021-contested-though-copies-are-free.md).
