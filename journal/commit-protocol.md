# The commit protocol

**Problem.** Answer-to-ack is the number that matters most. Written plainly, the way from the last
answer to the ack has four replicated writes in a row: the answer, the attempt, the holds, the
decision. Each costs a round trip and an fsync.

## Options

| Option | Writes in a row | What it needs |
| --- | --- | --- |
| Plain | 4 | Nothing |
| Prepare while the attempt is being logged | 3 | Names that are never reused, and a way to drop a hold whose attempt never reached the log |
| Also run the program while the answer is being logged | 2 | A way to notice that the answer which the program used did not stand |
| Presumed abort: never log the attempt | 2 | As above; a new leader must load and replay every workflow that was committing |
| Commit when all holds are durable, without a decision | 1 | The position before the holds, which the model shows to be wrong (`position-before-prepare`) |

We built the third. The model in `experiments/model` checks the plain protocol, and the simulation
checks ours.

Presumed abort saves no write in sequence, since the attempt rides in the same log entry as the
journal's last events. It would turn a lost coordinator's backlog from "send the prepares again" into
"replay thousands of workflows", just when the cluster is shortest of CPU.

## How the overlap stays safe

- **An attempt is named (home, term, counter) by the leader, from memory.** A term has one leader, so
  a name is never reused, whether or not the log gets it.
- **A decision counts only for an attempt that the log has.** It is proposed after the attempt, in the
  same term, so it cannot overtake it.
- **A shard that has kept a hold for long asks the home.** A leader has applied every entry of
  earlier terms, so an attempt that it does not know can never commit.
- **An append lists the answers that it rests on, each with a checksum.** The home refuses it if
  another answer stood: a timeout, a cancel, or the same service's other reply. The worker then loads
  the truth. Nothing has left by then but prepares, which are undone.

## Holds and shards that are down

A hold stalls readers of its tuples, so a commit must not keep holds on healthy shards while it waits
for one without a majority. The coordinator asks leaderless shards first and alone. If a shard loses
its leader after others have granted, the attempt is aborted after 1.5 s, which is longer than an
election, and the next attempt waits with no holds. The workflow itself is not aborted.

## Wrong guesses, caught on paper

- **Fence early answers by term**, and have the leader predict what its log will do with each. That
  fails without any change of leader: a worker's cancel and the service's answer can be in the log's
  queue together. Checking at apply needs no prediction to be right. The leader still makes one, but
  only to avoid wasted work.
- **Let a leader resend a dead worker's keyed calls itself**: log "these are mine", then send. If it is
  deposed between the two, the calls belong to a living process that does not know it, and hang until
  their timeout. So every handover is a request that its sender repeats until some leader answers, and
  the answer lists the calls that this very request was given. An append works the same way, which is
  why even a refused append can come back with calls to send.
- **Advance shard time on every replica by its own monotonic clock.** That fires timers early: after a
  full restart, a replica that started a minute before the leader is a minute ahead of it, and may win
  the next election. A replica now counts only from the last command that it applied.
