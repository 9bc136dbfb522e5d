# 71. A node that was never admitted was stranded

## How it showed

Seed 9130921 at `ed741bd2`: a new node got a view from the cluster's only member, and their link broke before it was admitted. That member was drained, and the new node never joined. It holds no data. It has not shown on real nodes.

## Cause

The new node asked only its seeds and the nodes of its view (`Membership`), and no other member had heard of it.

## Fix

A member that is asked for its view by a node that the view does not list names that node to the other members, for ten minutes from when there are any (`Newcomers`). They send it gossip for as long again, which makes it fetch their view.
Entering it in the view at once lost: a node that never comes back would then hold up upgrades, and the reboot of a lone voter.

A node that none of its seeds could name to a lasting member, because they all stopped first, is in the place of one that was started with dead seeds. Nobody can know of it, and it needs a live seed.

## Test

`NewcomerTest`, whose two cases of joining failed before the fix.

## Cost

One new field of gossip, in format 8. Up to four small packets a second from the member that was asked, and one from each other member, while a new node is not admitted.

## Review

Not yet reviewed.
