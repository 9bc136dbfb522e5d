# A migration took a join and a choice for the same match

Found by a model that wrote none of the code, on real nodes.

## How it showed

A fix changed `a.or(b)` to `a.and(b)`, and the migrated workflow paid with one signature of two. The other way round, a choice took both tuples, or committed as empty beside a tuple that was always there.

## Cause

An event's digest covers each want, but not its alternative, and the replay applied the recorded finding unseen.

## Fix

Digests are stored, so they stay. `Alternatives` checks the finding itself: its picks serve one whole alternative, and each earlier one has a shortage. That holds in every replay, so `Recording.replaysWith` fails too. A first idea was to ask only for some ceiling in each earlier alternative. But two equal wants of a join share one ceiling, which proves nothing about either alone.

The same reading showed that nothing checked the private channels of a match that also involves the space, since they make no claims. A migration now tries those too.

## Test

`MigratedMatchesTest.aJoinAndAChoiceAreOtherMatches` and `aChoiceNeedsThePrivateTuplesThatItHad`. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

A pass over the finding, for each replayed match of several wants.
