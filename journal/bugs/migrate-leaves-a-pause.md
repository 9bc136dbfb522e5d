# `migrate` succeeded, and left a workflow paused without saying so

## How it showed

A tester of the operator's tools paused all workflows, made a deploy, rolled it back, and migrated them. They stayed paused, though the command's help says that it resumes them.

## Cause

Only a workflow that is moved is resumed.

## Fix

The command names each workflow that needs no migration and is still paused by hand, and fails. It does not resume it, since that pause may have been meant for something else.

## Test

`RepairIT.aBugIsFixedInWorkflowsThatAreParkedOrPaused`, which failed before the fix.

## Cost

`migrate --all` now exits with 1 while such a workflow exists.
