# A pulling Spring application never ended after SIGTERM (3352, 3100)

## How it showed

An outside review of the workers and clients, on real nodes found it. With as many services as cores, all threads of the common pool stood in `Worker.close`.

## Cause

The starter closed its workers in a parallel stream, and they needed that pool to finish.

## Fix

It tells all to stop, and then waits for each. Workers no longer use that pool (3051).

## Test

`WorkerTest.heartbeatsGoOnWhileTheCommonPoolIsFull` covers the cause. The stop of an application with many services has no test of its own in the project.

## Cost

None.
