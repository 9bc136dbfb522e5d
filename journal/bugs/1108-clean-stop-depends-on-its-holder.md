# 1108. A clean stop could be worse than a kill

**Fixed:** no peer holds tokens any longer, so a stop without a store keeps its mark. See [proving disks](../proving-disks.md), and `EvictionsTest.andTheLossOfAllWhoWereUpAtThatStop`. The rest of this page is from before that.

**Who found it.** The simulation, in seed 730101954 at `5ddb48be`. It is what [898](898-token-and-holder-wait-for-each-other.md) left.

**How it showed.** Two of five are down, a third stops cleanly, its holder loses power, and all but one return. With its mark the third would have made a proven majority.

**Cause.** A node cannot know at its stop whether a reboot follows. If too few are left to admit it, it gave up its mark for a token with one holder.

**Fix.** It leaves the token with all who are up. A disk that has never been without its machine's mark needs any one of them. Every other disk needs all, and so does the proxy. So no two of those can both count.

**Tests.** `EvictionsTest.withTwoOfFiveDownACleanStopSurvivesThePowerCutOfAnother`, which is that seed's history, and `UNMARKED_DISK_NEEDS_ALL_HOLDERS` and `PROXY_NEEDS_ALL_HOLDERS` in `RulesTest`.

**Cost.** A node of five that is *evicted* while two are down now needs both of the others. Before, it needed a certain one, and could be lucky. A killed and rebooted node would wait there too. Three new fields, in format 10.

## What is left

C is down, B stops cleanly, A dies, and B and C start again. They wait, though a killed B would go on (`EvictionsTest.andTheLossOfAllWhoWereUpAtThatStop`, expected to fail).

| | First history | Second history |
| --- | --- | --- |
| 1 | C is down, and B stops. Its volume is copied. | C is down, and B stops. |
| 2 | The volume starts on another machine, and commits with A. Both are cut off. | A dies. |
| 3 | B starts on its first machine, from the copy, and meets C. | B starts on its machine, and meets C. |

B and C know the same in both, and must wait in the first. They can go on in the second only if step 2 of the first is forbidden. That step is the promise that a node may reboot while another is down, since it cannot tell a reboot from a start on a clone.
So the nodes alone can have one or the other, and reboots are the more common. A token store gives both (`withATokenStoreItSurvivesThatToo`).

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
