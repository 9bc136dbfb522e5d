# 1640. After the upgrade, an attempt committed on a deed that had been withdrawn

**Found by.** A model that wrote none of the code, with a real build of 5ddb48be.

**How it showed.** A consumer's first attempt sent a keyed booking, timed out, and withdrew it with `onCancel`. After the upgrade the second attempt sent the same key, got the service's stored yes, and committed. That happened in three runs of three.

**Cause.** That release lists an attempt's keys, but not which of them were withdrawn. The missing field was read as "not withdrawn".

**Fix.** If the call has `onCancel`, such a key counts as one that may have been withdrawn. The attempt pauses as `already-sent` before it sends it.

**Test.** Two rows of `ConsumerDeedsTest`, which failed without the fix. The simulation runs no earlier release.

**Cost.** Such a tuple needs a resume in each later attempt that repeats the deed.

**Still open, with no test.** A 410 to a late post withdraws a deed too, and the list shows that no better. The row `'', chargeOrLinger, charge, 202, 200` shows it in the same test.
We built the fix: pause for every key without a digest. That row then passed. But `OldAttemptsIT` had to resume a tuple that had gone on by itself, and `OldReleasesIT` did not end within the 100 s that we gave it.
We took that for a hang, and kept the narrow fix. It was a wrong guess: that class needs about 190 s. So the whole fix is still to be tested.
