# Under a standby, a pulled service with a low rate got no calls

## How it showed

An outside review of the workers and clients, on real nodes found it. At four calls a minute, a worker got 503 again and again.

## Cause

After the cut, each try of a claim queued for a turn of the rate. The turns went to tries that had ended long before.

## Fix

In `DeedGate`, all who ask about one grant share one turn.

## Test

`PullTest.aClaimThatIsRepeatedKeepsItsTurnOfALowRateUnderAStandby`.

## Cost

None.

## Wrong guesses and what is left

A call under a standby still takes two turns, one for its grant and one after the cut. So such a service gets half its rate, pushed or pulled.
