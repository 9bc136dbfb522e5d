# 1316. An operator's request with no stamp can undo a later one

**It is open.** It was known issue 102, and [then an assumption](late-admin-requests.md). An outside review counted it as a bug again, since a fix is known.

**Cause.** A try that the network has held back has the same bytes as a new request. The node can date it only by its arrival.

**The only fix** is to refuse every change that has no stamp. That was built once and taken back: it breaks each `curl` line of the released manual,
and the review's own scripts. We have not built it again. The commands, the console and the Java client always send a stamp.

**Test.** `OpenNodeIT.aTryWithoutAStampThatWasHeldBackIsRefused` is expected to fail.
