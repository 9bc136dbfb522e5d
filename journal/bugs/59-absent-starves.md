# 59. A transaction with `absent` starved on a busy channel

## How it showed

The outside review found it.

Beside 1,200 puts a second, `absent` on that channel was rewound a thousand times, and its client got 503 in place of `no-match`.

## Cause

`absent` was a count, which claims the exact number. An abort had to find the same number again at its position.

## Fix

It claims only that there is at least one, or none. A workflow's count does claim its number, and now gets a turn ([58](58-slow-workflows-starve.md)).

## Test

`StarvationTest.absentIsRefusedAtOnceOnAChannelThatKeepsGrowing`.

## Cost

None. The journal's form is unchanged.

## Review

A second reviewer read the change, and found no fault in it. The claim on a busy channel was read only. A transaction with 3,000 `absent` conditions
ended as `internal-error` when it was run, as it did before this fix.

Another reviewer let six transactions race to put a tuple if it is absent, 120 times, on a busy channel of three nodes of which one was killed and restarted. Each time one committed, and five got `no-match`.
