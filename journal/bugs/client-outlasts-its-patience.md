# The Java client went on long after its patience had run out

## How it showed

The independent check gave a client a patience of 5 s and a frozen node. The call failed after 16 s. Each further frozen node in its list would have added 15 s.

## Cause

A call tried every node once, whatever its patience.

## Fix

No try begins after the patience has run out, or 3 s later if a node is still untried. So a short patience still gets past nodes that are down.

A try that has begun is not cut short, so the check's own case still takes 16 s. That is meant: the patience is documented as the time after which the client stops *repeating*,
and one try may be a long poll, or a large body on a slow link. docs/java-client.md now gives both times.

## Test

`ClientTest.silentNodesAreNotAllTriedOncePatienceHasRunOut`.

## Cost

With a patience of under 12 s, a call whose first node is frozen fails as unknown, where it would have reached the next node after 15 s.

## Review

Not yet attacked.
