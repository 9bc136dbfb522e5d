# Demands that exclude each other

In each case two histories look the same to the nodes that must decide, so no design meets both demands. Fermata meets the first.

## An only replica among several nodes

*A shard with a sound majority goes on*, and *an old disk of an only replica is noticed*. The cluster has one shard, on A.

| | First history | Second history |
| --- | --- | --- |
| 1 | A is cut off from all other nodes and from any store. Its disk is copied. | The same. |
| 2 | Nothing is written. | A client of A puts a tuple. A is a sound majority, so it acknowledges that. |
| 3 | A reboots on its own disk, and the cut heals. | A reboots on the copy, and the cut heals. |

Every node and store then holds the same bytes in both. A must serve in the first, so it serves in the second.
A witness would catch a put that was made with no cut, as in the test of [bug 5](../bugs/05-old-disk-of-a-lone-voter.md). That part is not proven, and stays a known bug.

## A token store that does not answer

*Old disks of members that have left lose nothing*, and *unproven replicas go on without the store if all are up*.

Take the two histories in the first row of [T1](T01-older-groups.md), and cut A, B and C off from the store in both. They know the same, and must wait in the second.

## A token store that is restored

*Any majority goes on after clean stops*, and *a store that is put back loses nothing*.

| | First history | Second history |
| --- | --- | --- |
| 1 | A, B and C stop cleanly. The store and B's disk are copied. | The same. |
| 2 | A is destroyed. | A and B start, and acknowledge a write. A is cut off. |
| 3 | B and C start on new machines. | The store is put back. C starts on a new machine, and so does B, on the copy. |

B, C and the store hold the same bytes in both. So the promises assume that a store keeps what it has confirmed.
