# Over TLS, half an answer passed for the whole, and a whole one never ended

## How it showed

A tester of the connectors streamed a file without a length, and killed the service after 500 of its 1,000 lines. The workflow committed the 500.
With no fault, a service that sent `close_notify` and waited for the node's made the call time out.

## Cause

Only the end of TCP ended such a body, and `close_notify` was ignored.

## Fix

`close_notify` ends the connection. Without it, a success that has neither a length nor chunks is marked as truncated, so a program that reads its body gets `UNREADABLE`.
Python's `http.server` never sends one, so what cannot mislead is still accepted: a refusal, an empty body with another status than 200, and a whole JSON object or array whose type is JSON or not given.

Without TLS the two ends look the same, so such a service must send a length or chunks.

## Test

`TlsEndingsTest`, which failed before the fix.

## Cost

A server that sends text or an empty 200 over TLS with no length and no `close_notify` can no longer give a program a body. From format 8 the failure says why, by one new field; before, it blames the size.
A keyed call whose answer was cut in this way is not sent again.

## Review

At first such an answer counted as a broken connection. A tester of the fix showed that an after-commit call to Python's `http.server` was then sent without end, though nobody reads its answer.
A second tester found that a whole JSON document was still refused if it came as `text/plain`. From format 8 a program that reads JSON now gets it, up to the 16 KiB that are kept of a truncated body.
`AwkwardServicesTest.anAnswerWithNoProvenEndFailsOnlyAProgramThatItCouldMislead` failed before.
