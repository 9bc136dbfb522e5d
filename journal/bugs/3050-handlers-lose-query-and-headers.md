# No handler saw a request's path, query or headers (3050, 3003, 3356)

## How it showed

An outside review of the workers and clients, on real nodes found it. A refund of 500 cents, with its amount in the query, was served as a full refund of 9,000 by all three workers.

## Cause

The claim had `target` and `headers`, and every worker built the request from `body` alone. The tests of workers used only records without annotations.

## Fix

A Java worker binds those values to the annotated record (`CallRequest`). TypeScript and Python give them as `call.http`. In all three, a request with a value that the handler has no place for fails with 400 before the handler runs. A pushed call names the workflow's headers in `Fermata-Headers`, so that `listener` and `asgi_app` apply the same rule. See [the design](../one-description-of-a-call.md).

## Test

`WorkerTest`, and `test_a_handler_gets_the_path_the_query_and_the_headers_or_is_not_called`, which runs pushed and pulled.

## Cost

A handler that ignored a header on purpose must now say that it reads it. A pushed call with headers of its own has one more.

## Wrong guesses and what is left

Confirms and releases carry their prepare's headers. Refusing them would have left a release retried for ever, so they are exempt.
