# A keyed repeat came after its answer was recorded, on cold nodes

Two ways in which a node could do this were found and closed. That either of them was the cause in that run is not proven.

## How it showed

`ChaosIT` failed at `13af7839`, with `--replicas=5 --node-flag=--run-elsewhere` and seed 160755046632690: one `FETCHED_ONCE` among 694,158 calls, and no other violation.
A keyed quote reached its service, with the same key and bytes, later after its recorded answer than the checker allows for a request in flight.

The home had logged `supplier/quote failed at attempt 1 (the stream was reset with error 0); next in 33 ms`. The repeat arrived 4.9 s after that line.
This was during the run's first faults, when the nodes were cold, purchases waited up to 23 s, and the rest of the suite had just started beside it.
`ChaosIT` had passed at `2e159650`, `015e9510` and `023f48e3`.

The logs show no election and no silent node in those seconds. They do show a crowded machine: in the first 13 s, the results of first attempts reached their homes up to 8 s after their purchases were due.

## Each suspect, by a test

| Where a decided send can wait | Test | Before | Now |
| --- | --- | --- | --- |
| For a name, a stream | `LateSendsTest` | Dropped after 1 s | The same |
| For a connection, an access token | `OddServicesTest` | Dropped after 1 s | The same |
| For its backoff | | At the home, before the decision | The same |
| **On its way from the home to its sender**, or in that lane's queue | `SlowGrantsTest` | Sent 4.9 s late | Dropped after 1 s |
| **For HTTP/2's window**, behind another's body | `LateSendsTest.forAWindow` | Sent whenever the window opened | Dropped after 1 s |

The reset with `NO_ERROR` is innocent. After a whole response it is no failure (`LateSendsTest`). In that run it came with no response: it is how the stub drops 1% of its requests on purpose.

## The grant

`GrantTimer` allowed a grant twice the round trip of the slowest in the last 20 s, wherever it had spent that time. On cold nodes some appends wait for seconds *before* they are decided, and that excused others for waiting as long *after*.

A home now says for how long it held a slow request. The rest of the round trip bounds the grant's age, and may be 1 s at most, plus the time of its bytes at 1 Mbit/s.

| Option | Why not |
| --- | --- |
| One fixed limit on the round trip | A log that is always slower would never let a call go. |
| Only the new limit | It was the first plan. But a leader that is frozen between a commit and its reply counts the freeze as held, and so would send ten seconds after it was replaced. Both limits stay. |
| The home tells the sender when a call has ended | That notice would queue behind the very grant that is late. |

The cost: a sender whose round trips to a home always take over a second sends none of that home's calls. [That was a stall](slow-grants-stall-calls.md), and now ends after 20 s.

## The window

A stream was opened whenever the server allowed one, and its body then waited inside Netty with no limit. A connection whose window has under 16 KiB left, or whose socket is full, now has no room. The call waits in the pool, where it goes stale, or gets another connection.

## What is proven, and what is not

A small request is now handed to its socket within 2 s of its home's reply, or never, unless its thread stops between the last check and the write. The checker allows 3 s.

Nothing bounds the time from there until the service reads it. A stub that was starved of CPU for seconds would have produced the same record, and the history of that run is gone. A request that has begun is also finished, however slowly its service takes it.

`ChaosIT` was not changed.

`GrantTimer` has since been replaced by [one rule](../late-requests.md).
