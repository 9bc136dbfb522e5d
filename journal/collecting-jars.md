# Collecting JARs

**Problem.** [Every JAR stayed for ever](bugs/jars-are-never-removed.md). But one may be the only copy of code that a parked workflow needs, so a wrong removal loses data. These refer to a JAR:

1. the view's types, and every running workflow;
2. ended workflows until their journals are purged, for `show` and `replay`;
3. children that a commit has promised, which pass from one shard to another;
4. a start, a migration or a commit's children that a frozen node chose from an old view, and sends at any later time;
5. a deploy of the same bytes that has uploaded them, and has not yet reached the view.

Triggers name only types. A scan followed by a delete misses the last three, and a grace period only makes that rare.

## The design

`JarCollector` lists, closes, surveys and removes. It stores nothing of its own, so a round that is cut short is simply made again.

| Reference | What protects it |
| --- | --- |
| 1 and 2 | Each home passes over its records, 56 in a tick and one for each start, once its fence is applied. It stops as soon as all candidates have turned up. |
| 3 | A home also notes the children that arrive after its survey began, and all surveys are read a second time, with the same ids. So there is one moment at which no home refers to the JAR. A child can then not be on its way, since its parent lists it until it has started. |
| 4 | `ProgramFence` lets a request name only a program that is *open* in the leader's view: a type's, or one that was replaced in the last minute or two. The logged fence says how new that view must be. |
| 5 | An upload stamps its JAR with its view's version, and a removal spares what is stamped at or after its closing. A deploy whose upload began before a closing uploads again. |

**Splits.** No round begins its survey while a shard is pending, and a split ends the survey of both halves. A new shard has no logged fence, but its nodes have the view that added it, which is newer.

**Backups.** Fences and stamps are versions of one cluster's view, so they lie outside the keys of a backup, and a restore skips removals in a log's tail. It collects for itself afterwards.
If an image lacks a JAR, the last reference had gone before that image was taken, and so before the backup's position: the other shards' tails have that too.

## Options

| | Why not |
| --- | --- |
| Each start, migration and ending carries the version that chose its program, and the home applies a floor. This was the first plan. | It changes every sender. And a floor that is tested when a command is applied would refuse, in a restored cluster, commands of the tail that the old one had accepted. |
| A count of references for each program, at each home | No scan, but it is on every purchase's path, a purge would have to read the histories that it now drops unread, and old data needs the scan anyway. One wrong count loses a JAR. |
| A logged set of the closed programs | It grows for ever, which is the bug. |

## Cost, and what is left

A start costs one look at the view's types, and none in a cluster that has never closed a program. A start that the fence refuses gets 429, and its repeat chooses again.
A JAR that one parked workflow keeps costs a pass over all records after each deploy and every six hours, at 560 records a second and shard. A change of leader begins that shard's pass again.

With ticks alone, a pass never ended while ascending ids arrived faster than that. Noting the last key at the fence would not do: `a-1`, `a-2`, … ascend for ever below one `z`.
So each start pays for one record, and the records ahead of the pass fall by 56 a tick whatever the ids are. That is up to four reads for a start, while a pass runs.

- A node that wakes with an old view may ask for a removed JAR until it restarts, at the download's longest backoff.
- `RestoreFaultsTest` keeps a JAR across a restore. It also has a late removal in a backup's tail. A removal between the images of two shards, and the archive, are only argued above.
