# Judging and measuring a cluster from outside

## One checker, on plain data

Real clusters and simulated ones must be held to the same rules, or a bug can hide in the gap between two checkers. So a
history is a set of events with no HTTP in it, and their order means nothing: merging machines is concatenating files.

A general linearizability search is exponential. We need none, since every commit, read and observed abort states its
position: the checker sorts, replays on a sequential space, and sweeps once for real time. A program is plugged in as a
`Model`, which turns an outcome into observations and deltas. A synthetic history of 1,000,000 purchases and 12,000,000
calls took 3.0 GiB of heap and 35 s, on four cores that other work was also using.

**What can't be seen from outside** is the moment at which a direct answer was recorded. The checker therefore asks two
things of a repeated keyed call: a fault must have struck between the earlier request and 3 s after its response, and
it must not arrive more than 3 s after the cluster confirmed the answer, unless a freeze covers the delay. A wrong
repeat inside those 3 s passes. The simulation can set the allowance lower. The demo has every answer go by callback and
waits for the confirmations before it kills, so there the count of repeats must be exactly 0.

An abort doesn't say which quote won, so `no-funds` is held against the most that the winner can have asked. A
transaction's status doesn't say which tuples it took, so checked runs spell out whole tuples in their matches.

## Figures come from the history

The first idea was a histogram in the driver. But the approval is sent by the stubs and the ack is seen by the driver,
perhaps on another machine. Now the time at which an approval is due is part of the order's id: the stubs need no
channel to the driver, a slow first call can't push the due time back, and every figure is computed afterwards from the
merged history. Remote drivers adopt the stubs' clock, to within half of their shortest round trip.

The history goes to a file as it is made, so that the driver's garbage collector has little to copy.

## HTTP/2 with thousands of streams

Driving 8,000 purchases a second at a throwaway server, two of the stubs' event loops were saturated far below that
rate. 30% of all samples were in Netty's `forEachActiveStream`: whenever a connection's 64 KiB write buffer or window
fills or drains, it visits every open stream. Our first guess, a limit of 100 streams, was wrong: the peer reported
1,000,000. `ManyStreams` raises both to 16 MiB. The throwaway server broke under retries, so that run gave no clean
figure for the stubs' ceiling.

A silent death resets no connection, and a long poll is silent anyway. The driver pings, and moves its requests to
another node after 0.8 s without a sign of life (0.1 s more for each 1,000 of them). That time is part of every failover figure, as it would be for a user.

The driver at first retried every 100 ms, also after a 429, and gave a slow node up as often as a dead one. Three cold
nodes that shared one core's worth of CPU then made no first call for two minutes, at 400 purchases a second. Pauses
now grow to 1 s, and a node that is given up repeatedly gets twice as long each time.

## Scenarios that tested too little

- *Lost coordinator.* The backlog is built by freezing the majority of the item's shard. At first we thawed it after the
  first kill, and the successor had settled everything 80 ms before it was killed: the figure was negative. Now the
  backlog stands, and is counted, at each death.
- *Work queue.* The short queues ran first and paid for the JIT compiler, so the long one seemed to cost 0.57 times as
  much. They now run last.
- *Soak.* Orders are the user's data and rightly pile up, so each is taken out again by a transaction.
- *Overload* had no slow disk. A limit on the device would slow all nodes, which share it and its file system's journal. Now
  `strace` delays each sync of one node's storage threads by 300 ms, and the scenario counts the delayed syncs.
- *Sleepers* compared resident memory alone, and a heap that starts at 768 MB hides whatever fits into it. Live heap plus native
  memory must now meet the target too.
