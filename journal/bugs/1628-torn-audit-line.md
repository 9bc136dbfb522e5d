# 1628. A full disk tears an audit line, and the next record is glued to it

**Found by.** A model that wrote none of the code, on a real node.

**How it showed.** After the audit folder's disk had filled and been freed, one line was no JSON.

**Cause.** The next write appended to a partial one.

**Fix.** Each write first cuts off what follows the last line's end, so that also covers a crash. Beginning a new line would leave one that is no JSON.

**Test.** `AuditLogTest.aLineThatAFullDiskOrACrashHasTornIsCutOff`.

**Cost.** A read of one byte for each batch, on the audit's thread. The node must be allowed to read the file, and after a tear to shorten it.
