# A lost coordinator, and any other dead leader

## The problem

Two-phase commit is known for one failure: the coordinator dies, and every hold that it asked for stays. Here the
coordinator is a shard's Raft group and attempts are in its log ([commit-protocol.md](commit-protocol.md)). So its
successor replays no workflow. It sends the prepares again, and the shards answer repeats from memory. What is left to
cost time is noticing the death, and what happens when the dead node comes back.

All figures on this page are from real processes on 12 cores, on a 32-core machine with a load average of 40 to 85 from
other work. Each is one run unless it says otherwise, and every run passed the checker.
[docs/scenarios.md](../docs/scenarios.md) has the latest figures.

## Noticing a kill

The first runs of `bench lost-coordinator`, with no cores of their own, took up to 4.3 s, against a target of 3 s. We
expected to find the 2,200 inherited commits behind that. With cores set aside, and only general work on CPU, it took
1.7 s. Most of that was waiting: the links to the killed process were reset at once, and its followers still sat out
600 ms of silence before they asked for votes.

Now a follower whose link to its leader breaks puts its election clock forward. That needs no new rule for safety. It
asks for pre-votes as after any timeout, and a follower that still hears the leader refuses. `ReplicasTest` breaks one
follower's link a hundred times, and sees no election.

| Seconds from the last kill | Before | After |
| --- | --- | --- |
| 2,200 commits in flight: all outcomes known | 1.68 | 0.55 |
| The same: all holds seen gone | 2.36 | 1.30 |
| The successor killed too: all outcomes known | 1.66 | 1.34 |
| The same: all holds seen gone | 2.37 | 2.11 |
| 1,000 purchases a second, two kills: answer-to-ack p99 of those affected | 0.86 | 0.30 |

"Seen gone" includes 0.6 s for which `/v1/cluster` waits for the dead node's report. The second kill gains less, and
nothing in a later run (2.05 s). Three of
the seven nodes are frozen until that moment, and we have not traced what they do on waking.

A machine that loses power resets nothing, so a silent death still takes the timeout, and a client takes about as long to
give up on its own connection. At 1,000 a second the p99 of the affected was 1.0 and 1.3 s in two runs. The slowest are
purchases whose calls the dead node was sending: those are sent again only after 1.8 s, because a mistake repeats a call.
We left the 600 ms alone, since no election without a fault was seen with it. The last run, ten deaths at 1,500 a second,
then **missed the target of 2 s, with 2.15 s**. We have no timeline of that run.

## The return was worse than the death

`bench death-at-peak` had a worst wait of 3.1 s, and we took it for a slow election. A timeline of the history, by the
half second in which each approval was due, showed otherwise:

| Seconds after the death | What happens | Worst answer-to-ack |
| --- | --- | --- |
| 0 to 1 | Elections | 1.6 s |
| 6 | The node is restarted | 0.1 s |
| 9 | It answers clients again | 0.4 s |
| 14 | **It gets all of its leads back** | **3.1 s** |

A follower never runs a leader's code: the worker, the coordinator, the HTTP client. So five seconds of looking well
prove nothing about it, and it was handed a third of the cluster's work to do in the bytecode interpreter.

It now gets one group, then two more, then four, 3 s apart, and the control group last. Over two returns each, the worst
wait at a return went from 0.9 and 3.1 s to 1.4 and 1.1 s. The later nodes also had a better-sized JVM, so this
proves little, beyond that **a return still
costs more than a kill**. The cure would be compiled code at start-up, from the JDK's ahead-of-time cache or a rehearsal.
[Later](failover.md#a-return) we had it run a growing share of the workflows first.

## A cold node is not an overloaded one

A lane refused new work whenever its tasks waited 40 ms. A fresh JVM is that late at any rate, so a new cluster answered
429 at a tenth of what it sustains. A higher threshold would have slowed every real overload, and a period of grace would
admit a flood for as long as it lasts.

What differs is how many arrive during the lateness. So a late lane admits up to 600 more requests, and earns that leeway
back at 50 a second, only while it is punctual (`Admission`).

| | Before | After |
| --- | --- | --- |
| The first 6 s of a new cluster, 300 a second: refused | 54 of 1,808 | 0 of 1,823 |
| 3,900 a second, two runs: commits a second | 2,923 and 2,340 | 2,007 and 3,452 |
| The same: answer-to-ack p99 | 0.9 and 2.1 s | 2.1 and 1.0 s |

The first pair of overload runs looked like a clear loss, and the second, in the other order, like a clear gain. Both were
the machine. The simulation then reported that it had never seen a refusal, since its clients are too few to use the leeway
up. A lane that is 2 s late now refuses at once, which also covers a few very heavy workflows.

What happens once the leeway is gone has [a page of its own](overload.md).
