# Three ways in which a call's text was changed

## How it showed

A tester of the clients and connectors found all three.

1. A base URL that ended in `/café` led to `/caf?`.
2. A compressed text answer in ISO-8859-1 was committed as its compressed bytes.
3. A text reply from a generated TypeScript client was committed with quotes and escapes.

## Cause

1. Only the operation's part of the path was percent-encoded.
2. `Content-Encoding` was ignored.
3. That generator sends every body as JSON.

## Fix

1. The base path is encoded too.
2. A compressed body is `UNREADABLE`.
3. With `format=text`, a JSON string that is sent as `application/json` stands for its text.

## Test

`HttpCallTransportTest.aBaseUrlThatIsNotAsciiIsPercentEncoded` and `aCompressedBodyIsNotTakenForTheAnswer`, and `WorkflowsIT.textThatIsSentAsAJsonStringIsUnwrapped`, which failed before the fix.

## Cost

A text reply that is itself a quoted string must not be sent as `application/json`, or it loses its quotes.

## Review

A tester of this fix found the second fault in posted replies too, and the third if the type named a charset. A compressed reply is now refused, and the charset is obeyed. The same test covers both.
