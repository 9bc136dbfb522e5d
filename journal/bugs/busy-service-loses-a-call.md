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

## The root of 104

Linux answers a SYN if its listen queue has room *then*, and takes the place only with the handshake's last packet. So handshakes that overlap can all be answered for one place. The others are *half open*:
connected for the node, and unknown to the service. The node made that happen itself, by dialling 32 at once, and its further dialling then took the places that the half-open ones waited for.

Three changes:

1. A pool dials four at once, and at most doubles.
2. While a once call waits to be acknowledged, it dials one at a time.
3. `EarlyClose`: a request is *unsent* if the service's FIN acknowledges none of it, and its bytes are then answered with a reset. The FIN shows that the service had stopped writing before they came,
   and the reset that it had stopped reading too. The home offers the call again, as after a refused connection. This also ends the loss of a call that crosses the close of an idle connection.
   To be wrong, a service would have to shut its socket for writing before a request has come, act on that request all the same, and have its acknowledgement lost.
   The FIN alone was the first idea, but that would have repeated calls to a service which half closes, with no loss at all.
   **This was wrong, and has been removed:** [it repeats calls](early-close-repeats-a-once-call.md), since acknowledgements are delayed. The table below is with it.

[Overflow.java](../experiments/listen-queue/Overflow.java) has a service with one worker and a queue of 5. This kernel has no `netem`, so loopback was slowed to 100 kbit/s with `tbf`, which makes handshakes overlap as a delay does. One run each:

| The service | Once calls | Lost before | After | Seconds before, after |
| --- | --- | --- | --- | --- |
| 1.5 s a call, patient | 100 | 4 | 0 | 144, 150 |
| 0.7 s a call, waits 50 ms for a request | 80 | 5 | 0 | 53, 56 |
| 0.3 s a call, waits 1 s | 100 | 2 | 0 | 29, 30 |

None arrived twice. The changes were not measured one by one. The first two cannot help against other lanes and nodes, and the third cannot help the patient service.

### What is left

The bug was open again. The same test, 40 copies at a time on three cores, each for 17 s:

| Build | Runs | Runs that lost a call |
| --- | --- | --- |
| c80dc072 | 40 | 39 |
| All three changes | 280 | 8 |
| Without `EarlyClose` | 360 | 18 |

So the gain is that of the first two changes. Run side by side, the last two builds lost a call in 5 and 2 of 120. Each loss whose reason was printed was a bare reset, which `EarlyClose` never covered.
In 240 runs there were 16, and the kernel counted 16 failed SYN cookies. We did not find why a cookie fails so soon.

On the slowed loopback, `EarlyClose` did help: without it the second service of the table lost 2 of 80, one of them to a reset.

### What no client can fix

A half-open connection that gets no place for a minute or two is forgotten, and the next copy of the request is answered with a bare reset. Take two histories:

- A. The queue was full all that time. The service never saw the request.
- B. The service read the request and acted. The link dropped its packets for that time, and its machine rebooted.

In both the node receives a SYN-ACK, then nothing, and then a reset. (With SYN cookies, A has no repeated SYN-ACK either.) Sending again is right in A, and a second charge in B. So whoever has sent a whole request
must say `lost`, which is true of that connection. `SilentServicesTest.norIsOneThatOnlyMeetsAReset` holds the node to it.

The only way out is to hear from the service before the request leaves. TLS and HTTP/2 do, and never had this bug. Plain HTTP/1.1 has nothing to say first:

| Idea | Why not |
| --- | --- |
| The first byte alone, and the rest once that is acknowledged | It would close the gap for every correct server. But a service that reads once and acts on whatever came would act on a call that counts as unsent. Three of our own tests' services are like that. |
| An empty line first | Python's `http.server`, the likeliest server with a queue of 5, takes it for the end. |
| `OPTIONS *` first | Such servers close after each request. |
| A keepalive probe | Linux acknowledges those for half-open connections too, by our reading. |

## The fix of 104: a knock

The first idea of that table was right, and the objection to it was wrong. A service cannot act on a call of which it has only `POST `, since that names none.

So a once call that would be the first on a plain connection sends its method and the space, and then asks `TCP_INFO` until those bytes are acknowledged. A half-open connection acknowledges no data. Until then the call stays in the pool's queue, as it does during a TLS handshake.
If the connection fails, the call is unsent, and that is no guess: none of its own bytes has left. If `TCP_INFO` were wrong, a call would only be `lost` as before.

The two-minute timeout, the cap on TCP's backoff and the pool's watch for a full queue are gone.

| Other ways to hear from the service | Why not |
| --- | --- |
| Hold back the last byte | A service may act on the headers alone. |
| One byte of urgent data, which the service's reads skip | Firewalls clear the flag, and the byte is then part of the request. Not tried. |
| Anything without data | With `TCP_DEFER_ACCEPT`, only data gets a connection accepted. |

`SilentServicesTest.aOnceCallWhoseConnectionNeverGetsRoomIsUnsent` makes a half-open connection on purpose, and failed both ways before the fix.

### Cost

- One more round trip for a once call on a new plain connection.
- A server that takes its first read for the whole request now fails with once calls. TCP never promised it that, and clients that write headers and body apart already break it.
- Without epoll, as on macOS, there is no `TCP_INFO`, and so no knock.

### Under load

[Impatient.java](../experiments/listen-queue/Impatient.java) runs the old test 120 times at once in one JVM. Three such JVMs shared three cores:

| Collector | Copies | Calls lost |
| --- | --- | --- |
| The default | 1,440 | 18, of which 17 in one JVM |
| None | 1,080 | 0 |

Each of those 17 came after the service had *accepted* a connection and hung up after its 50 ms of silence. We take a pause of the collector for the cause, but did not log one. That is a call which crosses a close, and no client can rule it out: the connection is lost.
