# 1495. A timer waited for another namespace's timeouts in the log

It was never released. **Found by** `WokenCrowdTest.aTimerOfAnotherNamespacePassesThem`, once the fix of [1320](1320-starts-are-slow-on-slow-links.md) had shifted its starts: 1,090 of the crowd came first, where it allows 999.

**Cause.** A namespace with no timeout in the log may always add one. But `TimerQueue` looked at no timer at all while 256 were in the log.

**Fix.** It goes by the same rule in both places.

**Test.** That one, unchanged.

**Cost.** None.
