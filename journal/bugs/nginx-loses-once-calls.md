# Once calls to nginx over HTTP/2 were lost with no fault

## How it showed

A tester of the clients and connectors sent 9,000 once calls to an nginx with its default settings, and 60 were `lost`. So were 90 of the next 9,000, after a pause of 35 s.

## Cause

nginx ends a connection after 1,000 requests. A node learnt that number only by losing calls, and forgot it with its idle pool.

## Fix

A connection is retired after 900 calls. A lower limit that has been learnt is kept for as long as the node runs.

A server that allows fewer than 900 still costs each lane the calls that are under way when it first says so. That is a broken connection, for which a once call may be `lost`; `#believe-refusals` avoids it.

## Test

`OddServicesTest.aServerThatTakesAThousandOnAConnectionLosesNone` and `aLowerLimitIsRememberedThroughAPause`, which failed before the fix.

## Cost

One more connection, with its handshake, for every 900 calls. Calls wait for it. A retired one stays open until its last call ends.

## Lower limits

A limit below 100 was never learnt, since a shutdown looks the same. So such a server lost calls on every connection. A number that two GOAWAYs in a row name is now learnt too (`aVeryLowLimitIsLearntWhenItRecurs`).

The first loss cannot be avoided at a fair price. HTTP/2 has no setting for this limit, so request N + 1 is on the wire before the GOAWAY tells N. Then only two things would save it:

- Believing the GOAWAY, as most clients do. That is the server's word, and a once call rests on nobody's word. It stays the operator's choice, `#believe-refusals`.
- Sending each request only when a ping has come back behind the last, until 900 have gone well. That is 900 round trips in a row for each lane and address after every start, 45 s at 50 ms, and Tomcat ends connections for far fewer pings.
