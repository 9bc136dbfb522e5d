# 3004: The manual's example of `peekFirst` waits for ever

**Found by.** A trial that built a purchase system on release 0.6.

**How it showed.** Two deliveries each found one order with `peekFirst`, and took exactly that tuple. The loser waited for a tuple that would never exist again.

**Cause.** The example was wrong. A rival can change the order between the peek and the take, with or without a rewind, and a blocking take of a tuple that is gone must wait.

**The fix.** The manual and the Javadoc use the peek only to find the key, and then `tryTake` by the order's reference. A program that was written from the old example still waits, and `fermata show` names its match.

**Tests.** `ordered/LookUpTest` runs the new example against a rival.
