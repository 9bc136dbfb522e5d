# Slow and silent nodes

**The problem.** The p99 belonged to the worst machine. On six machines, 5% loss at one of them raised everybody's p99 to 528 ms for as long as
it lasted, and a throttled node refused a quarter of all purchases. No lead moved, and nothing named the node. A silent death cost the
purchases just after it 800 ms, of which 600 were Raft's timeout. [docs/slow-nodes.md](../docs/slow-nodes.md) has the results.

## Detecting silence

| Option | Verdict |
| --- | --- |
| Shorten Raft's timeout to 150 ms | Rejected on paper. Heartbeats grow with the groups, and one lane that is busy for 150 ms loses all its leads. |
| A detector on a thread of its own | Rejected on paper. It needs connections of its own, and says that a node lives when none of its lanes does. |
| **One verdict for the node, fed by all lanes** (`FailureDetector`) | Chosen. Any lane pings, and any packet is an answer. A suspicion starts the election at once. |

A node that shares a group is pinged after 50 ms of quiet, and suspected 125 ms later. The timeout is 1.5 times the longest recent wait
if that is more, so a node that pauses again and again loses its leads once, and a busy machine is not full of elections.

We first meant to drop each lane's own pings. They had to stay: each lane has its own connections, and only its own unanswered ping makes it
look for a detour. **So not all seven sets of timeouts are gone.** The detector replaces those of each lane's router, and decides elections and
when a process has lost its calls. Raft's timeout remains for a replica that stalls on a live node. Those of `RelayNetwork` and `Link` judge a
connection and not a node, and `HeartbeatTable`'s judges who is a member.

**No successor is named in advance**, though that was the plan. Its purpose is to avoid a split vote, and the rule that a rival with the lower
name goes first already does that. On real machines, new leaders were serving after 182 to 211 ms of silence in five elections of seven,
and after 258 and 289 ms in the other two. A name in each append could save some tens of milliseconds, and would cost a round whenever the named
replica is an entry behind. What did matter is that the winner now tells every router, which used to find out by a timeout of its own.

**Suspecting is not giving up.** A process keeps its calls until it has been silent for 650 ms after being replaced, or 1.75 s otherwise. So a
pause of 400 ms may move leads, and loses no call.

## Judging slowness

| Option | Verdict |
| --- | --- |
| Fixed limits on each node | Rejected on paper. Under overload all nodes would step aside. |
| Each follower deposes a leader that it finds slow | Rejected on paper. Nothing bounds that to a minority, and one sick follower could do it. |
| **The control leader compares all nodes** (`OutlierDetector`) | Chosen. The verdict is part of the view, so every node, `status` and the alert agree. |

Three things were not obvious.

- **Pings do not show loss.** On a busy connection TCP repairs most losses within a millisecond, and only a few wait for its 200 ms timer.
  Ten pings a second would take far too long to meet them. The kernel's count of retransmissions showed 5% loss as 36 in 1,000, against 0.
- **A slow node makes its peers look slow**, since they measure their round trips to it. So each node reports the lower median over its
  peers. And a throttled node measures only while it runs, so each pong says how the connection looks from the other end.
- **A node with a slow disk is slow to learn that it is**, because it saved each view before it acted on it. Routers and hand-overs now follow
  the unsaved view. Opening and deleting replicas still wait for the saved one.

The tests in virtual time found two mistakes. The count of relapses was in the control leader's memory, so a node that led the control group erased
its own record by being set aside: 36 changes of leader in eight minutes, where at most 21 were expected. It is now in the view. And nodes without replicas
counted towards the majority that must stay. Seed 106 of the simulation then found a draining leader that handed the lead to a voter on its way
out, which handed it back, for ever.

On real machines a node that had just restarted was set aside for syncs of 48 ms. Nodes are no longer judged while they warm up.

## Pipelining

MicroRaft keeps one append in flight to each follower. `AppendSender` now sends later entries by itself, and passes their acknowledgements to the library as
answers to the append that it thinks it has sent. In virtual time, with replicas 60 ms apart and a write every 3 ms, the mean wait for a write fell from
92 to 65 ms (`PipelineTest`).

Pipelining always would undo the batching that makes a purchase cheap. So a leader pipelines only while its *shortest* recent commit took over 12 ms,
which distance causes and a stall does not, and then appends every 6 ms at most. It also waits for its own sync, since the library counts the leader's
copy only when the whole log is durable.

## One warm-up and one slow start

There were five remedies for cold code, each with its own clock. The prelude took 16 s under load, while the node called itself ready from the first second,
and was given workflows from the sixth. Now the node is not ready until the prelude is over. `SlowStart` then gives it up to half of each shard's workflows
over 8 s, and its leads one after another. Practice entries and the waves of leads are deleted, and admission's leeway went with the old admission.

## Not done

**A lane still waits for the disk on a cache miss.** The state machines read synchronously, in the middle of applying a command, and what a command will
read is not known before. A node whose disk is slow is now set aside for its syncs, which ends the harm to others. A cluster whose data is larger than
memory on every node gets no help from that.
