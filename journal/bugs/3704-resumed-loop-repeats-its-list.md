# A resumed loop runs the program's `get` again

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** A list that numbers each line as it is read ended at 1,200 in a calm run, and at 2,201 after a kill.

**Cause.** A restored `Cursor` makes a new iterator and steps to its position. That is harmless only for the JDK's collections.

**Fix.** A `Cursor` is never made for a program's collection or a view of one, and checks that when it is restored, so an older checkpoint with such a cursor is skipped. `PassingCursor` holds the collection's own iterator in its place, which is saved as it is. A view that it does not know keeps the JDK's iterator, which costs the checkpoint.

**Tests.** `JugglerTest`, which is new. It does random things to collections, views, iterators and entries, and counts the calls of the program's own code. It compares plain Java, a calm run and a run that moves at every wait. The older tests had only lists whose `get` had no effect.
