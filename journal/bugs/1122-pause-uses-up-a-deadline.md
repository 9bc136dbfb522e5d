# 1122: A pause that the cluster has made uses up a deadline (open)

**Found by.** A model that read the project's journal and manual.

**How it shows.** A request for approval races a deadline of a day. The workflow is paused as `conflict` for two days, before it has asked. After the waiver the deadline wins, though the approver would have answered at once.

**Cause.** A timer is a deadline at the home, which knows no pauses. The manual says so.

**A fix.** None has been tried. Timers could be moved by the length of such a pause. But a program cannot say yet which of its deadlines are firm.

**Test.** `OpenStallsTest.aPauseThatTheClusterHasMadeUsesUpNoDeadline`.
