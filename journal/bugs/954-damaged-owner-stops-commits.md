# One flipped bit in the store stopped all commits

**Found by.** A model that wrote none of the code, attacking the fixes for damage and for the fence on real nodes.

**How it showed.** The object `owner` was damaged. Cuts stopped, as they always had, and 30 s later the new lease ran out.

**Cause.** Every use of the store checks that object, to tell the archive from an empty mount point.

**Fix.** There is a spare copy, and either will do. The damaged one is not written again. If the first is missing, the store has another identity, so a promotion pauses until the cutter has begun anew.

**What else was tried.** On paper: writing it again wherever a cut names this cluster. But a stray cut can lie in a bare mount point, which would then pass for the archive.

**Test.** `DamagedArchiveTest.theClusterGoesOnWithoutTheObjectThatNamesIt`.

**Why the simulation missed it.** Its store damages nothing.

**Cost.** One object.
