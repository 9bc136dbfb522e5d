# A restore's mark is passed by changing a consumer

**Found by.** A model that tried to break [the first fix](1190-deleted-trigger-loses-its-mark.md), on real nodes.

**How it showed.** An unmarked consumer is changed to a marked one's tuples, or a marked one is narrowed and a new one gets the rest. The backlog was paid again, with no pause.

**Cause.** Only a new trigger took a mark, and only from present specs.

**Fix.** A change of the tuples takes it too. A marked trigger that has ever moved passes it to all of its namespace and channel, since its earlier specs are not kept.

**Test.** `RestoredDeedsTest.soHasOneThatGetsItsTuplesByAChange`. The simulation's operator makes no such change. **Cost.** Some new consumers need a needless resume.
