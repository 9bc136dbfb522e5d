# 972. Another node's start erased a node's marks

**Who found it.** A model that wrote none of the code, by reading the fix of 895. Another showed it on real nodes.

**How it showed.** Two of three volumes were lost. One node ran for a moment in the other's folder, and that one then came back on a snapshot. The group went on without a word, where it should have said that most disks are gone.

**Cause.** `Marks.claim` cleared the marks of the folder's earlier node, so that swapped volumes would not pass for old copies. They were also the evidence against a real old copy.

**Fix.** They are put aside, and taken back when that node returns.

**Test.** `MarksTest.thatNodeFindsItsLatestOnesWheneverItReturns`. The simulation's machines each serve one node.

**Cost.** 64 KiB of shared memory for each node that has used the folder since the boot.
