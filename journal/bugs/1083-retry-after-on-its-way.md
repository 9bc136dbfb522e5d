# A Retry-After that is still on its way holds nothing back

It is open.

**Found by** a model that read the manual for excused bugs. No run has shown it.

**How it shows.** A keyed call is given up while an attempt is out, and a rewind wants it again. It leaves at once, though that attempt is about to report a `Retry-After`. The service gets one request too early, under the same key.

**Cause.** Giving a call up forgets its sender.

**What a fix needs.** The call would have to wait for that sender's report. But a sender drops a call silently once its home no longer wants it, so today such a wait could last for ever. It was not tried.

If the sender dies before the header is recorded, no fix is possible: the home cannot tell that history from one in which the response had no such header.

**Test.** `OpenCallBugsTest.aCallThatIsWantedAgainWaitsForItsAttemptThatIsStillOut`.
