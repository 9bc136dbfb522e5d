# Two views showed state that a checkpoint does not keep

Found by a model that wrote none of the code, which tried 30 values calmly, in a fork and after kills.

## How it showed

An iterator over `unmodifiableCollection(deque)` gave another element after a restore, if the deque had been rotated meanwhile. A `subList` threw `ConcurrentModificationException` after `ensureCapacity` in a calm run, but not in a restored one.

## Cause

A deque's own iterator misses a rotation, so a queue gets a cursor over a snapshot. A view of one did not. And `ensureCapacity` counts as a change only if the list has to grow, which depends on a capacity that is not saved.

## Fix

A view of a queue gets the same cursor. `ensureCapacity` on a plain `ArrayList` does nothing.

## Test

Two rows of `ExactnessTest.aRestoredValueBehavesAsInJava`. The simulation's programs do neither.

## Cost

Such an iterator copies its queue. The same probe showed that a comparator which counts its calls sees those of a save. That is [1550](1550-a-program-notices-a-save.md).
