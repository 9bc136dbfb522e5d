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

## A full listen queue (104)

The same tester lost small calls to a service with a listen queue of 5. Linux then drops the end of the handshake and the request, which the node cannot tell from a cut.

A once call that is the first on a plain HTTP/1.1 connection now waits up to two minutes for its bytes to be acknowledged. From Linux 6.15 on they are sent again every second meanwhile.
A keyed call keeps the 10 s, so that it does not arrive after its repeat. TLS and HTTP/2 hear from the server before they send a call.
`SilentServicesTest` failed before that. The cost: if the link breaks just after the handshake, the call is `lost` after two minutes and not 10 s, or arrives that late.

What is left: the service's kernel forgets such a connection after a minute or two. And it may accept the connection a second before the request comes again, or longer on an older kernel.
The tester's service hangs up after one second of silence. Of 50 calls it lost 2 with the longer timeout alone, and 1 and 0 with both changes, where it had lost 3. Without that limit it lost none.
`KnownCallBugsTest` shows this. Sending one byte first, and the rest once that is acknowledged, would close the gap. It was not built, since it breaks servers that read a request in one go.
