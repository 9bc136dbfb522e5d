# A removed map entry shows a later value

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** Entries that were copied to a list before `clear()` showed the values that were later put under their keys. Bids of 90, 80 and 70 were committed as 70, 70 and 70.

**Cause.** The savable entry looked its key up again at each use, and so could not tell its own mapping from a later one.

**Fix.** `Live` reads and writes through the JDK's own node. `LiveEntries` saves that node as a plain entry, followed by its position if it is still in a map that is saved too. The restore attaches the entries after the maps are whole. Entries in older checkpoints go by their key, as they did.

**Tests.** `PlainJavaTest` and `JugglerTest`. Both fail on 0.6.

**Options.**

| Option | Why not |
| --- | --- |
| An entry that is only a snapshot | `map.put(entry.getKey(), x)` followed by `entry.getValue()` is common, and plain Java shows `x`. |
| Watching every call that removes a key | That is a list of methods and views, and the one that is forgotten fails silently. |
| Counting the map's insertions and removals from its `modCount` | It cannot tell which key was removed when both have happened. |
| The JDK's node | Chosen. A calm run then equals plain Java. |

**What the node brings along.** The JDK sometimes moves a mapping to another node, and a restored map must do that at the same moments.

- A `TreeMap` moves the next key into a removed node that has two children. So every `TreeMap` is now saved with its layout, at a byte for each key. An entry keeps its own key, where plain Java would give it the next one.
- A hash table replaces the nodes of a bucket when it has more than eight keys, and that depends on the table's capacity, which a checkpoint does not hold. So a resumed run could differ from a calm one if nine keys share a bucket, the table was presized or has shrunk, and an entry is held across that growth and then used after a `put` of its key, or written. This comes from reading, and has not been shown. It is in the known issues.
