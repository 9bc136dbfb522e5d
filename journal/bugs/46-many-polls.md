# Long polls froze or ended a node

## How it showed

The outside review found it.

60,000 polls for a result of 1 MB stopped a node for 35 s, and 5,000 on connections of their own used up its direct memory. 300,000 polls with long URLs filled its heap.

## Cause

Open requests were limited by number. Each response was built, and in HTTP/1.1 copied, before anything checked that there was room for it.

## Fix

An open request is charged by its bytes to a budget for all lanes, and gets 429 beyond that. A large response is counted as it is written, and a large status is built only
if there is room to send it. Otherwise the stream is reset or the connection closed, and the client asks again. See also [bug 16](16-unfinished-requests.md).

What is left: polls that go through another node than the home's leader each get their own copy of the result over the link, which only the link's own limit bounds.

## Test

`HostileClientTest.responsesAreCountedWithinTheTurnThatWritesThem` and `BodyAggregatorTest.wholeRequestsAreLimitedByTheirBytesUntilTheyAreAnswered`.

## Cost

A node holds about 125 open requests for each MiB of heap, where it held 250,000 a lane.

## Review

A second reviewer sent 120,000 whole HTTP/2 requests, with 215 tiny headers each and a closed window, to secured nodes with a heap of 1 GB: long polls, `/openapi.yaml` and requests without a token. It held.
