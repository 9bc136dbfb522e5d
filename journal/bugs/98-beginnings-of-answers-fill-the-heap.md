# 98. The beginnings of many answers fill the heap

## How it showed

On three nodes with 400 MB of heap each, an HTTP/2 service held 30,000 calls, and then answered each with 40 KB. A node ran out of memory within ten seconds.
The author of the fix of [bug 48](48-large-answers-fill-the-heap.md) had noted the gap.

## Cause

A service may send the first 32 KiB of each stream, and a socket gives up to 80 KiB, before `AnswerGate` can stop it. Only the number of calls bounded that: 10,000 for each home and service.
The same went for whole answers of up to 16 KiB on their way to the log.

## Fix

Each answer over 2 KiB is charged as it arrives, to a quarter of the heap, of which each service may have an equal part. One that finds no room counts as a broken connection.
So does a small one while a quarter of the heap is taken by answers that are not yet logged. In the same run no node exited, and all workflows committed within a minute, after 88,000 attempts.

Limiting the calls in flight by their largest possible answers was not chosen. It would allow a few thousand, also where every answer is tiny.

## What is left

A once call is promised to be `lost` only if its connection or its sender is. Here the node drops an answer that cannot be had again, with no fault. A second reader found that, and `KnownAnswerBugsTest` shows it.
The limit on calls in flight would avoid it, and was not tried.

## Test

`HttpCallTransportTest.answersThatWaitToBeReadAreGivenUpBeforeTheirBeginningsFillTheHeap` and `soAreAnswersTooSmallToWaitWhileUnloggedOnesFillTheHeap` failed before the fix.

## Cost

In such a flood keyed calls are sent again, and once calls are `lost`, as they were with the node. That begins at 8,000 waiting answers for each GB of heap, which a node may have survived before.
Unlogged answers for a home that is down count until it is back. No format or protocol changed.
