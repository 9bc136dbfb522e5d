# A wait that had timed out was rewound for ever

No form of it was released.

## How it showed

`RandomWaitsTest` runs random scripts of timed takes, reads, joins and choices, in one or two branches, while tuples come and go. Five of its first 112 seeds never ended,
and used a whole core meanwhile. The simulation had missed it, since its timed waits are plain takes in one branch.

- A branch took a tuple, timed out waiting for a second one, and was cancelled. Or its sibling timed out.
- A timed choice, `a.or(b)`, timed out. An `a` came, which a later wait took, and then a `b`.
- Once in 700 seeds: an earlier match had a looser bound on the same pattern, and a cancelled branch took the spare copy.

## Cause

All broke one invariant: after a rewind for a false claim, the same read must come out differently, or claim something else.

- The allowance at the end was "what the workflow has taken". A cancelled branch's take stops counting, so its tuple was spare. But the rewind went to the timeout, where that take still hid it.
- The rewound choice passed over the late `a`, and got `b`. An alternative that is passed over claims strictly that it fails, and `a` was there.
- The two bounds were merged, under the earlier event. So the wait started again, and was never the read that was rewound to, which alone stops passing over that copy.

## Fix

- A wait never claims more than a `tryTake` in its place would. If takes from before it were dropped, the claim falls to the wait that the fewest copies would serve.
- A match that passes over an alternative is decided again with nothing withheld.
- Of two upper bounds, the lower keeps its event.

The first idea was to keep the dropped takes only when the workflow ends as `entangled`. That mended the sibling's case, and not the branch's own.

## Test

`TimedOutWaitsTest.whatACancelledBranchTookBeforeItsOwnTimeoutRewindsNothing`, `aChoiceThatIsServedAfterAllGetsItsFirstAlternative` and `aSpareCopyRewindsNoEarlierMatchThatIsStillTrue`, and `RandomWaitsTest`.

## Cost

Such a choice gets its first alternative, though that came late and a later wait had taken it. It happens only when another of its alternatives would serve it too, so that it cannot stay timed out.
To give it `b` would need a claim of its own for alternatives that are passed over, and a weaker promise.
