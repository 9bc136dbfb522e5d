# A link that broke behind a full window was noticed after minutes

**Found by** a model that [reviewed an earlier fix](busy-service-loses-a-call.md#review).

**How it showed.** A service left a large request unread. A link that broke after 15 s was noticed 96 s later, and one that broke after 30 s not within 120 s.

**Cause.** It takes two unanswered probes, and TCP doubles the time between those up to two minutes.

**Fix.** A connection whose window is full caps that time at 10 s, with `TCP_RTO_MAX_MS`. Kernels before 6.15 lack it, and stay as slow.

**Test.** `SilentServicesTest.aLinkThatBreaksLongAfterTheWindowHasFilledIsNoticed`. The simulation has no sockets.

**Cost.** A cut of 20 to 30 s now ends such a call, where it might have fallen between two probes.
