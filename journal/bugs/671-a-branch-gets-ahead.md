# 671. A rewind pauses a workflow because one branch gets ahead of another

**How it showed.** Seed 48 of `RandomListenersTest`. One branch had slept and then sent deeds. After a rewind it slept again, and meanwhile another came to a new deed. The workflow was paused as `conflict`, though nothing had changed.

**Cause.** A run in debt was paused as soon as it wanted a new deed.

**Fix.** It first waits for any restarted timer that had fired before an owed deed left. The new deed stays held back, and so do other new timers, which would otherwise run out on a call that has not left.

**Test.** `RandomListenersTest.aRewindThatChangesNothingPausesNothing`, seed 48.

**Cost.** A real conflict shows only after such timers have fired again.
