# The retention deleted a cut that was needed

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** In a SeaweedFS bucket with versioning, the first pass deleted cut 1. `fermata archive` went on saying that it could be restored, and `promote` failed.

**Cause.** That store includes the name that `start-after` gives. `Archive.pruneCuts` deleted whatever was listed.

**Fix.** All deletions go through one method, which judges each name itself. `S3Store.list` also drops names that come too early, and reads to the end a listing that shows no order.

**Test.** `CutChainTest.theRetentionDeletesNothingOnAListingsWord`, and `StoresTest` for the listing.

**Why the simulation missed it.** Its store is a sorted map that does just what the port says.

**Cost.** A listing asks for at least 32 names.
