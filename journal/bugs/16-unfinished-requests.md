# Unfinished HTTP/2 requests ended nodes

## How it showed

The outside review found it.

A client without a token began 180,000 requests with 230 tiny headers each. Every node ran out of heap.

## Cause

An unfinished request counted as 2 KiB, and took 30. Other things that a stranger can make a node keep were not counted at all: HTTP/1.1 headers and pipelined requests,
the target of a response that waits for its window, unsent resets and acknowledgements, replies that wait for their shard, and the TLS connections themselves.
Limits were for each lane, and were enforced only after the turn.

## Fix

All of these are counted by their size, and an HTTP/1.1 request may have 256 headers. Once a lane is over its limit by half, connections stop growing within the turn.
`RequestMemory` derives the limits from the heap and the number of lanes, and is the one place that a budget for the whole node would replace. Callers without a token have
shares of their own, their connections are limited as in [bug 15](15-peer-port-flood.md), and are closed first. [The guide](../../docs/security.md#clients-that-misbehave) has the figures.

What is left: the buffers of an idle connection that has shown a token, or needs none, are bounded only by the number of descriptors.

## Test

`HostileClientTest`, from `unfinishedStreamsCountWithTheirHeaders` on, and `BodyAggregatorTest.wholeRequestsAreLimitedByTheirBytesUntilTheyAreAnswered`.

By hand, a node with TLS and 512 MB of heap outlasted 20 s each of unread pings, pipelined requests, unfinished heads, responses without a window and unfinished replies.
A client with a token got every answer meanwhile.

## Cost

With three lanes or more, each may hold fewer unread responses than before. If more TLS connections are opened at once than the heap has MiB, some are closed before their first request.
The counting was not timed.

## Review

A second reviewer sent 120,000 whole HTTP/2 requests, with 215 tiny headers each and a closed window, to secured nodes with a heap of 1 GB: long polls, `/openapi.yaml` and requests without a token. It held.
