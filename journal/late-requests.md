# How late a request can be

The README listed a known issue: on starved nodes, a keyed repeat could reach its service seconds after its answer was recorded.
Three fixes had gone into it ([1](bugs/23-late-calls.md), [2](bugs/keyed-repeat-on-cold-nodes.md), [3](bugs/slow-grants-stall-calls.md)), and `GrantTimer` had
two limits, an allowance for bytes, a report from the home, and an escape that lifted one limit for a whole shard after 20 s.

## No rule ends it

Take any protocol in which a keyed call is sent again once its sender is lost, and a service that only honours keys.

1. In run A, sender S makes its last check, and dies just before it writes to the socket. To make progress, the cluster must at some time T have
   another node send the call, and record the answer.
2. Run B is the same, but S is only paused, until after T. No other node can tell B from A before T, so the answer is recorded in B too.
3. S wakes, and its next instruction is the write.

A network that holds the bytes gives the same run with no pause. Only the service could refuse the request, by a fencing token or by the key that it already gets.
So the promise is about when a send is *decided*, and that always held. What a sender can bound is the age of its knowledge at its last check.

That bound cannot be fixed either. Knowledge that a majority has confirmed is a round trip old when it arrives, so with a fixed bound a cluster with longer round trips sends nothing. That was the third bug.

## The rule

**A call leaves only on a recent word from its home.** The grant is such a word if its whole round trip took under a second. If not, the sender asks which calls of that
grant are still its own. That is a read, confirmed by a majority, and small. An answer that is late too doubles the limit, for that grant alone.

Deeds that wait for the archive already asked just that, with just that doubling. So `CutWait` became `GrantCheck`, and `GrantTimer` and `held_millis` are gone.

| Option | Why not |
| --- | --- |
| One fixed limit | A stall: 128 of 200 calls at 600 ms each way. |
| `GrantTimer` | After 20 s of late grants, it sent any that was under twice the slowest, unchecked. |
| Hand the call back, and double its limit | Two log commands for each try, just when the log is slow. And a slow log alone would raise the limit. |
| Leases, which a home waits out before it records an answer | Answers wait, and the pause after the last check remains. |
| **Ask again** | Chosen. A slow log and a large grant are no longer special, since the question touches neither. |

## Tests and cost

`SlowGrantsTest` has twenty grants in a row that are each 4.9 s late, with the answer recorded meanwhile. None is sent. `GrantTimer` sent 12.
`SlowSendersTest` is unchanged, and all 200 calls go at 600 and at 1,100 ms each way.

A late grant now costs a read where it cost two commands. In a cluster whose round trips always take over a second, every grant costs two or more reads, where it cost none after the first 20 s.
A send on knowledge that is 3 s old takes a late grant and three late answers in a row, over at least 7 s.

## A sender that is too far away

The doubling stops at 4 s, since a promotion and the read-only mode count on that bound. A check from another node takes two round trips: one to the home, and one in which the home confirms its lead. So above 2 s a round trip, such a sender asked for ever, and its calls never left.

`SlowSendersTest` had passed only because of its seed, with which the leader ran every workflow itself. At 804cb734 it failed for three seeds of ten, always with 178 of 200 calls. An unrelated change moved seed 1 among those. A trace of one workflow showed the same question every 4.4 s.

| Option | Result |
| --- | --- |
| Raise the bound | It only moves the stall, and every promotion waits longer. |
| Leave the home's confirmation out of an answer's age | Not sound: a new leader can turn the shard read-only meanwhile. |
| Hand the calls back once the limit has doubled up to the bound | All 200 left, but the last only 68 s after the starts, where the test allows 60. |
| **Hand them back after the first answer that is older than the bound** | Chosen. The home then gives that node no work for a minute, and sends the calls itself, which takes one round trip less. |

The test now runs ten seeds. Above 4 s a round trip the leader's own check is late too, and no call leaves.
