# Handlers that filled the standard thread pool stopped the heartbeats (3051, 3104, 3351, 3103, 3107)

## How it showed

An outside review of the workers and clients, on real nodes found it. Jobs in `parallelStream()`, `asyncio.to_thread` or file reads lost all their leases. With a silent first name server, the packages reached no node at all.

## Cause

The JDK completes each `sendAsync` on the common pool. Node.js and asyncio look names up on the pool that the jobs had filled, within the 2 s to connect, and threw a late answer away.

## Fix

A Java worker has connections of its own, and uses the blocking `send` on private threads (`Pool`). Python runs all but the handlers on its background loop. Both packages remember each name's addresses, and use them if a new lookup takes over 100 ms.

## Test

`WorkerTest.heartbeatsGoOnWhileTheCommonPoolIsFull`, `test_a_handler_that_fills_the_standard_threads_keeps_its_lease`, and `test_a_name_server_that_is_slower_than_a_connection_is_waited_out`.

## Cost

A Java worker has a thread for each open request, so up to about two for each running call. Other calls of the Java client still use the common pool.

## Wrong guesses and what is left

A TypeScript handler that blocks the event loop still stops the heartbeats.
