# 803: A workflow that reads a price and then sleeps may never end (open)

**Found by.** The project measured it when timers began to start afresh.

**How it showed.** With a sleep of 2 s and a new price every second, it was still running after a minute.

**Cause.** The price must hold at the commit, and the sleep must follow it.

**Why it is not fixed.** A second model tried to refute that, and could not. Keeping the timer commits a price sooner than any real run could, which is bug 814.
Holding the writer back is a lock across a wait. A copy for each price commits only if its price comes back.

After ten rewinds in vain its status says `starving`, and an alert fires ([starving-waits.md](../starving-waits.md)). It is not paused: that count also covers workflows that are merely blocked on a tuple, and a pause would need an operator for each.

That is enough to be seen: `FermataWorkflowsStarve` has no delay, and fires at each further rewind, however far apart those are. Nor can it ask for ever.
A new deed is a conflict, a run may have 5,000 prepares in all, and after 16 evictions [its next question pauses it](1002-forgotten-question.md).

**Test.** `AmbiguousRepliesTest.aWorkflowThatSleepsAfterAChangingPriceEnds`. The simulation's cues stop changing, so it cannot see this.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
