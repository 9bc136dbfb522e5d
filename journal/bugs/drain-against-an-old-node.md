# `drain` failed with a puzzling error during an upgrade

**Gone with the old formats:** a cluster no longer has nodes of two releases.

## How it showed

A tester of the operator's tools ran the new command against a node of ed741bd2, and got "This path takes only PUT, DELETE". The drain went on.

## Cause

The command polls a path that old nodes lack.

## Fix

It says that the drain goes on, and how to follow it. It still cannot wait there: an old node's overview can show no replica too early, and repeating the request could overrule an `--undo`.

That is the rest of [bug 3](03-drain-during-resharding.md) in the README. A command that fails is better than one that says too early that a node may go.

## Test

`DrainCommandTest.itSaysThatTheDrainGoesOnIfTheNodeIsTooOldToTell`, which failed before the fix. `itAlsoWaitsAtANodeThatHasNotBeenUpgraded` is expected to fail.

## Cost

None.
