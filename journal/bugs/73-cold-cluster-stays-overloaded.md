# 73. Clients that never back off keep a cold cluster overloaded

## How it shows

In `bench stall-requests`, with 6,500 transactions a second that are repeated a second after each refusal, three nodes once had not caught up after a minute.

## Cause

Refusing costs work too, and all repeats for one home meet on its lane. Beyond some backlog, the refusals leave too little for the work that would shrink it.

## Open

Not fixed. [Two attempts](../scheduler.md#starts-that-are-repeated-for-ever) did not help.

## Test

`KnownClusterBugsTest.aClusterRecoversFromAColdStartThoughItsClientsNeverBackOff`, which is expected to fail. It runs in virtual time, where every task costs the same, so it shows the mechanism and not the real rates.

## Suggested fix

Keep the backlog at the first node, behind a window for each home.
