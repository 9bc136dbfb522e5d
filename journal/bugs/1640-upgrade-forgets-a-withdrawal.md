# 1640. After the upgrade, an attempt committed on a deed that had been withdrawn

**Found by.** A model that wrote none of the code, with a real build of 5ddb48be.

**How it showed.** A consumer's first attempt sent a keyed booking, timed out, and withdrew it with `onCancel`. After the upgrade the second attempt sent the same key, got the service's stored yes, and committed. That happened in three runs of three.

**Cause.** That release lists an attempt's keys, but not which of them were withdrawn. The missing field was read as "not withdrawn".

**Fix.** Each such key counts as one that may have been withdrawn, by a notice or by a 410. The attempt pauses as `already-sent` before it sends it.

**Test.** Four rows of `ConsumerDeedsTest`, which failed without the fix, and `OldAttemptsIT`. The simulation runs no earlier release.

**Cost.** A tuple whose attempts had made a keyed deed before the upgrade needs a resume in each later attempt that repeats the deed.

**Wrong guesses.** The first fix covered only calls with `onCancel`. We had built the whole one, and dropped it since `OldReleasesIT` did not end in 100 s. That class always needs about 200 s.
A draft also gave a late post under such a key 410, in place of 409. But an attempt that the old release had started may be repeating the key already, so the service must keep its result.
