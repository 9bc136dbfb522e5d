# What bounded each collection, before the ledger

This was `docs/memory.md`: an audit of classes, which is of use to whoever changes one, and of none to an operator.
Its shares and its rows on answers and requests are [out of date](memory-ledger.md). The other bounds still hold.

## Bounded in bytes elsewhere

| What | Bound |
| --- | --- |
| Open HTTP requests, and with them `ClientService`'s requests, `StartWindow` and the router's tables | A quarter of the heap, until each is answered ([security](../docs/security.md#clients-that-misbehave)) |
| Unfinished bodies, unread responses, pipelined requests, connections | The same page |
| Bodies on their way to a home (`PendingBytes`) | 16 MiB for each lane, class and shard |
| Refusable tasks (`FairQueue`) | 64 MiB for each lane and class |
| Commands that wait for the log (`Term`) | Starts are refused at 4 MiB, and posted answers at 32 MiB. Appends are bounded by the active runs. |
| Rows of open reads (`ReadMemory`); one page (`PageRead`, `UndoSet`, `FoundPage`, `WorkflowListing`) | 16 MiB a lane; 8 MiB or less |
| A page of the feed (`ChangeMerge`) | 4 MiB, the shares of one round, and one large commit |
| Unsent watches (`WatchStream`) | 16 MiB a stream. Then it is closed, and a scan sends them again. |
| Children being started (`ChildStarter`, and so `StartGuard` and `Starters`) | 32 MiB a type, and less on a small heap |
| Cached channels (`Channels`); deltas (`RecentDeltas`) | 8 MiB a replica; 1 MiB open and 8 MiB read again |
| The log since a backup's image (`LogTail`) | 64 MiB for each of four images of a shard. Then the backup fails. |
| Unsent packets (`Links`) | 64 MiB a connection. Then they are dropped, and sent again. |
| A checkpoint in pieces, on its way between a sandbox and its home (`Run`) | 64 MiB, and an eighth of the heap divided by the lanes. It is also charged to its run, which may have to give way. |
| All that one execution holds (`core.workflow`), and its call table | The [limits of one workflow](../docs/writing-workflows.md), and the [limit on allocation](../docs/allowed-java.md) |
| Triggers (`ControllerHost`, `TriggerState`, `RunWatcher`, `FailedMoves`) | 500 of 4 KiB, each with 512 KiB of runs and 1,024 failed tuples |

## Bounded by number

| What | At most |
| --- | --- |
| Calls in flight (`CallSenderMonitor`, `ClientSession`), each with up to 2 KiB of its answer | 10,000 for each home and service |
| Contenders (`ConflictQueue`); reads and checks that wait for a hold (`SnapshotReader`, `CounterTurns`) | 100,000; 50,000 a shard. Each mirrors a run or a read that its sender has charged. |
| Reads that wait for a position; readers of the feed (`ChangeWatches`, `ChangeWaiters`) | 20,000 a lane; 20,000 a lane and 50,000 a shard |
| Offers to takers (`MatchFinder`); channels indexed for reads (`Indexer`) | 20,000; 1,024 |
| Leases of extra indexes (`ExtraPlaces`) | 24 for each channel whose other indexes are all taken, until just after their last use |
| Timers (`TimerQueue`) | Those of the next 2 s, read in pages |
| Workflows that are not yet indexed | 1,024 a shard |
| Sends that wait for room (`FlowControl`); packets between lanes (`LaneMailbox`) | 100,000 a connection; a million |
| Callers of `ViewRefresher`; addresses (`Directory`, `Doorway`) | 10,000; 100,000 and 4,096 |
| Keys that change during a split (`CopySource`) | About a million |
| Programs (`ProgramCache`) | 64. Only an administrator adds one. |
| Names in metrics and in guesses (`Metrics`, `HomeMetrics`, `ServiceMetrics`, `SpeculativeReads`, `CrashSuspects`) | 100 to 1,024 |
| Workflows in migration (`Migrator`) | 64 at a time |

## Bounded by their senders

These hold one entry for something that another holder has charged, often on another node. So they grow with the size of the cluster if all
its nodes turn to one shard.

| What | One entry for each |
| --- | --- |
| Prepares that wait for their turn (`LargeCommits`) | Open attempt of any home |
| Outlines of attempts (`Attempts`), on every replica | Open attempt of this home, at about 300 bytes once it is saved |
| Long polls at a home (`LongPolls`, `HostedServer`) | Open HTTP request of any node, at about 300 bytes |
| Requests held back while a shard is read-only or splits (`WriteGate`, `Splitter`) | Active run or open request |
| Callers that wait for a position or a program (`Positions`, `ProgramLoader`), and sessions that wait for a sandbox (`SandboxPool`) | The same. Those that were given up are swept out. |
| Accepted tasks (`FairQueue`), and changed workflows (`WorkflowTable`) | Run, prepare or answer; command since the last save |
| Waits whose claims are not yet watched (`Watches`) | Workflow that parked in the last 3 s, of up to 32 KiB |
| Timers of workflows that are under way (`TimerQueue`) | Runnable or committing workflow with a deadline, at about 150 bytes |

