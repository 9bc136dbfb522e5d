# 60. Four of five replicas are up on sound disks, and nothing can be read

## How it showed

The outside review found it.

One of five replicas was gone for good. Another had a power cut 40 s later, and a third 30 s after that. The shard then waited for an operator.

## Cause

A replica that had rebooted counted again only once every member had been heard (`Admissions`). So with one gone, each power cut cost a voter.

## Fix

From format 8 on, a group of five admits a voter once three *other* proven voters have stored its fence. Nobody is dropped.

Everyone had to be heard because the silent voter might count a vote that the newcomer has forgotten, or that its old machine gives.
But any three voters include one of the three that have the fence, and every vote carries its voter's fences. So:

- A candidate discards the votes that a later vote shows to be fenced (`FENCED_VOTES_ARE_DISCARDED`). The counter of positions did so already.
- Fences travel with each change of members and each copy (`CHANGES_CARRY_FENCES`). Otherwise an old machine could learn that the group
  has shrunk to three, and have a majority with the one voter that missed its fence.

With several old machines in one quorum, take the one that was replaced first. One of its three witnesses is in that quorum, as the
incarnation that stored the fence or as a later one, which was given the fences when it was admitted.

The same majority also ends an admission that began with a unanimous vote, if a voter dies meanwhile.

A learner no longer waits for a voter that is leaving, so a replacement is promoted before a dead voter is dropped ([T6](../limits/T06-one-voter-short.md)).

Dropping the absent voter, as groups of three do, was the other option. It would have brought [bug 61](61-dropped-voter-cannot-stand-in.md) to groups of five, and would help only after 20 s.

## Test

`MinoritiesTest.fourOfFiveReplicasServeAfterOnePowerCutAtATime`, which was the expected failure, and `RebootTest.fourOfFiveGoOnThroughOnePowerCutAtATime`.
Each new rule has a story in `RulesTest` that goes wrong without it. No story covers the fences on a copy.

[Five.java](../experiments/model/Five.java) searches 3 million states with two replaced machines that go on running. It finds no lost write, and finds one for each
of three planted mistakes ([results](../experiments/model/five.txt)). It has two terms and no changes of members. The replication simulation passed 400 seeds of each kind, old disks and twins included.

## Cost

Format 8, since an older build counts fenced votes. A few bytes on rare messages.

A group still waits if fewer than three of its five voters are proven and up, and one is silent. [No fix is possible for that](../limits/T04-reboot-after-a-death.md).

## Review

A second reviewer ran 60 random walks of whole clusters through kills, wipes and power cuts, and by reading tried twins, wiped witnesses and stop tokens. It held.
