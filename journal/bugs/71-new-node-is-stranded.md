# 71. A node that was never admitted is stranded

## How it shows

Seed 9130921 at `ed741bd2`: a new node got a view from the cluster's only member, and their link broke before it was admitted. That member was drained, and the new node never joined. It holds no data. It has not shown on real nodes.

## Cause

The new node asks only its seeds and the nodes of its view (`Membership`), and no other member has heard of it.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownClusterBugsTest.aNewNodeJoinsThoughTheOnlyMemberThatItKnewHasLeft`, which is expected to fail.

## Suggested fix

Record a node in the view before it is given one, so that other members seek it. Until then, restart it with a live seed.
