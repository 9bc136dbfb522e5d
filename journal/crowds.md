# Crowds: letting other purchases pass

This design has been replaced by [one scheduler](scheduler.md).

**Problem.** 5,000 parked purchases of one item are approved at once. They settled in about a second, but purchases of
other items, at 500 a second, waited 15 to 44 times as long as usual. The target is 3 times, with the crowd settled in 1.5 s.
[A first try at pacing](hot-tuples.md#on-real-processes) had helped too little.

Each figure is one run of `bench hot-item`, with three nodes on 12 quiet cores.

## Where the bystanders waited

The history has the time of every approval, receipt and ack. We also noted when the stubs really wrote each approval.

| Where | How long |
| --- | --- |
| In the stubs, behind the crowd's 5,000 posts | Up to 29 ms, for those due in the first 40 ms. The stubs have since become faster: 12 ms. |
| Until the last of the crowd had its receipt | 250 to 370 ms, in which a bystander's receipt took as long |
| Behind the crowd's commits | The rest, up to 730 ms |

The first try paced runs at the worker. By then each answer had had its workflow read from disk and had been logged, which
is the second row. And four runs a millisecond on each lane was more than the lanes could do anyway.

## The design

A parked workflow tells its home the hashes of up to four channels that it has claims on. The leader keeps those of the sleepers in
memory, so it knows a rush for one channel (`Heat`) from an answer's workflow id alone. Such answers wait in a line (`Crowds`), unread
and unlogged, and are let in evenly, so that the last has waited 1.2 s at most. Their senders get no receipt until then, so nothing
that was confirmed can be lost. An ordinary answer costs one lookup that finds nothing.

| Spread over | Enough stock: settled, bystanders' p99 | Scarce | Three items, crossed |
| --- | --- | --- | --- |
| 0.9 s | 1.00 s, 92 ms | 1.10 s, 234 ms | 0.99 s, 100 ms |
| No pacing | 0.33 s, 279 ms | 0.87 s, 593 ms | 0.85 s, 679 ms |
| **1.2 s** | 1.25 s, 34 ms | 1.27 s, 30 ms | 1.25 s, 47 ms |

The calm p99 was mostly 10 to 22 ms. **The last row flatters.** The rows ran in this order in one cluster, so it had the warmest code. In a
fresh cluster the same setting gave 68, 179 and 68 ms. [The last section](#the-last-runs-of-this-design) has the figures that count.

## What we decided against, without building it

- **A window of workflows in flight.** A shard without a majority would fill it, and over a slow network it would cap the item's
  trade. A deadline can do neither.
- **A hint in the reply token.** The gateway could hold answers back, but only the home knows how many there are in all.
- **Newest first, with no notion of channels.** Whoever comes while the crowd is still arriving is buried in it, and those are the p99.

## Wrong guesses

- **That the stubs were the bottleneck.** We let due approvals overtake released ones inside them. That saved up to 29 ms of
  some 250, so we took it out again and left the scenario as it was.
- **That pacing is free.** At first a commit cost 1.6 ms of the lanes' time, and 5,000 in 0.9 s filled them. The bystanders' p99 stayed
  at 120 to 790 ms, and the crossed crowd slowed from 0.86 to 1.52 s. Pacing began to work when
  [followers stopped applying commands](followers-take-diffs.md).
- **That a fixed rate tells a crowd.** Steady trade above it, in a channel that every workflow reads, would have waited for ever more.
  A rush is now measured against the channel's own recent rate.

## Three humps

With that, the bystanders' p99 was still 3 to 11 times their calm one. A p99 hides where in the 1.25 s they suffer, so we printed their
waits by when they fell due, and saw three separate things. Each cell is mean / worst in ms, from one run with the nodes on 15 cores of a busy machine.

| | The first 20 ms | The plateau, at 0.3 s | Once stock has run out, at 0.8 s |
| --- | --- | --- | --- |
| As it was | 75 / 105 | 18 / 27 | 80 / 165 |
| No resting in a burst, and a check before a doomed attempt | 38 / 44 | 8 / 17 | 81 / 137 |
| And code that has run before | 58 / 65 | 7 / 14 | 10 / 22 |
| And stubs that let a due approval pass, with the machine busier | 25 / 34 | 22 / 71 | 55 / 170 |

- **The plateau was our own [resting](waking-less.md).** It began 0.2 s into the rush, with cores to spare. Now load must have lasted for 1.5 s.
- **The losers were not dear, but cold.** We first halved their work: a worker remembers what it has just seen run out, and checks a claim on
  that before it makes an attempt. It stays, since it saves four replicated writes, but it gained little. The JVM's log then showed 63 classes
  loading, one after another, as the first purchase lost. Compiling without pruning did not help (100 / 193). Running the simulation for 15 s at a
  node's start did, and became [the prelude](jvm.md).
- **The first hump was in the stubs**, so our first guess had been right, only too early. They need 23 to 76 ms to write 5,000 posts, and an
  approval that fell due meanwhile stayed in their process until then. They now write 32 at a time, with others between. The crowd still comes
  as fast as they can write, and on the same connections. **This changes the measurement, not Fermata**; a service that does queue so will see its own delay.
- With 12 shards each home's share was so small that it went at the least pace, and the crowd came in 0.9 s. That pace is now only for the last 64.

The last row shows how much a busy machine adds. The last section has the runs on a quiet one.

## What it costs, and what is left

- The crowd itself takes 1.25 s where it could take 0.3 to 0.9. A home with no other trade does not pace.
- Only sleepers are paced: workflows that are parked, with every open call accepted by a 202.

## The last runs of this design

They are of `9f16197`, on all 32 cores.

| Scenario | Target | Measured |
| --- | --- | --- |
| `hot-item`: six variants, five runs | 5,000 settled within 1.5 s | 1.24 to 1.32 s |
| | Other purchases' p99 within 3 times their calm one | **Met in 19 of 30**; see below |

The last two runs are of `35821a4`, which made reads of a busy channel cheaper.

| Five runs | Bystanders' p99, in ms | Times their calm one |
| --- | --- | --- |
| Enough stock | 31, 30, 26; 27, 22 | 2.5, 1.8, 2.5; 2.99, 1.9 |
| Scarce | 27, 61, 44; 39, 38 | 2.0, **6.1, 4.0; 3.9, 4.1** |
| Hot buyer | 33, 21, 21; 51, 19 | **3.02**, 1.9, 2.2; **6.2**, 1.8 |
| Crossed | 133, 37, 26; 36, 23 | **7.7**, 1.8, 1.9; 1.6, 1.6 |
| Penniless | 17, 19, 27; 21, 19 | 1.9, 1.9, 2.8; 2.1, 2.0 |
| Readers | 82, 75, 193; 32, 16 | **8.6, 5.0, 21; 3.2**, 1.8 |

A home [spreads a crowd over 1.2 s](crowds.md), so that others can pass. The calm p99 was 8 to 23 ms. That of the rush is the seventh worst of some 625
purchases, so one stall of 30 ms decides it. The scarce variant misses as a rule. We think that is because, when the stock runs out, 2,000 purchases are rewound within half a second, through a
part of the user's program that has never run, and which [the prelude](jvm.md#the-warm-up) cannot reach.

Since `087a63d` the stubs let an approval that falls due [pass the crowd's posts](crowds.md#three-humps). That spares the first
bystanders a wait in the stubs, and is no gain of Fermata's, so runs from before and after it do not compare. Those before also had only 12 cores, on a busy machine, and missed in 16 of 18.
