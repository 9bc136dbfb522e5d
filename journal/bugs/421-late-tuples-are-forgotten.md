# 421. After 30,000 late tuples, a rewind gave one to the wait that had timed out

## How it showed

A wait timed out, 31,000 votes came, and a later match took them. A changed price rewound the workflow, which committed "in time". With 100 votes it is paused.

## Cause

Memos were evicted with the other unused entries of the call table, oldest first. The oldest says that a wait has timed out at all.

## Fix

The keys of these memos are marked, and are never evicted. From 30,000 on no further tuple gets a memo. A tuple without one then counts as late for every timeout that a rewind has undone, and pauses the workflow.

## Test

`LateCrowdTest`.

## Cost

Such a workflow pauses even where a call would have been proof. Each pattern that a wait has timed out on keeps its memo for the workflow's life.
