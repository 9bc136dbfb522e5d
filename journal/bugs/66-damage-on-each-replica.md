# 66. Damage on each of three replicas stops a shard for good

## How it shows

A different tuple is damaged on each replica. Once all three have been read, nothing on the shard can be read or committed. Damage on two replicas is repaired.

## Cause

A repair copies everything from one peer, fails at that peer's damage, and begins again (`CopySender`, `Replica`).

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsIT.aShardOutlivesDamageOnEachReplica`, which is expected to fail. It runs [damage_on_each_replica.py](../../verification/reproductions/damage_on_each_replica.py) on real nodes, and is reported as skipped if the bug does not show.

## Suggested fix

Let a copy go on from another source at the same index.
