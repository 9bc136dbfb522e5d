# `init` created a cluster over the replicas of a node that had lost its view

## How it showed

A second reviewer flipped one bit of `node/node` in a cluster of one. The node said that it was in no cluster. `init` then succeeded with another number of shards, and reads lacked acknowledged puts.

## Cause

A node without a view counted as blank, whatever else its disk held.

## Fix

A node that has replicas but no view says so in its gossip, and `init` and `restore` refuse it. With other nodes it gets its view from a seed, as before.

What is left: a cluster of one cannot rebuild that record, though its control group's state holds the view. It waits, with its data untouched, for the file or for a restore.

## Test

`LostViewIT`, which failed before the fix.

## Cost

One field in gossip. It is sent only by a node without a view, which knows no format. An older build ignores it.

## Review

A second reviewer emptied a real node's record, removed its log, and asked another, blank node to found a cluster with it. That was refused with 409. Removing the record of one node of three showed [another bug](crash-at-joining.md).
