# 1020. An unsent after-commit call goes out under an expired key after a restore

## Who found it

Nobody met it. The journal's own notes listed it as left open.

## How it showed

A call that a backup had as unsent was sent two days later, though the old cluster may have sent it at once.

## Cause

Its key's lifetime began with its first send in the new cluster.

## Fix

For a marked workflow the key ages from its commit, or from its last attempt in vain. An older record has no time of its commit, so its last answer or its start counts.

## Test

`RestoredDeedsTest.theKeyOfAnUnsentAfterCommitCallAgesWhileItIsOnlyInABackup`.

## Why the simulation missed it

It restores seconds after the backup.

## Cost

A time in the record of each workflow with such calls. The age of a backup can only be told by wall clocks.
