# 3711. A plain loop halts if the program's own `iterator()` waits

**Who found it.** An outside review, on real processes of release 0.6.

**How it showed.** A class of the program reads its rows in `iterator()`. If the variable is declared as `Iterable`, a `for` loop over it aborts the workflow with "cannot wait beneath" a JDK method, although there is none. The deploy accepts the program. With the program's own class as the variable's type, the loop works.

**Cause.** `Substitutions.standIn` turns `Iterable.iterator()` into a call of `Ordered.iterator`, whose frame cannot be saved.

**Fix.** If any `iterator()` of a program may wait, `WaitingIterators` gives each such call a small method in the calling class. That calls the program's own `iterator()` directly, and the stand-in for all others. Other programs are rewritten as before.

Every loop of such a program thus becomes a place where a frame may be saved. A checkpoint knows those places by number, so the new ones are numbered after the old ones. Raising the codec's version would have replayed every running workflow from its start.
No test restores a checkpoint of 0.6 for such a program.

**Tests.** `WaitingIteratorTest`, whose second case was expected to fail until now.

**Cost.** A program with such an `iterator()` is analysed twice when it is loaded, and its loops pay for one more call.
