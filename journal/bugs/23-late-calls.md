# Calls were sent long after their answers were recorded

## How it showed

The outside review and the first independent check both found it.

A node that had been frozen or cut off sent its queued calls ten seconds after their workflow had committed, and once calls after their program was told `LOST`.
The kernel of a killed node went on sending what was in its connections.

## Cause

Only repeats went stale. A first send waited for a connection without limit, a grant was used however late it arrived, and a closed socket kept its unsent bytes.

## Fix

- Every call that has waited a second for a connection is handed back unsent, and its home decides afresh.
- So is one whose grant took over a second to arrive. `GrantTimer` allows twice the slowest recent grant, so that a slow log cannot keep calls back for ever.
- Connections to services are closed with `SO_LINGER` 0.

Left: a process loses its calls after 650 ms of silence, so a send can still be late by a second or two, or by more just after a slow grant. A process that is frozen
between its check and its write sends when it wakes. Nothing can recall bytes that a live connection or the network holds.

## Test

`LateCallsTest`, and `OddServicesTest.aPerishableFirstSendThatWaitsLongIsDroppedUnsent`. No test in one JVM shows the closing of sockets.

## Cost

Two more log commands for each call that is handed back. That also happens after a failover of over a second, and repeatedly while a service has more calls than a node has sockets.
Services see a reset where they saw an orderly close.

## Review

A second reviewer made once, keyed and after-commit calls over a log that took up to 12 s for a command. Each was sent once, and none starved.
They noted that for 20 s after one slow grant, another may take twice as long and still count as fresh.

`GrantTimer` has since been replaced by [one rule](../late-requests.md).
