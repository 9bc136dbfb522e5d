# A once call that crossed the end of an idle connection was sent twice

It was never released.

## How it showed

[The fix for full listen queues](busy-service-loses-a-call.md#the-root-of-104) took a request for unsent if the service's FIN acknowledged none of it, and a reset followed. The promises called that a proof.

[HalfClose.java](../experiments/listen-queue/HalfClose.java) has a service that ends an idle connection in stages, as RFC 9112, 9.6 advises: it shuts its own side, and reads on.
It acts on a request that still comes, cannot write the answer, and closes with the body unread. The calls come about as far apart as its idle timeout. On loopback, with no packet dropped, one run each:

| Build | Once calls | `lost` | Acted on twice |
| --- | --- | --- | --- |
| c80dc072 | 2,000 | 226 | 0 |
| With `EarlyClose` | 2,000 | 58 | **204** |

## Cause

Its author had seen that such a service would also have to lose its acknowledgement, and took that for a second fault. But it is the normal case. On a connection that has carried a response, Linux delays an acknowledgement by 40 ms,
to send it with the next. A close with unread bytes, or with `SO_LINGER` 0, sends a reset in its place, and the receiver of a reset does not look at what it acknowledges.
So a request that was read looks just like one that met a closed socket.

## Fix

`EarlyClose` is gone, and so is its sentence in the promises. Once a byte has been handed to TCP, the call is `lost`, which is safe. [The patch](../experiments/listen-queue/early-close.patch) puts it back.

Narrowing it to a connection's first request was considered, since Linux acknowledges that at once. But that rests on the service's kernel, on every proxy between, and on no packet being lost. "Never twice" rests on none of those.

## Test

`SilentServicesTest.aRequestThatCrossesTheEndOfAnIdleConnectionMayHaveBeenRead`, which fails with the patch.

## Cost

A call that crosses a close is `lost` again, as in c80dc072. The node avoids most of those by closing idle connections first.

It cannot where a server closes them at no set time. Apache 2.4's event MPM does that while all its workers are busy. With 300 calls at once on its defaults, c80dc072 lost 678 of 3,000.
`EarlyClose` hardly helped there: it saved 29, and 494 were lost. Over `h2c://` the same server lost none.
