# Three of five lose power, and one never returns

**Verdict: the nodes alone cannot go on safely. They name the node that they wait for, and a blank one under its id brings all data back.
With a token store they go on by themselves, if the first two had been down for 30 s.**

## The problem

[Two checks](../checks/2027-01-08-night.md) played this on real nodes. D and E lose power. Later C loses its power and its disk, and D and E return.
Four of five are up, only one disk is lost, and nothing is served. A and B are proven, and D and E need three proven witnesses, or a vote of all five.

## The two histories

| | First history | Second history |
| --- | --- | --- |
| 1 | D and E are cut off and killed, and their disks are copied. A, B and C go on. | D and E are cut off, and lose power. A, B and C go on. |
| 2 | A and B are cut off. D and E start with their marks. C, D and E acknowledge a write. | C is destroyed. |
| 3 | C is cut off. D and E boot from the copies. | D and E boot from their own disks. |
| 4 | A, B, D and E meet. | A, B, D and E meet. |

A and B hear nothing in step 2 of either. D and E have the same disks in both, and no memory. So the four know the same, for as long as C stays cut off.
The first history has two old disks of five, which the promises cover, and only C has the write. So the four must wait in the first, and therefore in the second.

The only way out is to make step 2 of the first impossible, or to have it leave a trace. But C, D and E are a majority there, with sound disks, on machines that never rebooted.
They cannot tell whether A and B are cut off or destroyed, so they must go on. And their only other disk is C's.

## The candidates

| The four go on if | What breaks it |
| --- | --- |
| C has been silent for long, or D's and E's disks show no damage | The first history, with a longer cut. An old copy is undamaged. |
| Four of five agree | The first history has four. |
| A was the leader, and knows that D and E acknowledged nothing more | A hears nothing of step 2. |
| D's and E's logs end just where A last saw them end | So do the copies. |
| D and E say when they last ran, and when they booted | The first is on the copy, and the second is the same in both. |
| A, B and C have dropped D and E, so that A and B are a majority | A commit is then on A and C alone, and losing those two of five loses it. |
| The log names A, B and C as survivors, and a quorum needs two of them | Safe, and [once built](../evictions.md#five-that-have-lost-a-zone). But if A and B are destroyed and D and E return, three sound replicas wait, with no power cut at all. It only moves the stall. |
| A commit takes four disks | Any two nodes that are down stop the group. |
| Only one disk of five may be old | That is a weaker promise, and two volumes that are restored together would lose a write unseen. `--trust-disk-after` is there for those who choose it. |
| **The survivors are named, and an outside store says once who may go on** | Nothing: step 2 must first have the store void the naming, and that is the trace. This is `--token-store`. |
| Every election is recorded in that store | Not built. It would also cover three that fail at once, unless one of them led. But every failover would then need the store. |

## What was done

- The status used to say "waiting for a leader", and listed every voter whose vote it lacked. On D and E that included A and B, which refuse their shorter logs. Now each of the four names only the silent one, and the cure.
  Groups of three say the same in the cases of [T3](T03-power-cut-of-a-whole-group.md) and [T4](T04-reboot-after-a-death.md).
- `ThreeOfFiveTest` plays both histories on the real code, with and without a token store. In the first, trusting the two disks loses the write, and waiting keeps it.
- The audit's scene [now demands the wait, the message and the cure](../changed-tests.md#three-of-five-lose-power).

The blank node is the operator's word that C's disk is lost. In the first history that makes three lost disks of five, which no promise covers.
