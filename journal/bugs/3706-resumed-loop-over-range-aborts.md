# A resumed loop over a `headSet` throws

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** A loop that changed each element's sort key in place committed in a calm run, and aborted after a kill.

**Cause.** The JDK remembers a range's size and its first node. A restored cursor asked for both again, after the keys had changed.

**Fix.** A cursor over a range whose keys could change goes to its position as soon as it is made or restored, and counts again only after the tree's structure has changed. A save checks that the range still has the keys that the cursor began with, and otherwise skips the checkpoint. The range's `size()` is never remembered.

**Tests.** `JugglerTest.whatJavaLeavesOpenGivesOneResultWhereverItResumes`.

**A wrong guess.** A check at the save alone looked sufficient, and the review suggested that. But a key can also change after the restore and before the next step, which is why the cursor must not wait.

**Cost.** `size()` of such a range takes time in proportion to it at every call.
