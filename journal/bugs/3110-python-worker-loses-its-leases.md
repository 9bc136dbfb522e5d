# A Python worker with 1,000 calls lost their leases

## How it showed

An outside review of the workers and clients, on real nodes found it. Its own heartbeats kept a core busy, on a machine with two cores and TLS.

## Cause

Calls that were claimed together sent their heartbeats together, each on a new connection, and httpcore walks its whole pool at each change.

## Fix

The first heartbeat of each call comes at a random time, so they stay apart. At most 16 new posts are open at once.

## Test

No test in the project, since the result depends on the machine's speed. The one rerun of the review's script was cut short and gave no verdict, so this fix is not confirmed.

## Cost

A job that takes between a twelfth and a third of its lease may send one heartbeat more.
