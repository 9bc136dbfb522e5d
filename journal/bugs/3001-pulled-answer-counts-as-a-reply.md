# 3001: A pull worker's ordinary answer counts as a person's reply

**Found by.** A trial that built a purchase system on release 0.6.

**How it showed.** With a pulled supplier, 45 of 100 purchases on one budget were paused. A watchdog with one pulled warning committed 4 s after a sign of life, with a patience of 12 s.

**Cause.** Every answer that came through `/v1/replies` was marked as posted later, and a pull worker has no other way to answer.

**The fix.** An answer that names a lease which is still in force stands for the response. The home's leader decides that before it proposes the answer, so the log has no new field. A 202 ends the lease, so whatever follows one is a reply, with or without `lease`. So is an answer after the lease has run out, since nothing shows that its worker had not meant to say 202.

**Tests.** `PulledAnswersTest`.

**Cost.** A worker that speaks HTTP itself must add `lease` to its answers. The packages did so already.
