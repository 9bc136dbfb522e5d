# T3. After a power cut of all its nodes, a group waits for every voter

**Verdict: no fix is possible, and a cure that trusts no disk brings all data back.** A group of five no longer waits for every voter because of one lost disk ([bug 60](../bugs/60-power-cuts-with-one-of-five-gone.md)).

| | First history | Second history |
| --- | --- | --- |
| 1 | A is cut off. B and C acknowledge a write. | A is cut off. Nothing is written. |
| 2 | All lose power. B boots from a copy of its disk that was made before step 1. | All lose power. B boots from its own disk. |
| 3 | A and B meet. C is slow to boot. | A and B meet. C is gone for good. |

A and B have the same disks in both, and hear the same. The first history has one old disk, which is a minority, and going on would lose the write.
So they must wait in the second too. For five voters, let two lag, two have old disks, and the fifth be slow.
It is the same if B's disk is empty: C may hold the only copy of a write.

Only something that no copy can roll back, such as a counter in hardware, could tell the two apart.

**The cure** is to start a blank node under C's id. The group then knows that C's disk is lost, so B's is not old, or a majority of the disks would be lost.
All voters vote, and the best log wins. `fermata unsafe-trust-disk` works too, and is needed only if no machine is at hand.
If B's disk was empty as well, two of three disks are lost, which no promise covers.

`MinoritiesTest` shows both cures. `RulesTest` loses a write as soon as a disk is believed without proof (`DISTRUST_DISKS`).

`AssumptionsTest.twoOfThreeServeAfterAPowerCutOfAll` is expected to fail.

After *clean* stops, [a token store](../evictions.md#all-stop) lets any majority go on.
