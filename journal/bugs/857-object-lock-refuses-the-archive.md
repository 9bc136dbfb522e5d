# No archive could start in a bucket with Object Lock

**Found by.** A model that wrote none of the code, with a mock of such a bucket.

**How it showed.** Every write was refused for lack of a checksum.

**Cause.** The SDK's checksums are off, since not every service knows them.

**Fix.** Each write has `Content-MD5`. It was not tried on Amazon's service.

**Test.** `StoresTest.aWriteHasTheChecksumThatObjectLockDemands`.

**Why the simulation missed it.** It has no HTTP.

**Cost.** An MD5 of each object.
