# An archive in a locked MinIO bucket was never pruned

**Found by.** An outside review, against a real MinIO.

**How it showed.** The bucket grew from 141 to 1,089 recovery points in 70 s, and the node warned 182 times.

**Cause.** MinIO refuses to delete a locked version with 400. Only a 403 was forgiven, and any other status ended the pass.

**Fix.** No failure to delete versions fails a deletion, since the object is hidden by then. The node warns once. After a refusal it leaves versions alone for a minute, and no longer until its restart.

**Test.** `MinioIT.objectsAreDeletedFromABucketWhoseVersionsAreLocked`.

**Cost.** Two requests a minute in a locked bucket.
