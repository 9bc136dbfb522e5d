# Over TLS, half an answer passed for the whole, and a whole one never ended

## How it showed

A tester of the connectors streamed a file without a length, and killed the service after 500 of its 1,000 lines. The workflow committed the 500.
With no fault, a service that sent `close_notify` and waited for the node's made the call time out.

## Cause

Only the end of TCP ended such a body, and `close_notify` was ignored.

## Fix

`close_notify` ends the connection. Without it, a success that has neither a length nor chunks counts as a broken connection.
Python's `http.server` never sends one, so what cannot mislead is still accepted: a refusal, an empty body with another status than 200, and a whole JSON object or array whose type is JSON or not given.

Without TLS the two ends look the same, so such a service must send a length or chunks.

## Test

`TlsEndingsTest`, which failed before the fix.

## Cost

A server that sends text or an empty 200 over TLS with no length and no `close_notify` can no longer answer: once calls are `lost`, and keyed ones are sent again. The call's last error says why.
