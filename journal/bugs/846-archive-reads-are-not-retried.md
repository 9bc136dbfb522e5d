# One failed read ended a promotion

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** With one 503 in 50 reads, `promote` failed 6 times of 6.

**Cause.** The SDK's retries are off for the sake of conditional writes, and the commands had none of their own.

**Fix.** `DistantStore` repeats each request for two minutes, or for 3 s if the store has never answered. That covers S3's 409 on the fence too. A rerun still reads its stage from the start.

**Test.** `ArchiveRestoreTest.aReadThatFailsIsRepeated`.

**Why the simulation missed it.** It runs no command, and its readers reach the store in no time and without faults.

**Cost.** A wrong URL takes 3 s to be refused.
