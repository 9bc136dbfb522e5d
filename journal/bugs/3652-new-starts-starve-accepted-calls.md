# 3652. In a flood, retries and after-commit calls get none of a service's rate (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** A bank had a rate of 20 calls a second, and clients offered 40 workflows a second. Of 131 calls that got one 503, 119 timed out. With a capture after each commit, the bank got 1,088 authorizations in a minute and no capture.

**Cause.** `ServiceCalls.offer` gives all permits to first attempts before any other call gets one. `StartGate.gapMillis` aims at a standing queue of first attempts, so that queue is never empty. This comes from reading the code, and no fix has been tried.

**Test.** `StarvedCallsTest` has a case that is expected to fail. Its control, which passes, offers 8 workflows a second. There is one pair for retries and one for captures.
