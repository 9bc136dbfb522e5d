# 97. A backlog for a dead shard makes its home refuse bystanders

Fixed. The sixth step says at what price.

## How it showed

The author of the memory budget noted it as a cost, and a reader of the promises found that it breaks one.
Workflows that need none of the missing shards are promised to carry on. But once those that waited for a dead shard had filled a node's share for their ids, their homes answered 429 to every start and transaction,
until the shard was back. With a heap of 1 GB that takes 32,000 workflows. Nothing was lost.

## Cause

The fix of [bug 42](42-backlog-of-an-outage.md) asked only whether the backlog was full, and not what had filled it.

## Fix

A home counts its backlog by kind (`BacklogKinds`). A workflow's kind is its type. A transaction's is the set of shards that it names, and all that name a shard without a leader are one kind.
Each kind may have up to 256 runnable workflows in a full backlog. A healthy kind keeps giving those places back, and a stuck one fills them and is then refused. At three times the share, all starts are refused.

## What that left

A workflow of the stuck type is refused even if it would need only healthy shards. Only running it shows which it needs, and by then it has been accepted.
Accepting all, and leaving them on disk, was considered but not tried: it moves the end from the heap to the disk, and each pass over such a backlog runs every stuck workflow again.

No design removes the end itself. A start is confirmed as durable before it runs, and which shards it needs may depend on an answer that comes later.
So a healthy start and a stuck one can look the same, and a home that refuses neither fills its disk. What is left to try is only to move the end there.

## Test

`MemoryBudgetTest.aBacklogOfCommitsForAShardThatIsDownRefusesNoBystanders` and `norDoesOneOfWorkflowsThatWaitToReadFromIt` failed before the fix.
`StuckCommitsTest.aBacklogOfStuckCommitsRefusesNoHealthyWorkflowOfTheirType` showed what was left.

## Cost

While its backlog is full, a home parses each transaction up to twice more. The ids may take three times their share, where it was two and a half. No format or protocol changed.

## The second step

While any shard is missing, a full backlog now refuses nothing, and what does not fit waits in the store. A new workflow takes the place of the oldest assignment, so a healthy one runs at once.
A pass over those that are left out goes at an eighth of its pace, 1,280 workflows a second and home, since it runs each stuck one in vain. Kinds are now just types, and matter only without an outage.

The price is the one foreseen: a long outage grows the disk as parked workflows do, and when the shard returns, starts of the backlog's types get 429 until it has drained.
A healthy workflow that a timer wakes may have to wait for a pass. All this was tested in virtual time with small heaps, and not at full size on real nodes.

## The third step

The disk was no bound that an operator would choose. `Overflow` now counts, by type, the bytes that it leaves out, and a type is refused at half the heap's size on each home: some 800,000 small workflows at 1.6 GB.
The count is soft state, which each pass renews, so nothing stored changed. A stored counter would be exact, but earlier releases' data lack it. `MemoryBudgetTest.butItsOwnTypeIsRefusedOnceItHasUsedItsRoomOnDisk` has it.

## The fourth step

The check of the promises noted that all transactions are one type, so that bound refused every one of them. A transaction names its keys. So once its type is full, and only then,
the home parses it, and refuses it only if one of its shards or the control group is down (`BacklogLimit`). Without the control group nothing commits, and such transactions would have had no bound.

Reading that path showed a far nearer bound. A transaction kept its bytes at the door until it ended, so 16 MiB of stuck ones shut a lane's door to their home, for starts of every kind.
It now gives them back once it is durable. The node's budget for open requests still counts them.

The new test then found a third stall: 21 of its 50 bystanders were accepted, and had not committed 5 s later. Each had found its healthy shard's reserve for attempts in use, and no room among the deferred,
which the dead shard's queue had taken. So it was left to a pass over the whole backlog, which takes ten minutes at full size. The newest of the longest queue now gives way, as at the door.

Refusing at the door every transaction that names a dead shard would be simpler. But the repeat of one that has committed must get its outcome, and a short outage should delay and not refuse.

## The fifth step

The second reading had noted that a trial run could tell where the input decides the shard. That is now [built](../back-pressure.md#the-design). Once a home has left workflows on disk in an outage, it names the missing shards in its answers.
The doors then try each start's first step, and a full backlog refuses only those that show a need for such a shard. The others may still get stuck later, so the whole type is refused at twice the bound.

We also weighed dropping the bound, since parked workflows have none but the disk. But stuck ones are run again by each pass, so they are not as cheap as those.

## The sixth step

The bound at twice the room is gone. It refused healthy workflows to save a disk that parked workflows may fill anyway, and the promise is that those who need no missing shard carry on.
So the argument above stands: the end has only moved, to where it is for every other workflow.

The price is that a pass over the stuck ones has no bound but the disk either. A healthy workflow that is woken during the outage may wait for one, at 1,280 workflows a second. Letting it displace the oldest stuck one, as a new workflow does, was not tried.
The second case of `FullBacklogTest` now passes, and also demands that its workflow commits while the shard is still down. It ran only in virtual time.

## Verdict

| | | Test |
| --- | --- | --- |
| Transactions that need no dead shard | **Fixed** | `MemoryBudgetTest.aTransactionIsThenRefusedOnlyIfItNeedsThatShard`, `StuckCommitsTest.theBodiesOfStuckTransactionsKeepNoOtherAtTheDoor` |
| Workflows of other types, and of the stuck type below the bound | **Fixed**: the stuck ones cost disk, and no place | `StuckCommitsTest.aBacklogOfStuckCommitsRefusesNoHealthyWorkflowOfTheirType` |
| The stuck type beyond the bound, if a first step shows the shard | **Fixed** | The first case of `FullBacklogTest` |
| The same, if only a later step shows it | **Fixed**: only the disk bounds them | Its second case |

One more rule was weighed for that last row: let one start in for each of its type that ends. If one in 64 sticks, each such credit lasts for 64 starts on average, so it too only moves the end.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
