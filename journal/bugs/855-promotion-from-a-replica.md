# A promotion from a lagging replica of the store repeated a deed

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** The replica was 5 s behind when the region was lost. The promoted cluster sent a once call again, with no pause.

**Cause.** A deed waits for a cut in the store that the cluster writes to. Nothing told a copy from that store.

**Fix.** Each cut records the store's identity: for a folder the inode and change time of one file, and for S3 the endpoint, bucket and prefix, and whether the object is marked as a replica. If the promoter sees another, workflows pause, and the command does not claim a fence. `--original` is the operator's word against that. A copy of a whole disk, or an unmarked one at the same address, still looks like the original.

**What else was tried.** On paper: comparing URLs. But a folder is often mounted under two paths, and its replica under the same one.

**Test.** `FenceTest.aCopyOfTheStoreProvesNothing`, and `StoresTest` for the identities.

**Why the simulation missed it.** It has one store.

**Cost.** A field in each cut. A promotion through another endpoint, or from a cut of the release before, pauses unless the operator vouches.
