# Two commands acted on more than was meant

## How it showed

A tester of the operator's tools found both.

1. `discard ID`, which the guide gives for a failed call, also dropped that workflow's pending calls to other services.
2. `cancel --all --program ""`, as from an unset shell variable, cancelled everything.

## Cause

1. Without `--key`, the command asked for all undelivered calls.
2. An empty filter counted as none.

## Fix

1. It refuses a workflow that has pending calls, unless `--key` or `--pending` is given. The HTTP request is unchanged, and its description was true.
2. An empty filter is refused.

## Test

`ResolvingAllIT.pendingCallsAreDiscardedOnlyOnRequest` and a line in `InspectionIT.workflowsAreStartedListedAndCancelledInBulk`, which failed before the fix.

## Cost

`discard ID` inspects the workflow first. A script that relied on either needs a change.

## Review

A tester of this fix found that `discard` and `resend` still took an empty `--key` or `--service` for none. They now refuse both.
