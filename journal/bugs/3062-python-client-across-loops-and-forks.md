# A Python client mixed up answers after a fork, and failed on a second loop (3062, 3063)

## How it showed

An outside review of the workers and clients, on real nodes found it. Forked children read each other's rows. Every second `asyncio.run` raised after its start had committed.

## Cause

The client's pooled sockets belonged to the first loop and process that used them.

## Fix

All requests of a process run on one loop with a thread of its own (`_background.py`), and a client has its connections by process. A loop that was inherited across a fork gets a clear error, since the processes would take each other's wake-ups.

## Test

`test_a_python_client_serves_one_loop_after_another_and_forked_processes`.

## Cost

Each request crosses to that thread and back. That was not timed.

## Wrong guesses and what is left

A pool for each loop would have been less code. But it would leave the sockets of each ended loop open, and do nothing for heartbeats (3051).
