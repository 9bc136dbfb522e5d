# 71. A node that was never admitted was stranded

## How it showed

Seed 9130921 at `ed741bd2`: a new node got a view from the cluster's only member, and their link broke before it was admitted. That member was drained, and the new node never joined. It holds no data. It has not shown on real nodes.

## Cause

The new node asked only its seeds and the nodes of its view (`Membership`), and no other member had heard of it.

## Fix

A member that is asked for its view by a node that the view does not list names that node to the other members, for ten minutes from when there are any (`Newcomers`). They send it gossip for as long again, which makes it fetch their view.
Entering it in the view at once lost: a node that never comes back would then hold up upgrades, and the reboot of a lone voter.

What is left: members keep this only in memory, and only for that time. A node that stays unreachable until they have restarted or given up, and until all whom it knows have left, is still stranded.
It is then in the place of one that was started with dead seeds, and needs a live one. It holds no data. Saving the addresses would cure the restarts, and has not been tried.

## Test

`NewcomerTest`, whose two cases of joining failed before the fix. A third, with a restart, is expected to fail.

## Cost

One new field of gossip, in format 8. Up to four small packets a second from the member that was asked, and one from each other member, while a new node is not admitted.

## Review

A second reviewer found what is left, with a restart of either member and with a cut of over ten minutes. It held when the new node itself was down meanwhile.
