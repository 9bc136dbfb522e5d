# 3711. A plain loop halts if the program's own `iterator()` waits (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** A class of the program reads its rows in `iterator()`. If the variable is declared as `Iterable`, a `for` loop over it aborts the workflow with "cannot wait beneath" a JDK method, although there is none. The deploy accepts the program. With the program's own class as the variable's type, the loop works.

**Cause.** `Substitutions.standIn` turns `Iterable.iterator()` into a call of `Ordered.iterator`, whose frame cannot be saved. This comes from reading the code, and no fix has been tried.

**Test.** `WaitingIteratorTest` has a case that is expected to fail. Its control, which passes, declares the variable with the program's class.
