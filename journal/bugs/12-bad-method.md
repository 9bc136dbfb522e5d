# One call with a bad method ended node after node

## How it showed

The outside review found it.

A program passed `"GET "` to the constructor of `Operation.Options`. Each node that was given the keyed call exited, again after each restart.
Over HTTP/1.1 the text went into the request line unchecked.

## Cause

Only `Operation.method` checked a method, and the transport let an encoder's exception end the lane.

## Fix

`HttpRequests.encode` refuses a method that is no HTTP token, and an operation's name of over 8 KiB, at the program's line.
The transport checks again, since an older version may have stored such a call. A request that cannot be encoded fails alone, with status 400 and the reason.

## Test

`BadMethodTest`, and `HttpCallTransportTest.aCallThatCannotBeEncodedFailsAloneAndIsNotSent`.

## Cost

None.

## Review

A second reviewer tried 18 odd methods and names on three real nodes over HTTP/1.1, as calls and as calls after a commit: empty, `CONNECT`, `PRI`, line breaks, NUL, other alphabets and 100,000 letters. No node exited. HTTP/2 was not tried.
