# After all addresses changed, the cluster never started

## How it showed

The outside review found it.

After a power cut three nodes came back at new addresses, with two of them as seeds. Nothing could be read, and a node said that another
machine was up under its id.

## Cause

Nodes dialled only the addresses in their saved view. That view cannot change without an election, which after a power cut needs every voter.
And two nodes that are not seeds had no way to hear of each other.

## Fix

While its view is not current, a node dials a member at random either where the view says or where that member's last hello said. Answers to
gossip pass on the new addresses that the sender has heard, and the asker goes there to say hello. The message about another machine now
names both possible causes.

## Test

The node's `TransportTest.aSeedThatHasMovedIsDialledWhereItWasFound`, and `MovingTest.nodesThatHaveAllMovedFindEachOtherThroughOneSeed`. Both failed before.

## Cost

Format 7: one field in gossip. Before that format is on, nodes that are not seeds do not hear of each other.

## Review

A second reviewer rotated all and half of the addresses among real nodes with one seed, and moved all with one replica. It held. Six real nodes with one seed also found each other.
