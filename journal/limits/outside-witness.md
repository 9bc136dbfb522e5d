# A token store lifts none of the assumptions about disks

The proofs of [T1](T01-older-groups.md), [T2](T02-restored-memory.md), [T3](T03-power-cut-of-a-whole-group.md), [T4](T04-reboot-after-a-death.md) and [three of five](T04-three-of-five.md)
speak of the nodes alone. They also hold with a token store, or with any other witness outside the group.

Each has one history in which a majority, on sound disks, acknowledges a write that the others never hear of. Let the witness be unreachable during that step, in both histories.
The majority must still acknowledge the write, since a shard with a sound majority goes on. The witness then holds the same bytes in both histories, and cannot tell them apart either.

So a witness could only end those waits if the group stopped without it whenever one voter is missing. That is one wait for another.
What a store can do is settle a choice that the group has prepared in its log, as with [survivors](../evictions.md#five-that-have-lost-a-zone). The price there is the same: the majority that did not prepare it needs the store.

## An only replica among several nodes

A shard has its only replica on A, and so has the control group. That is usual once there are more shards than nodes.

| | First history | Second history |
| --- | --- | --- |
| 1 | A is cut off from the other nodes and from the store. Its disk is copied. | The same. |
| 2 | Nothing is written. | A client's put reaches A. A is all of the shard and all of the control group, so it must acknowledge the put: workflows that need no missing shard carry on. |
| 3 | A has a power cut, and boots from its own disk. | A boots from the copy. |
| 4 | The network heals, and another client reads. | The same. |

Every disk, every memory and the store are the same in both. In the first the cluster is whole and must answer. So it answers in the second, without the put.

Placing the control group on a node of its own does not help, since the same histories can be played with both nodes. In every design, the nodes that a commit needs can be cut off together and rolled back together.
And no design keeps the put, since its only copy is gone.

So the assumption cannot be dropped. It could be narrowed: if only the shard's node is rolled back, a control group elsewhere could have witnessed the put. That is [bug 5](../bugs/05-old-disk-of-a-lone-voter.md).
