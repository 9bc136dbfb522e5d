# 61. Two of three replicas are up on sound disks, and nothing can be read

**Fixed:** no absent voter is dropped any longer. See [proving disks](../proving-disks.md), and `MinoritiesTest.itAlsoDoesIfItReturnsOnlyAfterTheOtherIsLost`. The rest of this page is from before that.

## How it showed

The outside review and the first independent check both found it.

1. One node was down for 30 s under load, and returned. A second was lost while the first caught up.
2. One node was down for 35 s. Then a second was lost, and only then did the first return.

Both times the shard waited for an operator.

## Cause

A group of three drops a voter that stays away, so that another can reboot alone (`MembershipChanger`). The dropped one was promoted again only once it had caught up.

## Fix

A group of two now promotes a learner with a proven disk at once (`mayVoteAtOnce`). It needs two votes before and after, so the laggard delays nothing,
and to Raft it is a voter that is behind. The models never required a promoted learner to have caught up. That takes two commits, or about 0.2 s, and fixes the first case.

## What is left, and why no fix is possible

In the second case one of two voters is gone, and cannot agree to the promotion. Let the voters be A and B, with C dropped, and suppose that A could go on with C alone.

| | First history | Second history |
| --- | --- | --- |
| 1 | C stays away, and is dropped. | The same. |
| 2 | B is cut off. A goes on with C, and acknowledges a write. | B is cut off. Nothing is written. |
| 3 | C is cut off. A's machine boots from a copy of its disk that was made after step 1. | C is gone for good. A has a power cut, and boots from its own disk. |
| 4 | A and B meet. | A and B meet. |

At step 4, A's disk and all that B has ever seen are the same in both. In the first history, which has just one old disk, they must wait, or the write is lost.
In the second they must go on: that is the promise that a node can reboot while another has been down for 30 s. Timing does not tell the two apart,
as nothing is assumed of clocks, and a reboot may take any time.

So for each of the two voters, a group can allow either that it reboots while C is away, or that it goes on with C without the other. It cannot allow both.
Allowing one thing for A and the other for B only changes which failures stop the group.
Fermata keeps the reboot. A node that has been away for 20 s has often rebooted itself, and could then [not stand in](../limits/T04-reboot-after-a-death.md) even if it had kept its vote.

The cure is a blank node under the lost id. That tells the group what it cannot find out, that this disk is lost and not just silent. It trusts no disk, and loses nothing.

## Test

`RebootTest.aDroppedVoterOnAProvenDiskIsTakenBackBeforeItHasCaughtUp` fails without the fix. `MinoritiesTest.aBlankNodeCuresALossWhileAnotherIsDropped` shows the cure.
`AssumptionsTest.aNodeThatWasAwayForLongMakesAMajorityWithOneThatStayed` is the second case, and is expected to fail.

## Cost

None. A node whose machine has rebooted must still catch up before it is taken back.

## Review

A second reviewer found that, merged with another change, it also promoted a blank learner. That is fixed (`RebootTest.oneOnABlankDiskIsNot`).
It held when either other voter was lost at nine moments of the catching up. The reviewer also checked the argument above, and those of T3 and T4.

Another reviewer let a dropped voter return on its own, an old or an empty disk, among crashes, power cuts and cuts, in about half of [500 random series](44-return-needs-double-disk.md#review). No write was lost, and each group with room became whole.

## With a token store

A group of three then drops nobody. Its log names the two that are left as [survivors](../evictions.md#five-that-have-lost-a-zone), and the first candidate that is stuck gets the store's verdict.
If that upholds the naming, the two are unanimous by themselves, as a group of two is. If it voids it, either goes on with the third. So step 2 of the first history leaves a trace.
Every new leader names them anew, since a candidate that lost may have used the verdict up. A voter is dropped only if its replacement has caught up, for the moment of that one's admission.

The first version had two holes, [1250](1250-proxy-for-one-of-two-survivors.md) and [1251](1251-absentee-leads.md).

Never dropping a voter would fix the second case without a store too. It lost, since a node that is dead for days would then leave its groups one power cut from a stall, against a promise of today.

`TwoSurvivorsTest` and `EvictionsTest.withATokenStoreEitherOfTwoThatFailedLongApartMayReturn` are its tests. It costs this: with a store, a power cut while one is away now needs the store to answer.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
