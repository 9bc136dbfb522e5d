# Fault tests of real processes

**Problem.** The simulation runs the real protocols, but not RocksDB, the sockets, the gateway or the start of a process,
and it shares its authors' idea of what a disk and a network do. `./fermata chaos` knows only the public contract.

## Choices

| Question | Chosen | What lost, and why |
| --- | --- | --- |
| Where do firewall rules go? | In network, mount and process namespaces of the run's own. The kernel removes rules, mounts and nodes however the run ends. | Rules on the host outlive a `kill -9`. A proxy between nodes would test the proxy's sockets, and not silence. |
| Which faults, when? | All 19 once a round, in a seeded order, with recovery awaited between them. The overlaps that matter are scripted: the traps, a successor's death, a death during a move. | Random overlaps may destroy two copies of three, so a loss would prove nothing; and a short run would miss most kinds. The simulation and the real machines do overlap at random. |
| Did a fault hit? | It did if a reader went unanswered or a leader changed. More than half must, and at least half of all purchases must commit. | That the signal was sent shows nothing. |
| When was there surely no majority? | From after the last blow until before the first repair, and only if no group changed its members meanwhile. | |
| Is an ack still there? | At the end, every outcome is asked for again and every account is read. | |

Wrong guesses:

- **One small market for both shortages.** Whichever of stock and funds is shorter hides the other, which then piles up.
  The first real run had 4,900 `sold-out` and 154 `no-funds`; with less funds, the second had none and 15,235. Now there
  is a market for each.
- **Filling a disk stops its node.** RocksDB had set 18 MB aside for its log, and the node ran on. The fault now takes that
  room away too.
- **Two cores can run five nodes as they are.** Restarted JVMs spent them on the optimising compiler: with five replicas
  and 20 purchases a second, the cluster took up to 45 s to be calm after a fault. With the quick compiler alone, 10 a
  second and 4 shards, it took at most 9.4 s. (That trial also had the serial collector, and no partitions.) The tests
  keep the quick compiler but are back at 20 a second, where it took at most 27.6 s ([changed-tests.md](changed-tests.md)).

## Can it fail?

Three bugs were planted, one at a time, in runs of 40 purchases a second.

| Bug | Faults | Caught by |
| --- | --- | --- |
| An empty disk is trusted | `empty-trap`, twice | 28 answers that the contract rules out; the first, a 404 for a workflow that had been accepted |
| A lost once call is sent again | `kill` and `pause`, twice each | 102 violations, beginning with `SENT_ONCE` |
| A read does not wait for holds | the same | 1,113 violations, beginning with `SERIAL_ORDER` |

## On real machines

Five virtual machines of 4 cores, with 16 shards of 3 replicas, and a sixth for the load, the stubs and the history
(`fermata chaos --cluster … --faults-from …`). Their traffic went through tunnels that use the same cores, and
their processors may differ by a factor of two, so the times are no benchmark.

A power loss killed the processes without closing their connections, and dropped what they had not synced. It did not
reboot the machine, so in 12 of the 25 the marks were deleted too, as a reboot would.

| | [Run 1](experiments/real-machines/run-1.md), faults at random | [Run 2](experiments/real-machines/run-2.md), by plan |
| --- | --- | --- |
| Purchases a second, and for how long | 300, 430 s | 500, 402 s |
| Power loss of one machine, or two | 10 | 5 |
| Power loss of all | 7 | 3 |
| Partitions: full, partial, one-way | 17 | |
| Pauses | 8 | 1, of all |
| Clock jumps, of hours or days | 2 | 3 |
| Lost and reordered packets | | 1 |
| Machines replaced by empty ones | | 2 |
| Commits | 115,206 | 170,581 |
| Reads | 17,278 | 17,780 |
| Calls, and repeats among them | 809,318; 3,670 | 1,284,745; 6,686 |
| **Violations** | **0** | **0** |

Run 2 cut the power with slowed disks, during the recovery from another power cut, and while a wiped node was being
refilled.

![Answer to ack in run 1](experiments/real-machines/run-1.svg)

- After one machine lost power, the slowest purchase waited 0.8 to 1.2 s for its ack; once 2.6 s, just after a power loss
  of all. After a pause of one, 0.8 to 1.7 s.
- When all were off for 2 s at 300 a second, the slowest waited 5.3 to 7.3 s.
- A machine that was gone for 43 s had its replicas rebuilt elsewhere, and its successor had its share 7 s after it
  started. One that was replaced sooner was refilled within 7 s.
- A backlog drains slowest where purchases fight for the last cent. After two machines were down together, at 500 a second,
  the market of plenty waited at most 13.6 s and the poor one 28 s.

### Again, after the last big changes

RocksDB's settings, the saves and a commit rule changed after those runs, so someone who had written none of it made
[run 3](experiments/real-machines/run-3.md), once, at c8244d8. It had five machines of 2 cores, and 150 purchases a second
for 603 s. The first 43 faults were drawn at random, about 5 s apart, and the last 7 followed a plan like run 2's.

| | Run 3 |
| --- | --- |
| Power loss of one machine | 16: 7 with the marks deleted, and 1 with the disk wiped |
| Power loss of all | 7: 4 with the marks deleted |
| Partitions: full, partial, one-way | 20 |
| Pauses | 6 |
| Machines replaced by empty ones | 1 |
| Commits | 79,331 |
| Reads | 20,550 |
| Calls, and repeats among them | 567,479; 2,840 |
| **Violations** | **0** |

All 50 faults were seen to hit. The nodes logged no warning, though the last two minutes of the destroyed machine's log
went with it.

- **It came back slowly.** After a power loss of all, the slowest purchase waited 14 to 27 s, against 5.3 to 7.3 s in run 1.
  Most of those waits include the next fault, but one of 20 s does not. The machines had half the cores, and were 69 to 94%
  busy when sampled. Whether that is the whole cause was not measured.
- After a power loss of one it waited 0.8 to 1.8 s, except close to other faults: 3.4, 11 and 19 s.
- 388 purchases ended with `too-few-quotes`, against 8 and 16 before. The checker accepted each, since a fault may lose a
  once call or outlast a timeout. With faults this dense, those excuses cover most of the run.

## What it found

No broken promise. Three things that cost time:

- **A node that was cut off kept its clients**: their requests for 10 s, and a long poll for up to 70 s, while the other
  nodes had the answer. In run 1, a one-way cut of 4 s held purchases up for 4.9 and 5.4 s, though the leaders had moved.
  Now it says 503 once a request has found no leader for a second, if a replica of that group is silent. In three full
  and one-way cuts of nearly 4 s, on one very busy machine, the longest waits went from 4.7–4.8 s to 3.5–3.8 s. The gain is small
  with cuts this short, since a client that takes the nodes in turn comes back to the same one.
- **A partial partition is not routed around.** Two leaders that can't reach each other both keep their majorities, and the
  commits that need both wait for the repair. This is not fixed, and [docs/promises.md](../docs/promises.md) says so.
- A connection that arrives in the instant when the gateway begins to listen is closed by Vert.x. It happened four times,
  and clients ask again. That went away when the gateway [left Vert.x](http.md).

## Not tested

- Real machines with five replicas, a real reboot, or a disk that tears a block.
- On real machines, any change after c8244d8, such as the worker's wait for a leader that is behind (4057261).
  Runs 1 and 2 were also before the 503 above.
