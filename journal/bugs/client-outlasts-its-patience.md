# The Java client went on long after its patience had run out

## How it showed

The independent check gave a client a patience of 5 s and a frozen node. The call failed after 16 s. Each further frozen node in its list would have added 15 s.

## Cause

A call tried every node once, and gave each 15 s, whatever its patience.

## Fix

No try begins after the patience has run out, or 3 s later if a node is still untried. So a short patience still gets past nodes that are down.

A try has only the patience that is left, but at least 2 s, on top of a poll's own wait. A body that keeps arriving is not cut off. The exception also says what a node had answered before.

## Test

`ClientTest.silentNodesAreNotAllTriedOncePatienceHasRunOut` and `aSilentNodeDoesNotHoldACallBeyondItsPatience`.

## Cost

With a short patience, a call that a slow node would have answered within 15 s now ends as unknown.

## Review

The first fix left a try uncut. The independent check held that this still broke the promise, and it was right.

A second reviewer gave a client a patience of 5 s. A silent node held it for 6 s. One that fell silent in the middle of a body held it for 21 s, and a silent one held an inspection for 81 s.
Another reviewer found that a node which froze in the middle of its answer still held a call for four times its patience. Silence now counts from the last byte (`TransportTest.aBodyThatStopsGetsOnlyOneMoreTimeout`).
They also saw `inspect` wait 81 s for a silent node. That stays: such work may rightly take over a minute, and the guide now says so.
