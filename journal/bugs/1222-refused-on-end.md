# A refused onEnd was not sent again

**Found by** a review of the promises against each other.

**How it showed.** The manual says that the call is sent until its service answers 2xx. One 401 or 404 stopped it until an operator came.

**Cause.** It was treated as an after-commit call, whose service may refuse it.

**Fix.** It follows [the rule for confirms](1061-refused-ending-waits-for-operator.md): it shows as `failed`, and is sent again unless the status is 409. It has a section of its own in the queue, since it frees no locks and so must not be kept a place. An expired key still stops it.

**Test.** `EndingsTest.aRefusedNoticeShowsAsFailedAndIsSentUntilItIsAccepted`. The simulation's operator resends failed calls, which hid it.

**Cost.** A request about every 8 s for each that is refused for good, within the retry budget. A flag in the answer keeps old log entries as they were.
