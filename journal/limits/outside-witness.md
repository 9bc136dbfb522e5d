# An attempt to refute the assumptions

A model that wrote none of the proofs tried to refute each, on paper. It took no price for a proof.

| Assumption | Its verdict | What followed |
| --- | --- | --- |
| Older groups, [T1](T01-older-groups.md) | Holds for the nodes alone, by its first row. Refuted with a token store. | Fixed, as bug [1255](../bugs/1255-store-knows-no-members.md) |
| Restored memory, [T2](T02-restored-memory.md) | Holds. A hypervisor's generation id could narrow it. | |
| A power cut of all, [T3](T03-power-cut-of-a-whole-group.md) | Holds for the nodes alone. With a store it is a choice. | See below |
| A death and a power cut, [T4](T04-reboot-after-a-death.md) | The same. But with a store, most of the 30 s are not proven. | Fixed, as bug [1256](../bugs/1256-survivors-are-named-late.md) |
| [Three of five](T04-three-of-five.md) | Holds for the nodes alone, if the two are cut off before they die. Peers can tell a kill from a power cut. | The proof says so now |
| A late keyed call, [T7](T07-late-keyed-call.md) | Holds. | |
| A report after a restore, [T15](T15-ending-below-a-backup.md) | Holds. A backup below the oldest open snapshot would lack commits from before it began. | |
| [Two restores](../bugs/27-feed-after-restores.md#why-a-chance-remains) | Some chance remains. Its size is a choice, and the offsets need only be near each other. | The promises say so now |
| An only replica | Holds for an old copy on a single node without a store. Refuted for a damaged last write, and for several nodes. | [1254](../bugs/1254-damaged-last-write.md) is fixed, and [5](../bugs/05-old-disk-of-a-lone-voter.md) stays a known bug |

## What a token store could change

T2, T3 and T4 each have a history in which a majority, on sound disks, acknowledges a write that the others never hear of. If the store is unreachable during that step, it holds the same bytes in both histories.
So it can tell them apart only if such a majority waits for it. No design avoids both waits. Fermata lets a majority that is running go on without the store, and needs the store only after a second failure or a clean stop.
The same goes for a single node, whose every commit would have to wait for the store.

## Two arguments of ours that were wrong

- That the same holds for T1. Its history needs a change of members, and nothing promises one without the store.
- That an only replica among several nodes has no fix, since its node may hold the control group too. That group could have three voters, and witness each commit.
