# A keyed repeat that seemed late had lain unread at its stub

**Found by** `ChaosIT`, for [the second time](keyed-repeat-on-cold-nodes.md): one `FETCHED_ONCE` among 932,032 calls, with seed 64143157909377, before the first fault.

**How it showed.** A quote's first attempt was reset at second 32.1. The stub recorded its repeat at 38.1, over 3 s after the workflow had ended.

**Cause.** The checker took the moment at which the stub read a request for its arrival, and the stub's JVM was cold and starved. The logs fit that: homes timed calls out in nearly every second, which needs their senders' word, and that home logged no response between 32.1 and 40.0.

To check it, a patched build stamped each request as it was written. In 70 s of `chaos --shards=4 --replicas=5 --node-flag=--run-elsewhere --rate 200 --faults pause` on three cores, the stub read 2,418 requests over 0.5 s late, and one 3.03 s late.
That shows the mechanism. The failed run has no such stamps, so for that very request it is an inference.

**Wrong guesses.** Three earlier fixes bounded waits inside the node. Those waits were real, but no bound there can cover this one.

**This fix has been [replaced](../judging-repeats.md), and its tests with it.**

**Fix.** A stub records for how long its event loop has been behind, and this one rule subtracts that. It is nothing while the loop keeps up. In the run above it explained all but 0.56 s of any delay.

**Tests.** `LoopWatchTest`, and `CheckerTest.aLateRepeatMayHaveLainUnreadAtItsService` with the one after it. The simulation's services read at once.

**Cost.** A repeat that really is late goes unseen while its stub is behind.
