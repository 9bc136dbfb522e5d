# A crowd on one PostgreSQL row was paused as `no-vote`

Found by [the independent check of prepares](../checks/2027-01-08-participants.md), and left as a known issue until a review of excused bugs.

## How it showed

Of 2,000 sales on one account, 1,722 were paused with no fault. `LedgerIT` had been changed to resume such sales.

## Cause

A vote had 30 s and ten attempts, and waiting for one's turn used up both. The home also took the 503s for an outage, and their retries spent the tokens that confirms needed.

## Fix

A 503 with `Fermata-Busy` uses up no attempt, and shows that the service is up. The default timeout of a vote that only waits begins anew at each send, and at its expiry if the service has responded to anything in the last 30 s. The leader puts that fact into the command. A true failure begins the backoff anew, since it may be a lost yes for whose locks everybody waits.

| Option | Why it lost |
| --- | --- |
| Take any 429 or 503 for busy | A second voter that is over its quota would keep the first one's rows locked all day. |
| Release and ask anew at each timeout | Each round costs the database a write for each waiter, in the queue of the confirms. |
| No deadline while a vote waits | In an outage only probes are sent, so the others would never pause. |

Waiting for ever must not hide a deadlock, as between two services of one database. Any that PostgreSQL cannot see leads through a prepared transaction. So the starter stops calling a lock's timeout busy once one is 30 s old.

With three nodes, the application, PostgreSQL and the clients on three cores of a crowded machine, one run each, nothing was paused:

| On one row | Committed in |
| --- | --- |
| 2,000 sales | 59 s |
| The same as `SERIALIZABLE` | 116 s |
| 2,000 sales and 2,000 deposits | 95 s |

## Test

`BusyParticipantTest`, `ParticipantIT.aLockedRowIsBusyUntilItsHolderLooksStuck`, and `LedgerIT`, which resumes nothing now.

The simulation resumes `no-vote` as an operator would. Its services now say busy at times, but hold no locks.

## Cost

A vote waits for as long as a row is locked by other code, and its earlier voters' rows with it. `within` bounds that. There are new stored fields.
