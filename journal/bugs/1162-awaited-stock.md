# 1162: Two replaced tuples paused an unchanged run

**Found by.** A model that wrote none of the code, by reading the first fix for [1000](1000-reply-that-looks-like-data.md).

**How it showed.** An order waited for a frame and a wheel, and a rival took both. It was paused over the wheel.

**Cause.** A rewind goes to the first false match, and only that one could get another tuple.

**Fix.** That fix is undone. And any match that stands where it stood may replace a tuple that is gone, on the terms of the one that turned false.

**Test.** `HarmlessRewindsTest.severalTuplesThatItHasWaitedForMayBeReplacedAtOnce`. No program of the simulation waits for stock after an output.
