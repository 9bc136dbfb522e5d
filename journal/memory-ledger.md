# One ledger for the heap

**Problem.** A review added up `MemoryBudget`'s fourteen shares, and got 122% of the heap. Each had been chosen for its own bug, and nobody had taken the sum. It was worse than that:
ids could take three times their shares, `RequestMemory` gave away 37% more, unfinished bodies had 128 MiB a lane on any heap, and two exceptions had no end.

- "Each service may have an equal part" gives the k-th service a k-th of the share. That is the harmonic series: nine shares for 5,000 holders.
- "Each pair of home and shard may have 256 KiB" grows with the square of the shards.

No heap had filled, since those loads had never peaked together, and runs are charged their garbage.

## The options

| Option | Verdict |
| --- | --- |
| One pool, first come first served | It fits by construction. But attempts that a dead shard holds up would take the room that answers and runs need to finish. |
| Shares that lend what they do not use | The lender must be able to get it back at once. Only idle runs can be dropped like that, so only they borrow. |
| Scale all shares by 80/159 | The exceptions would still have no end. |
| **A share and a ceiling for each use, and a checked sum** | Chosen. |

The ceilings come to 80%, which the class checks when it is loaded. The exceptions end at the ceiling, but for one item a holder, without which it could never go on.
`LedgerTest` sets 5,000 greedy holders on each use, and `RequestMemoryTest` adds up the lanes' floors. [Answers on disk](answers-on-disk.md) gave back 37% by itself. Watches fell from 25% to 4%, open requests from 25% to 7%, and runs from 25% to 18%.

What failed on the way:

- With 2% for ids and holds, two tests of the backlog failed on their small heaps. Those shares went back to 3%, and the tests stayed as they were.
- With a ceiling on the equal part, one service's five large requests left another service a single call at a time. A home had judged a new call by the size of its service's *last* request, so a first burst of any size got in.
  The ceiling only showed that hole. It now goes by the call's own size too.

## Trying to fill it

The mixed load at full size, on three nodes with 1,600 MiB each, which shared three cores. One run: no node exited, and 15,490 sales were each booked once, in six minutes.
[peaks.py](experiments/admission/peaks.py) polled the new metric. The highest of any node, in MiB, and not at one moment:

| Use | Peak | Share | Ceiling |
| --- | --- | --- | --- |
| Active runs | **328** | 144 | 288 |
| Idle runs | 288 | 288 | What the active leave |
| Holds | **68** | 48 | 64 |
| Woken workflows | **44** | 32 | 32 |
| Attempts | 48 | 32 | 64 |
| Requests in flight | 40 | 48 | 96 |
| Watches | 36 | 64 | 64 |
| Unlogged answers | 25 | 48 | 48 |
| Arriving answers | 7 | 16 | 16 |
| Ids; open requests | 9; 5 | 96; 112 | 224; 112 |

Three passed their ceilings, by 56 MiB together. We take that for the one item of each holder, which here has several megabytes, but did not trace it.

G1 made three full collections, of 0.2 to 0.5 s, on two nodes. They left 238, 293 and 358 MiB. So the heap was filled by garbage, in arrays of a megabyte, and not by what the ledger counts.
We did not run the old build beside it, and so cannot say whether those pauses are new.

The scripts of bugs 41, 42, 45, 46, 47, 48, 49 and 50 pass with the smaller shares: eleven cases, one run each. That of 41 first gave no verdict, as it shared its three cores
with another cluster and a simulation, and accepted too few workflows in its time. It passed alone.

## What is not proved

The ledger fits. That the *heap* does rests on two more things. Charges are estimates. And the last fifth must hold what has [a bound of its own](memory-audit.md), such as each replica's caches and
each call in flight, whose sum depends on the cluster's shape. Bringing the queues of the lanes into the ledger belongs with having one admission in place of seven.

The cost to the main job was not measured. A node keeps about a quarter fewer idle runs, so it may replay more.

## What the smaller shares refuse

One node with 1,600 MiB and four lanes, each client on a connection of its own. One run each.

| At once | c80dc072 served | The ledger | Now |
| --- | --- | --- | --- |
| 50 uploads of 1 MB, which take 0.3 s each | 50 | 48 | 50 |
| 100, as fast as they can | 96 | 50 | 98 |
| 200, at 0.3 s each | 129 | 48 | 103 |
| 100 pages of 1 MB that are read at once, or 30 that are read 2 s late | All | | All |
| 100 such pages that are read 2 s late | 100 | | 90 and 95 |

The uploads that were not served got 429. Unfinished bodies had fallen from 128 MiB a lane to 12, while the share that they go to next stood empty. They can be dropped at any time, so they may borrow:
what they have beyond their own share is charged to open requests, up to half of that. The sum of the ceilings is the same.

The late readers' connections were closed. That was left, since no other share is free to lend.

**Why three uses passed their ceilings**, by reading. Each looks before it charges, so the item that crosses the line is let in whole.

- Active runs, 40 MiB. Giving way begins only *at* the ceiling. Each lane's two oldest runs never give way, nor does one that has begun an append, and a step is charged after it has run. That is 10 MiB a lane.
- Woken workflows, 12 MiB. Their ceiling is their share, a history is let in while any of it is free, and each home may always have one.
- Holds, 4 MiB. A hold is charged when it is granted, so the prepares that are on their way through a shard's log are not seen. Each pair of home and shard may also have one.

None grows with the backlog. They come out of the last fifth, of which this was a sixth.
