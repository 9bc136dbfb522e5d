# A removed map entry shows a later value (open)

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** Entries that were copied to a list before `clear()` showed the values that were later put under their keys. Bids of 90, 80 and 70 were committed as 70, 70 and 70.

**Cause.** The savable entry looked its key up again at each use, and so could not tell its own mapping from a later one.

**Test.** `LeftoversTest.aRemovedEntryKeepsItsValue`, which is expected to fail.

**A fix that was undone.** The entry held the JDK's own node, and a checkpoint held that node's position. [The patch](../experiments/entries/through-the-node.patch) passed the review's script and 3,000 random programs. Within a quarter of an hour a tester showed that it was worse than the bug, on real nodes:

- **4220.** One program and one input committed 300 in 21 calm runs and 270 in nine, and 13 of 30 replays diverged.
- **4221.** Kept entries lost their writes, and a kill changed the result.

A hash table replaces the nodes of a bucket when it makes a tree of it, and again when it undoes that. The first moment depends on its capacity, and the second on identity hashes.
I knew of the first, and guessed that nine keys in one bucket are too rare to matter. They are not: in a workflow an object without a `hashCode` hashes as its class's name, so all records of such objects collide. The random programs had only strings as keys.

**Options.**

| Option | Why not |
| --- | --- |
| An entry that is only a snapshot | `map.put(entry.getKey(), x)` followed by `entry.getValue()` is common, and plain Java shows `x`. |
| The JDK's node | It is not deterministic, as above. |
| The node, and its links to tell a replacement from a removal | A replaced node does not say what replaced it. So a key that is removed and put again afterwards still depends on the moment of the replacement. |
| Counting insertions and removals from `modCount` | It cannot tell which key was removed when both have happened. |
| Watching every call that removes a key | That is a list of methods and views, and it costs every removal a look-up. |

**A second attempt, as a prototype.** Both designs give programs a subclass of `LinkedHashMap`. [A small program](../experiments/entries/Cells.java) compares each with plain Java, on 2,000 random programs of 100 steps that keep many entries.

| An entry | Programs that differ, with strings as keys | With 16 keys in one bucket |
| --- | --- | --- |
| Looks its key up, as today | 2,000 | 2,000 |
| Is detached when `removeEldestEntry` hears of an insertion of its key | 1,997 | 2,000 |
| Reads a cell, which every write of the map updates or gives up | 0 | 1,999 |

So the idea that we had left to try is not enough. It showed that the bug has a second half: an entry whose value is changed through the map and then removed falls back to the value that it had when it was handed out.
Cells cure both halves. They use no node and no identity hash, so they are deterministic. The last column is no fault of theirs: as above, plain Java's own entries stop following their map once a bucket becomes a tree.

**Why it is still open.** The prototype has two of the map's dozen writing methods. The real change replaces the class of every hash map, and so touches the shapes, the collectors and the class names, in about ten files. A restore has to link the entries of old checkpoints to new cells.
Each entry that is handed out keeps a cell until its key is put anew, which about doubles the memory of a map that has been iterated. `TreeMap` needs a subclass of its own. After the first fix, we did not want to land that without a tester.
