# One cluster acts at a time

**Each node of a cluster with an archive holds a lease of 30 s, which it renews by finding no fence in the store. A promotion writes the fence, and waits 36 s.**

[A later decision](backup-or-standby.md) split the archive into a backup and a standby, made answers wait too, and removed waived services.

The [first fence](archive.md) was the next cut's number. It needed no clock, and stopped every deed that waits for a cut. But it stopped acks only once the old cluster had heard of it.
No cluster can both commit without its store and be fenced through it.

| Question | Option | Why it lost |
| --- | --- | --- |
| What renews it | Each cut | One shard without a leader, a first image or a full store would stop all commits. |
| | **A look for one object** | It needs no leave to read that object, and no listing. |
| Who holds it | Each shard's leader | A failover would wait for the store, and last as long as any outage of it. |
| | The control group's leader, through the view | A hop of unknown length, and one more thing that every commit needs. |
| | **Each node** | |
| Who pays | Only a cluster whose standby has announced itself | `promote --peers` needs no standby. It would have to refuse, or to fence nobody, just when a region is lost. |
| | **Every cluster with an archive** | |
| Lost acks | Each ack waits for a cut | None would be lost. But each would take half a second, and for ever while any shard is down. |
| | **Those since the last cut are lost**, unless the old cluster [can add one more](bugs/1047-acks-after-the-last-cut.md) | |

## Rules

- The lease counts from before the request, so a slow answer or a frozen process shortens it.
- A shard needs it from the first mark in its log. Every cut comes after such a mark on every shard. A leader gets the lease before it logs a mark, so starting an archive refuses no write.
- A look counts only under settings at least as new as the mark. A node with an old view could otherwise renew for ever at an earlier archive.
- `WriteGate` checks as a write comes and as its answer leaves. The status of an ended workflow counts as an ack, since clients wait for it.
- So does a page of a read, which would be stale. The first version let reads go on. The change feed, lists and backups still do, since they are how an operator gets the lost commits out.
- A call leaves at most 5 s after its home's last word: 4 s for that word's age, and 1 s for a connection. One more second is for clocks that run at different rates.
- The chain still decides between a promotion and a stop, and between two promotions. If a stop and a promotion cross, the cluster may be fenced while the promotion is refused. `restore` then makes the standby serve.

NFS remembers a missing name for up to a minute, so `FolderStore.stat` opens the folder first, which makes a client ask its server. That was not tried on a real mount.
