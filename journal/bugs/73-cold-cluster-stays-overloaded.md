# 73. Clients that never back off kept a cold cluster overloaded

## How it showed

The authors found it with a benchmark.

In `bench stall-requests`, with 6,500 transactions a second that are repeated a second after each refusal, three nodes once had not caught up after a minute.

## Cause

Refusing costs work too, and all repeats for one home meet on its lane. Beyond some backlog, the refusals leave too little for the work that would shrink it.
And after one refusal a start could wait for only 100 ms, so a lane whose turns took longer refused even a short queue.

## Fix

Each lane has a window for the starts that it sends to each home (`StartWindow`). It has no limit until one is refused. The other starts wait at the first node, for half of their timeout,
and the newest goes first. A queue of up to 32 starts no longer counts as a flood. [Two earlier attempts](../scheduler.md#starts-that-are-repeated-for-ever) refused or delayed the excess, and did not keep it.

## Test

`ColdStartTest`, which is the test that was expected to fail, unchanged. It runs in virtual time, where every task costs the same, so it shows the mechanism and not the real rates.

| 90 transactions a second, and lanes that are five times slower for the first 30 s | Waiting at 30 s | At 50 s | At 70 s | Refusals a second at 50 s |
| --- | --- | --- | --- | --- |
| Before | 2,606 | 2,848 | 3,428 | 1,313 |
| With the window alone, at least 2 wide | 2,538 | 1,158 | 302 | 117 |
| The same, at least 8 wide | 2,608 | 2,407 | 1,937 | 859 |
| As it is | 2,481 | 886 | 163 | 111 |

The test allows 180, which is little room. What still waits is nearly all for one home, whose lane also serves the control group and is then busy with useful work alone.
The benchmark on virtual machines was not run again.

## Cost

Under overload, a start may wait 5 s for its 429, and a transaction 10 s, where it was refused within 0.1 to 2 s. After a refusal the window widens by 3% with each round trip, so a far home gets its full rate back only after some seconds.
Large starts and those of triggers are as before. No format or protocol changed.

## Review

A second reviewer ran the test with twelve seeds, which left 149 to 162 requests waiting, and read that no 429 can follow a send.
