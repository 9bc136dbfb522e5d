# 1621. The starter blanks the final fields of the application's transaction manager

**Found by.** A model that wrote none of the code, on a real application. The fix of [1313](1313-template-isolation-is-ignored.md) had caused it, so no release has it.

**How it showed.** A manager set the office from a final field in its `doBegin`. Ten rows got an empty office.

**Cause.** Spring's `shallowCopyFieldState` skips final fields.

**Fix.** `JoinWatcher` copies every field that is not static.

**Test.** `JoinWatcherTest`.

**Cost.** None.
