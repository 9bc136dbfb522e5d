# The Java client gave up a wait at its first fault

## How it showed

A tester of the clients and connectors stopped a node 15 s into a wait, with a patience of 10 s. The call ended as unknown, and no other node was asked.

## Cause

The fix of [an earlier bug](client-outlasts-its-patience.md) counted all time against the patience, also that for which a node had rightly held a poll.

## Fix

What a failed poll has waited comes off its wait, and not off the patience. So the repeat asks only for the rest.

## Test

`ClientTest.theTimeForWhichAPollWasHeldUsesUpNoPatience`, which failed before the fix.

## Cost

If no node answers, a wait ends as unknown after its own length and the patience together.
