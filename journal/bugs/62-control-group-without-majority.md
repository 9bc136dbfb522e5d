# 62. Each shard keeps its majority, and nothing can be read

## How it shows

Three of seven nodes are lost, and each shard loses at most one replica. They are three of the control group's five, and no read or commit is answered.

## Cause

Every read and commit takes its position from a majority of the control group, which has at most five members however large the cluster is.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownClusterBugsTest.aShardThatKeepsItsMajorityCanBeReadWithoutMostOfTheControlGroup`, which is expected to fail.

## Suggested fix

None is known that keeps one serial order, and it has not been shown that there is none.
