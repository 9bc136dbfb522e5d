# Once calls over HTTP/2 were lost at a server's idle timeout

## How it showed

A tester of the clients and connectors called the Spring starter at gaps of about 20 s, over a link with 20 ms of delay. About 20 of 800 calls were `lost`.

## Cause

A node kept an idle HTTP/2 connection for 30 s. Tomcat says goodbye after 20 s, and a call that crosses that is refused, which by default is not believed.

## Fix

An idle HTTP/2 connection is closed after 1.5 s, like one of HTTP/1.1 whose server names no timeout.

## Test

`HttpCallTransportTest.anIdleHttp2ConnectionIsClosedBeforeTomcatWouldCloseIt`, which failed before the fix.

## Cost

A call after a longer gap waits for a new connection, and its handshake.

## Review

A tester of this fix lost 256 of 1,660 once calls of 600 KB, against 42 of 1,900 before it. The node sent whatever a window allowed, even a few bytes. Tomcat counts such frames against a connection, and a new one has little credit.
A body now waits for 4 KiB of window, or for half a second at most (`FlowControllerTest`). A server that widens a window only once it is used up is that much slower for each window.
