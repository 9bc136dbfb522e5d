# 98. The beginnings of many answers fill the heap

## How it showed

On three nodes with 400 MB of heap each, an HTTP/2 service held 30,000 calls, and then answered each with 40 KB. A node ran out of memory within ten seconds.
The author of the fix of [bug 48](48-large-answers-fill-the-heap.md) found the gap.

## Cause

A service may send the first 32 KiB of each stream, and a socket gives up to 80 KiB, before `AnswerGate` can stop it. Only the number of calls bounded that: 10,000 for each home and service.
The same went for whole answers of up to 16 KiB on their way to the log.

## Fix

Each answer over 2 KiB is charged as it arrives, to a quarter of the heap, of which each service may have an equal part. One that finds no room counts as a broken connection.
So does a small one while a quarter of the heap is taken by answers that are not yet logged. In the same run no node exited, and all workflows committed within a minute, after 88,000 attempts.

Limiting the calls in flight by their largest possible answers was not chosen. It would allow a few thousand, also where every answer is tiny.

## Once calls

A once call is promised to be `lost` only if its connection or its sender is. A second reader found that the fix dropped answers which cannot be had again, with no fault.

A once call now reserves room for its answer's beginning when it is sent, from an eighth of the heap. That is 4,000 calls over HTTP/2 for each GB, or 1,600 over HTTP/1.1.
Further ones go over *narrow* connections, whose stream window or read size is 2 KiB. There an answer takes the usual room if there is plenty, and otherwise waits at the gate.
So nothing changes on the wire until that share is spent, and no call waits to be sent.

`HttpCallTransportTest.answersToOnceCallsWaitInstead` failed before that. It costs up to an eighth of the heap more, and one more round trip for an answer of over 2 KiB on a narrow connection.

## What is left

The answers to keyed calls are still dropped, and asked for again (`KnownAnswerBugsTest`). They could wait in the same way, at the price of a reservation for every call.

Over HTTP/1.1 more than the reserved or narrow amount can still come unasked: TLS gives whole records of 16 KiB, and Netty reads all that a closed socket holds.
That excess is charged as before, and the answer is dropped if the quarter is full. Reading it later would need a TLS handler and a transport of our own.

A tester of this fix lost 150 of 2,000 once calls over `h2c://`, with heaps of 256 MB and answers of up to 100 KB. Tomcat logged that it had timed out waiting for the node's window, as it did with the build from before the fix.
That was one run.

`KnownAnswerBugsTest` has two once calls that are expected to fail, both over plain HTTP/1.1: one service closes after its answer, and one gives up waiting to send it. No test has TLS, or Tomcat itself.
Keeping such answers whatever the budget says was not chosen: nothing would bound them but the number of calls, which is this very bug.

## Test

`HttpCallTransportTest.answersThatWaitToBeReadAreGivenUpBeforeTheirBeginningsFillTheHeap` and `soAreAnswersTooSmallToWaitWhileUnloggedOnesFillTheHeap` failed before the fix.

## Cost

In such a flood keyed calls are sent again. That begins at 8,000 waiting answers for each GB of heap, which a node may have survived before.
Unlogged answers for a home that is down count until it is back. No format or protocol changed.

## Closed

All of the above was replaced: [answers now wait on disk](../answers-on-disk.md). The three tests pass, as `AnswersWithoutMemoryTest`.
