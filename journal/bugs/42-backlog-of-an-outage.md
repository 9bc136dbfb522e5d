# 42. While one shard is down, healthy nodes accept work until they die

## How it shows

Workflows that each put 30 KB on a shard that is down are all accepted. At about 30,700 on a heap of 1 GB their healthy home exited, and again after its restart.

## Cause

A committing workflow's parts stay in `Attempts` and `Coordinator`, and a restart loads them all. An attempt with no hold never times out, and admission does not see it.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsIT.healthyNodesOutliveAShardsOutage`, which is expected to fail. It runs [outage_backlog.py](../../verification/reproductions/outage_backlog.py) on real nodes, and is reported as skipped if the bug does not show. Its heap is smaller than a real one, to save time.

## Suggested fix

Count open attempts in bytes, and refuse starts above a bound. Park a workflow on disk while it needs a shard without a leader. Bugs 41, 42 and 45 to 50 are one class, and one budget in bytes for each node would serve them all.
