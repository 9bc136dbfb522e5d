# 42. While one shard is down, healthy nodes accept work until they die

## How it showed

The outside review found it.

Workflows that each put 30 KB on a shard that is down are all accepted. At about 30,700 on a heap of 1 GB their healthy home exited, and again after its restart.

## Cause

A committing workflow's parts stay in `Attempts` and `Coordinator`, and a restart loads them all. An attempt with no hold never times out, and admission does not see it.

## Fix

Open attempts are charged to the node's `MemoryBudget`. When their share is spent, a home refuses the append of an attempt for a shard at which it already has 256 KiB open. The workflow leaves its worker, and only its id stays in memory (`DeferredWorkflows`) until that shard has room. Healthy shards go on. When the ids fill their share too, starts get 429. What a restart loads is bounded, since the refused attempts were never logged.

This left the workflows that wait to *read* from the shard, and a backlog that an earlier version has logged. [Both were fixed later](memory-beyond-the-budget.md).

## Test

`MemoryBudgetTest.commitsForAShardThatIsDownWaitInTheStoreAndThenStartsAreRefused`.

## Cost

A deferred workflow is replayed from its last append. A home with a full backlog refused all starts, also those that need only healthy shards, which became [bug 97](97-full-backlog-refuses-bystanders.md). No format or protocol changed.

## Review

A second reviewer ran the simulation, with its faults, 178 times with a budget for a heap of 4 KiB to 512 KiB. No run failed, and no account fell below zero. Charges left over at the end were not checked.
The share of attempts was spent in some runs. That of deferred workflows never was, so the refusal of starts has not met faults.
