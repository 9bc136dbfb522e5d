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

**Left to try.** Give programs a subclass of `LinkedHashMap`. Its `removeEldestEntry` hears of every insertion, by whatever method, and can detach the entries that were handed out for that key before. That changes the class of every map, and so its shape and its name, and a `TreeMap` has no such hook.
