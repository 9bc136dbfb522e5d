# Indexes across keys ran out for good

**Found by.** A review of the design, by reading. It was then shown in one JVM, and not on real processes.

**How it showed.** Only 1,024 channel names on a shard ever got an index across keys, and none gave it up. Once one namespace had used them, every look-up on a further name scanned for ever.

**Cause.** The indexes of one name replaced one another, but the names had a bound and no rule for when it was reached.

**Fix.** A step may name another name to evict. That one's indexes are deleted through the log, a slice at a time, and the new name then takes its room.
`IndexedNames` picks the name that was read longest ago, among those that have been idle for a minute, or whose namespace has at least two more than the asker's. Steps of format 11 name nobody, and keep their results.

**A wrong guess.** That the evicted name needed no care. A read of it during the eviction began to build its index again, and won the room back. With two indexes the two builds could undo each other without end.
So a name builds nothing while it is evicted, and the step that frees the room also takes it.

**Tests.** `OrderedReadsTest` fills all names, and has a guest namespace, idle names, and a victim that is read during its eviction. The last one failed before the change above. The simulation never has that many names.

**Cost.** A read that scans for lack of room goes through the 1,024 names once.
