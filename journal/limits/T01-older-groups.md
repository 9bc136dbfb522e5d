# T1. Lost disks are counted by older groups too

**Fixed by giving up the first column below:** without a token store such a group waits for an operator. See [proving disks](../proving-disks.md), and `OldDisksTest`. The rest of this page is from before that.

We looked for a history in which one bad disk, and no other fault of a disk, loses a commit of a group of three or five. We found none: the rules in
[old disks](../old-disks.md) and [machines and node ids](../identity.md) close each one that we know. That is reasoning and simulation, not a proof. What is left
takes a second fault on a machine that is no replica today, and each case looks just like one in which the group must go on.

| The group must go on | It loses a commit | Who sees no difference |
| --- | --- | --- |
| A, B and C are the group. C is paused. A and B reboot, or A reboots and B is wiped. | While C sleeps, D and E replace B and C, and commit with A. Then D and E are cut off, A returns on its disk from before, and B on its old disk or a blank one. | A, B and C. Their disks and messages are the same, and none has heard of D or E. |
| The group has the voters A and B. A reboots, and B is wiped. | The group has since moved on from B. A returns on the disk from that time, and B, blank, learns the cluster from A. | A and B. |
| A and C commit nothing more. A reboots, and C is wiped. | A's disk is copied. A and C commit. A is cut off, C is wiped, and a twin starts on the copy. | The twin, B and C. |

In the first column the loss is a minority's, so promise 1 demands that the group serves. A group that had one voter is [bug 5](../bugs/05-old-disk-of-a-lone-voter.md).

| Tried on paper | Why it does not help |
| --- | --- |
| Ask the control group who the members are | It has moved in the same way, and its old members answer. |
| A unanimous vote also hears every node of the view | D and E joined later, so no old disk names them. And a dead spare node would stop every group after a power cut. |
| Remove no member until it has confirmed that | A dead node is then never replaced. And B's old disk has forgotten that it confirmed. |
| Grow to five only once all former members have confirmed that they left | The group stays at three, where the same two disks lose the same commit. |

An operator can rule it out: never start a machine again under the id of a node that has left, and never run two machines with one id.

`AssumptionsTest.anOldDiskLosesNothingThoughTheNodesThatHaveLeftReturnWithTheirs` plays the first row, and is expected to fail.
