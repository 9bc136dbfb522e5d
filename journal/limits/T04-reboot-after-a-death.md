# T4. One node dies, and another has a power cut within 30 s

**Verdict: fixed for five replicas ([bug 60](../bugs/60-power-cuts-with-one-of-five-gone.md)). No fix is possible for three.**

| | First history | Second history |
| --- | --- | --- |
| 1 | A is cut off for a moment. B and C elect a leader, and acknowledge a write. | A is cut off for a moment, and C dies. Nothing is written. |
| 2 | B boots from a copy of its disk that was made before step 1. C is cut off. | B has a power cut, and boots from its own disk. |
| 3 | A and B meet. | A and B meet. |

A and B know the same in both. The first history has one old disk, and going on would lose the write. So they must wait in the second too.

They can go on only if B has promised A, before its power cut, that it commits nothing with C alone. A stop token and the dropping of C are such promises.
A shorter wait before the drop would narrow the gap, but never close it, and would make [T5](T05-dropped-voter.md) more frequent.
A group that always made that promise would stop whenever A is down.

The same two histories stop a group of five in which only two voters are proven and up, and one of the others is silent. Those three may have committed without the two ([the proof](T04-three-of-five.md)).

**The cure** is that of [T3](T03-power-cut-of-a-whole-group.md): bring C back, or start a blank node under its id. `MinoritiesTest` shows that all data is then readable.

`AssumptionsTest.twoOfThreeServeThoughOneRebootsJustAfterTheThirdHasDied` is expected to fail.

With a token store, five that have been two short for a while [survive a power cut](../evictions.md#five-that-have-lost-a-zone).
