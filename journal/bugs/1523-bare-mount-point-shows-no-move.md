# 1523. A token store that was not mounted showed no move

**Who found it.** A model that wrote none of the code, by reading the fix of [1255](1255-store-knows-no-members.md).

**How it showed.** The store is a `file:` URL that names the mount point itself. Members that have left return on old disks, on machines where it is not mounted. They served as if they had no store.
A leader could also end a move by recording it there.

**Cause.** An empty store looked the same as that of a group which has never moved.

**Fix.** Each node leaves a card in the store. A move is read or recorded only where another voter has left one, since a bare mount point belongs to one machine (`SharedStore`).
Several nodes may share a machine. So a replica that has once found a peer's card, or that began blank, is never the first to leave one.
The rule only turns some answers of the store into silence. The models were not changed or run again for it.

**Tests.** `AssumptionsTest.norIfTheyFindABareMountPoint`, and seven cases of `LastMoveTest`. Three of those failed before the fix.

**Cost.** One field of the log's head, in format 10. One object for each node, and a few more reads of the store at each start, move and unanimous vote.
A store that was emptied is refused, until the nodes have run once without it or its URL has changed.

**What failed.** On paper: to wait whenever there is no record, which stops a cluster that gets its first store across a reboot of all nodes.
In code: to demand the node's own card too. Two new nodes that had first met in a bare mount point then never left a card in the real store, and no move ended.

**What is left.** Disks from before the store had cards, of which two share one bare mount point, look like a cluster that gets its first store. They serve as they would [without one](../limits/T01-older-groups.md).
An only voter has no peer, so it relies on [asking the other nodes](05-old-disk-of-a-lone-voter.md).
