# 61. Two of three replicas are up on sound disks, and nothing can be read

## How it shows

One node is down for 35 s. Then a second is lost, and the first returns with its own disk. The shard waits for an operator.

## Cause

A group of three drops a voter that stays away, so that another can reboot alone (`MembershipChanger`). The dropped one counts again only after the others have taken it back.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownClusterBugsTest.aNodeThatWasAwayForLongMakesAMajorityWithOneThatStayed`, which is expected to fail.

## Suggested fix

Take a returning voter with a proven disk back at once, if that can be made safe. Or drop a voter only when that is needed.
