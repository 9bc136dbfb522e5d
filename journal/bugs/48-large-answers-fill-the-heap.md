# 48. Large answers pile up on the heap

## How it showed

The outside review found it.

1,000 workflows each fetch 7 answers of 1 MB from a service that takes 10 s. The leader ran out of a heap of 3 GB.

## Cause

Calls in flight are limited only by number, all responses are read at once, and `ShardAdmission` never refuses an answer from a node's own `Caller`.

## Fix

A node reads the first 16 KiB of each answer. It reads the rest only while its `MemoryBudget` has room, for answers being read and for those not yet logged (`AnswerGate`). Meanwhile an HTTP/1.1 socket is not read, and an HTTP/2 stream's window stays closed. A workflow that gets a large answer is woken only once that is logged and there is memory, and is parked at once, so that it can be evicted.

That left the first 16 to 80 KiB of each answer, which became [bug 98](98-beginnings-of-answers-fill-the-heap.md).

## Test

`HttpCallTransportTest.largeAnswersWaitUntilEarlierOnesAreLoggedAndSmallOnesDoNot`, for both versions of HTTP.

## Cost

The wait counts towards a call's timeout. A workflow with many large answers may be replayed for each. HTTP/2 services now get a first window of 32 KiB for each stream. Unlogged answers for a home that is down hold up the node's other large answers. No stored format changed.

## Review

A second reviewer ran the simulation, with its faults, 178 times with a budget for a heap of 4 KiB to 512 KiB. No run failed, and no account fell below zero. Charges left over at the end were not checked.
The share of unlogged answers was spent in some runs. The reading of large answers from sockets is not simulated, and was not tried.

A third reviewer let some answers stall after 100 KB, on real nodes. They kept their room, so six healthy answers of that service had not been read after 45 s, and never would have been. That came with the fix.
An answer that is silent for 10 s while others of its service wait now counts as a broken connection. So a keyed call is sent again, and a once call is `lost`.
`HttpCallTransportTest.anAnswerThatStallsHoldsUpTheOthersOfItsServiceOnlyForAWhile` failed before. On real nodes, with 35 answers that stalled, all six then committed.

A fourth reviewer got round that with an answer that sent one byte every 3 s. An answer now counts as silent until it has filled another KiB (`soDoesOneThatOnlyTrickles`, which failed before).
One that is just faster can still hold up the others of its service for some hours. 300 large answers that waited at once over HTTP/2 were all read.

A fifth reviewer put two trickling answers ahead of a healthy one, over both versions of HTTP. They were given up after 11 s and 21 s, their sockets and streams were closed, the healthy one was read, and no charge was left. Answers of 200 bytes a second were read to their end.
