# A new label made the next approval pause a workflow that had counted

Found by a tester, on real nodes, with no fault.

## How it showed

A purchase counted, mailed its approver, and was migrated to code with one more label. The approval then paused it as `conflict`, although the manual allows new labels.

## Cause

The migration cut the journal at the count. The rerun had to say again what the old program had said, and with the new label it never did.

## Fix

There is no cut at an unchanged count. See [4022](4022-harmless-migration-pauses-approved.md). Where a cut stays, it removes an output and seals the workflow, with or without a new label.

## Test

`MigratedApprovalsTest.aNewLabelLeavesTheNextApprovalValid`.

## Cost

None.
