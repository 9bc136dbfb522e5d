# Upgrades in place, and a read-only mode

## The problem

A node refused any data folder or peer of another format. So each change of format meant a backup and a restore, and nothing kept the old
cluster from confirming commits after its backup.

## When a format is switched on

Only the last was built.

| Option | Why not |
| --- | --- |
| Negotiate for each connection | Covers messages, but not a log entry, which every present and future replica must read. |
| An operator's command | Easily forgotten. `--max-format` gives the same control to those who want it. |
| Switch on as soon as all nodes have reported | A node may restart under the old build between its report and the switch, and apply new entries before it hears of it. |
| **Two steps: required, then written** | Chosen. When the first new entry is written, every node has a view on disk that its old build refuses. |

An old copy of a folder, under an old build, has no such view. It exits when it is sent one, and a shard that meets a command which it
does not know stops before that.

## Read-only

| Option | Why not |
| --- | --- |
| Refuse at the gateways | Timers and responses still drive workflows to their commits. |
| Stop handing out positions | Reads and the backup need them too. |
| A flag in the view alone | A new leader with an old view would commit. |
| **The view asks, and each shard logs it** | Chosen. The command returns when every shard has logged it and has no write open. |

Every commit begins with a worker's append, so holding those back is enough. They wait in memory, and go on at `--undo`.

## Evidence

The read-only mode adds a command to the shards' logs and a record to their state, so it is format 4, and the first user of the mechanism.

`UpgradeIT` takes three nodes from 3 to 4 under 60 purchases a second, with one node put back half way. A node under `--max-format 3`
stands for the old build. It then makes the cluster read-only, restarts a node, backs up, and gives the whole history to the checker.
No position between the two ends of that time belongs to a commit. `ReadOnlyTest` checks the same in virtual time, while nodes are killed.

## Two real builds

`--max-format` cannot show what a new build does differently without asking the switch. So three nodes were also taken by hand from
`3f8253a`, at format 3, to a build at format 5, under 100 purchases and 50 reads a second, with one node put back half way.

The first two runs kept every promise, but purchases waited up to 17 and 25 s. [The new build had changed the numbers of attempts](bugs.md#a-review-of-the-protocols)
without the switch. After the fix, in one run on a busy machine that also resharded from 4 to 8, nothing was refused, every promise held for 8,818 commits,
and answer-to-ack had a p99 of 232 ms and a maximum of 733 ms. The old build then refused to start. No automatic test runs two builds.
