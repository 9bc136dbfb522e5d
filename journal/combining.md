# Combining the requests about a hot channel

## The problem

A key lives on one lane. Each purchase of an item cost that lane a check, a prepare and a settle, two commands and a hold. The aim is 30,000 purchases of one item a second, which leaves 33 µs for each.

[experiments/hot](experiments/hot) plays 225 homes against one real shard of three replicas, whose syncs take 1 ms. Each home has the real `Router` and `Coordinator`, and a connection of its own.
That is 75 nodes of four cores. `keep NAME` stores a build, and `hot.py NAME "30000 10 225 buy"` runs it. It checks the stock that is left.

Saturated, the lane took 42 to 54 µs a purchase:

| | Before, µs | After |
| --- | --- | --- |
| Sockets, requests, the scheduler and responses | 18 | 5 |
| Granting and releasing the hold | 13 | 5 |
| The put of the reservation, mostly to learn that it is new | 10 | 8 |
| Encoding the log and saved holds | 5 | 2 |
| Recent deltas, settled attempts and the rest | 8 | 4 |
| **In all** | **54** | **24** |

These are one profile each, and the rows are rounded sums of its branches.

Reading found a second limit. The scheduler lets one channel have 32 requests in progress, and more only while the lane is on time. At 5 ms each that is 3,200 purchases a second.
It would explain the 2,000 to 3,600 seen on real machines. That was not tested.

## Options

| Option | Verdict |
| --- | --- |
| Up to eight combiner nodes, named by the leader | Not built. A rough trial had 21 to 22 µs for 16 to a hold, without separate decisions. It waits only 4 ms, but needs a role, a hop, and timeouts for a dead combiner. Its members have different homes, so their decisions come apart. |
| Relays, or holding packets back | Saves only the sockets. The earlier trial stopped at 18,000 a second, and ours at 19,000. |
| One message with many prepares, each with its own hold | About 8 µs dearer than one hold, by the profile. It would not have touched the stored state. |
| One request in flight for each lane and key, always | Needs no advice, but drives the hot lane to 100%, and makes a warm key wait. |
| **Each lane combines, for as long as the leader advises** | Chosen. |
| A count that is split over shards | Scales furthest, but every read and every `sold-out` must visit all parts. |

**Wrong guess: that a lane finds nothing to combine,** since it has one purchase each 7.5 ms. That assumed a window of 4 ms. With 250 ms to spend, it can wait 40 and have six.

## How it works

- **It is below `Router.ask`,** so no caller knows of it. A combined answer is either right for every member, or each asks alone, by the usual code. So `sold-out` needs no new rule.
- **The leader steers the window** towards 10,000 requests a second and 64 open prepares. It need not know how many lanes there are. The advice is for a channel and not a shard, or a sixty-fourth of all other purchases would wait too.
- **A window lasts until the last one is answered.** Without that, 225 lanes send 4,500 requests a second even at the longest window, and a lane that lags serves fewer.
- **Only takes and puts combine.** Their claims follow from their deltas, so a combined part is just the members' deltas in a row. No channel may have both, since a put would hide a take in the sum.
- **A hold shrinks as its members are decided,** and keeps its number. So a member that waits for a dead shard holds up no other, and readers keep their marks. Backups select decisions one by one, as before, and splits wait for holds, as before. Neither has changed.
- **A repeat of a combined prepare is refused,** and its members are then told their own verdicts.
- **A sold-out item is as hot as one in stock:** a find and a check at a position for each purchase. Such checks have different positions. They share an answer only if the channel has not changed since the lowest.
- **The hot lane gives its workflows away.** Among 225 lanes they would be a quarter of its time, on paper. The played homes cannot measure that.

## What it gains

All processes shared three cores of a crowded machine, one run each. **So trust the µs, and not the waits.** Each cell is the lane's µs a purchase, and the p50 / p99 of a vote in ms.

| Offered a second | Before | After |
| --- | --- | --- |
| 4,000, which is not hot | 104; 4 / 37 | 105; 4 / 41 |
| 10,000 | 59; 5 / 71 | 47; 26 / 86 |
| 20,000 | 42; 121 / 301 | 30; 50 / 142 |
| 30,000 | 50, and only 17,500 were served | 20; 84 / 205, and then 22; 129 / 429. Before windows waited for answers: 26; 723 / 1,217 |
| 30,000 from 60 homes | 37, and 24,000 were served | 22; 36 / 135 |
| 30,000 that find it sold out | 20; 12 / 57 | 9; 123 / 206 |

Other keys of that shard had a p99 of 133 and 227 ms at 30,000, and of about 40 at 4,000. In a third run at 30,000, straight after those, the leader retransmitted 2% of its segments, probably since its followers shared one core.
It was set aside as slow, and the played homes cannot follow a new leader. A real cluster might likewise move a hot lead in the middle of a sale.

**The price** is in the second and last rows. A lane that does nothing else would have answered those sooner without combining. We kept the threshold, since a real lane has other shards, and real packets cost more than those on loopback.

Two small changes came with it, and were not timed apart. A home sends the decisions of one log entry together. An escrow makes sums for blind puts only beyond 8,192 of them, and not 256, which the first profile put at about 2 µs.

Whole purchases of one item, with one supplier, on six nodes and 24 quiet cores. Each cell is the p50 / p99 in ms of one run.

| Offered a second | Without combining (`bf35621c`) | With it (`213d237f`) |
| --- | --- | --- |
| 7,000 | 39 / 174 | 21 / 69 |
| 9,000 | 288 / 813 | 28 / 126 |
| 11,000 | 1,457 / 5,571, and only 8,400 committed | 33 / 96, and all committed |

Every promise held with combining. Other changes also lie between those builds.

The flash sale has one run, and none to compare it with. `bench flash-sale --scale 0.4 --rate 500 --suppliers 1` on six nodes and 24 quiet cores had a p50 of 138 ms and a p99 of 3.1 s, and 2,933 refusals.
The other purchases' p99 rose from 9 ms to 2.4 s. That machine may simply be full at 12,500 a second: it was not profiled.

### A stall that was the rig's

On the quiet machine, offers of 10,000, 20,000 and 30,000 were served at 9,908, 17,219 and **9,981** a second. The lane was 24% busy, and 47 or 1,089 purchases never got their votes.

Compression had landed meanwhile, and the played homes skipped frames of any kind that they did not know. So they lost every write of 1 KB or more. They resent those requests together, and the answers made the same write again.
The rig waits 20 s for what is left, and 300,000 in 30 s is the figure above. On three cores, `20000 4 20 buy` was served at 967 a second with 7,924 left, and at 19,560 with none left once the homes expanded such frames.

They also kept every commit in memory, about 1 KB each, since nothing ticked their coordinators. A further step of 45,000 never ended. That was not repeated.

## What is left

The floor is the put and the recent deltas, about 10 µs. A filter of a channel's names would save 5 of them, but each new leader would have to scan the channel for it. Not built.

## How it is checked

`SpaceModelTest` compares combined holds with a model that knows only single ones, through saves and rebuilds. An eighth of the simulation's seeds have a rush on one item.
With a rush forced into each of 130 seeds there were 1,647 combined holds, 46 refused ones, 24 backups and 34 reshardings, and no failure. The planted flaws are `members-end-together` and `combined-check-of-last-bound`.

A second reader made every lane gather every request, for all channels. 200 seeds then had 5,611 combined holds, about 6,700 combined checks and 2,200 combined finds, and no wrong answer.
So had `chaos --tls` on three real nodes with such a build, which also compressed every write: 8,679 purchases through seven faults, a resharding among them. As shipped, no fault test on real nodes is fast enough to combine.

Two of those seeds failed for another reason: [a restore's tasks were too long](bugs/long-tasks-in-a-restore.md).
