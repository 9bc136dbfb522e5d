# A large once call was lost because its service was busy

## How it showed

A tester of the connectors sent 400 kB each from four workflows to a service with one worker. The two that waited over 10 s in its queue were told `lost`, with no fault.

## Cause

Linux applies `TCP_USER_TIMEOUT` also to a peer that answers, but has a full window.

## Fix

`SendTimeout` lifts the timeout while nothing is unacknowledged and the probes of the window are answered.

## Test

`OddServicesTest.aBusyServiceMayLeaveALargeRequestUnreadForLong`, which failed before the fix.

## Cost

One system call every 2 s for a busy connection. If the link breaks while the window is full, that is noticed only after two probes, which may be minutes apart.

## Review

A second tester saw it hold for a wait of 70 s, slow readers and a blackout of 3 s. A link that broke 15 s into a full window was noticed 96 s later, and one that broke after 30 s not within 120 s.

The same tester lost small calls to a service with a listen queue of 5 (known issue 104). Linux then drops the end of the handshake and the request, which the node cannot tell from a cut.
Left to try: no timeout for a once call on a new connection. A keyed call needs it, so that it does not arrive late.
