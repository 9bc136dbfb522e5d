# `fermata down` killed a node that was still stopping

## How it showed

`RebootIT` stops all three nodes under load, and starts two of them again as after a reboot. It had passed every full run on our machine, and then failed on a slower one. On a crowded machine it failed at the first try.
The logs showed two nodes leave their tokens within half a second. The third never logged its stop.

## Cause

The third had answers from services that no home could record any more. A node waits up to 20 s for that, since a home may only be electing, and leaves its tokens afterwards.
The manual gives a node 30 s to stop, and so did the stop of one local node. But `down` had a limit of its own, 10 s, and then sent SIGKILL.

## Fix

One limit for both, above the node's own.

| Other options | Why they lost |
| --- | --- |
| Give up the answers once no group has had a leader for some seconds | It is a guess. In a partition that heals, it would lose the answer of a once call that is kept today. |
| Leave the tokens first | A replica that has left its token acknowledges nothing, and the home may need it to record those answers. |

## Test

`RebootIT.downLetsTheLastNodeLeaveItsTokens` forces that order, and failed before the fix. The test that found it is unchanged.

## Cost

`down` under load can take 24 s, where it took 10.
