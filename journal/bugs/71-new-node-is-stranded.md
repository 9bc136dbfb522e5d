# 71. A node that was never admitted was stranded

**Fixed, [in two steps](#the-second-step).**

## How it showed

The simulation found it.

Seed 9130921 at `ed741bd2`: a new node got a view from the cluster's only member, and their link broke before it was admitted. That member was drained, and the new node never joined. It holds no data. It has not shown on real nodes.

## Cause

The new node asked only its seeds and the nodes of its view (`Membership`), and no other member had heard of it.

## Fix

A member that is asked for its view by a node that the view does not list names that node to the other members, for ten minutes from when there are any (`Newcomers`). They send it gossip for as long again, which makes it fetch their view.
Entering it in the view at once lost: a node that never comes back would then hold up upgrades, and the reboot of a lone voter.

Each member saves these addresses in its data folder, and begins the ten minutes again after a restart. The member that is asked gives out its view only once the address is saved.

What is left: a node that stays unreachable until the members have given up, or until all who heard of it have left or lost their disks, and until all whom it knows have left, is still stranded.
It is then in the place of one that was started with dead seeds, and needs a live one. It holds no data.
Members cannot tell it from a node that is gone for good. So a cure would call such addresses for ever, and hand them on to each new member. That was not tried.

## Test

`NewcomerTest`. Two cases of joining failed before the fix, and two with a restart failed until the addresses were saved. One with a long cut is expected to fail.

## Cost

One new field of gossip, in format 8. Up to four small packets a second from the member that was asked, and one from each other member, while a new node is not admitted.
One new record, `node/newcomers`, also in format 8. A new node waits for one sync more to get its first view.

## Review

A second reviewer found that the first fix failed with a restart of either member, which is cured, and with a cut of over ten minutes. It held when the new node itself was down meanwhile.

## The second step

For a while the rest was called a limit, since members cannot tell a stranded node from one that is gone. But they need not. They now keep the latest 64 addresses for good, tell each new member, and after the ten minutes call each once a minute.
We had feared that this would draw in a stranger at such an address. It does not: a blank node is only offered a view if one of its seeds is a live member.

The test with the long cut passes, and so does one in which all who first heard of the node have left. It costs two small packets a minute from each member while an address is known, and a map in place of a list in format 10.
