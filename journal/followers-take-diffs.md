# Followers take diffs

**Problem.** At 2,000 purchases a second, applying commands took 19% of a node's CPU and saving 6%, two thirds of it on
followers, which answer nobody. The collector took 11% more, mostly for copying what the machines kept in memory.

## Options

| | |
| --- | --- |
| Followers apply late, in large batches, on another thread | Not built. It shortens a lane's turns, but the work and the garbage stay. |
| Followers keep only the log, and copy the state when elected | Not built. Failover would grow with the state. |
| The leader sends the files that RocksDB flushes | Not built. All shards of a node share those files, and they have different leaders. |
| **The leader sends what each save wrote** | Chosen. A follower hands it to its disk unread, and has no machine. |

The log is synced as before, so an ack means what it did. A diff is only a shortcut through the log, as a checkpoint is
through a journal, and may be lost.

## A diff needs the same base

The diff from index 100 to 200 lacks a hold that was granted at 120 and released at 180. A follower that had saved at 150
would keep that hold for ever. So:

- **A follower takes a diff only on a state saved at its first index.** One that is elsewhere applies the log up to the
  beginning of the next diff, saves, and drops its machine again. It never applies ahead of need, or it would always be
  past that place. With no diff for 3 s, or 32 MB behind, it applies what it has.
- **Two replicas' saves at one index must be the same.** They nearly were. The exception was the recent deltas, which each
  replica cut into segments when it saved; now shard time cuts them. (The hint of where a channel's oldest tuple is may
  still differ, since reads move it. Any replica's hint is true for all.) Logging the save points would not have been
  enough: a leader also writes back when it evicts, lists keys or sits for a backup.

The control group's followers need their machine for its views, so a machine opts in (`StateMachine.savesAlike`).

## What else had leant on followers applying

- **Shard time.** A new leader adds the time since the last command, and had counted from when it applied that. Applied
  late, each failover would have lost up to 2 s. The log now says how long it has been quiet.
- **Building a machine** used to happen at a start, and now at an election. It read all 45 s of recent deltas, and now reads
  a summary of each segment. Nothing in it grows with the parked workflows.
- **The simulation's proof of determinism** was that replicas agreed. They now agree by copying, so at the end of a run a
  fresh machine applies each shard's whole log without ever saving, and must give the same results and bytes. Both planted
  mistakes (`diff-on-later-base`, `saves-differ`) fall within the first two seeds. Unplanted, 3,000 seeds of the whole system
  passed, and 3,000 of one group with damaged disks or moves as well.

## Measured

One profile each, at 2,000 a second on a machine that was busy on its other cores:

| Share of a node's CPU | Before | After |
| --- | --- | --- |
| Applying | 19% | 10% |
| Saving, on the lane | 6.0% | 1.7% |
| Packing and unpacking diffs, on other threads | | 1.1% |
| Collecting | 10.5% | 3.9% |

The second profile also has that hour's cheaper calls and reads, which makes its shares look larger, not smaller. This step was
not timed alone against its parent on a quiet machine.

## The price

- A leader sends its state's changes as well as its log.
- A new leader first applies what has come since the last diff, usually under 300 ms of log, and starts with cold caches.
  A follower begins on that as soon as it knows of no leader, while the votes are on their way. In 81 changes of leader at
  2,000 a second it took 2 to 37 ms, and 8 at the median.
- Data folders and peers of the older format are refused. Backups carry over.
- A bug that damages a leader's state in memory reaches its followers. Before, it had to be deterministic to do so.
