# 60. Four of five replicas are up on sound disks, and nothing can be read

## How it shows

One of five replicas is gone for good. Another has a power cut 40 s later, and a third 30 s after that. The shard then waits for an operator.

## Cause

A replica that has rebooted counts again only once every member has been heard (`Admissions`), and only groups of three drop an absent voter (`MembershipChanger`). So each power cut costs a voter.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownClusterBugsTest.fourOfFiveReplicasServeAfterOnePowerCutAtATime`, which is expected to fail.

## Suggested fix

Drop an absent voter in groups of five too. An old disk must still never vote before it has caught up, so model the change first.
