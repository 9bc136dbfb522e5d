# 110. One rewind used up a workflow's limits

## How it showed

A tester of the core had a workflow make 11,101 calls and sleeps of the 20,000 allowed, or get 4.5 MiB of answers of 8. A setting changed, it was rewound once, and aborted as `halted`.

## Cause

Both limits counted the whole call table, which a rewind does not change. Since [bug 24's fix](24-early-timer-after-a-rewind.md), one changed call also gives every later timer a new key.

## Fix

From format 8 on, the home notes the size of the table at each rewind, and the limits count from there. At most three times the limits are exempt (`Limits.REWOUND_LIMITS`).

Counting exactly what the present run uses was not chosen. The home would have to learn which answers are cut off, and it must judge each new one as it arrives.

## Test

`RewoundLimitsTest`, which goes up to 95% of both limits through three rewinds, each with a failover.

## Cost

A rewound workflow's table can be four times as large: 80,000 entries and 32 MiB. What a rewind keeps is exempt too, so such a workflow may go beyond the table of limits, up to that size, before it is halted.

## What was left

Once rewinds have cut off three times the limits, the rest counts again. `answersUpToTheLimitCommitHoweverOftenTheyAreCutOff` is expected to fail.
A higher factor only moves that. A later rewind may come back to any cut-off call, and must not fetch its answer twice, so none can be dropped. They would have to stay in the store and be looked up on demand, which was not tried.

## Closed

That remainder was closed by [the rule of rewinds](../rewinds.md#the-limits): what is cut off and is no deed can be evicted. The test has lost its mark.
