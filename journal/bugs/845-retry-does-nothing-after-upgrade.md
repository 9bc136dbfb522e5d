# After an upgrade, `fermata retry` said "Retried 1." and sent nothing

Found by an outside review, on real nodes.

## How it showed

A keyed call used up its attempts under c80dc072. After the upgrade in place, a retry sent nothing. If the old node had flushed its state first, the command said that there was nothing to retry.

## Cause

A retry needs two notes that format 8 did not write: that the call is used up, and which event gave its failure to the program. A node that applies the old log again works out the first. But without the second it took the failure back and cut nothing off the journal, which went on delivering it.

## Fix

`OldFailures` works out both when a retry or a late post comes. A call is used up if its policy retries the status that closed it, it had no attempt left, and no post has left a receipt for that answer. Its event is found in the journal by its digest. The old release did not record when a call first left, so its key's lifetime is counted from the workflow's start.

The finder proposed to do this in `WorkflowConverter`. But that runs only when a worker first needs a workflow, never for a paused one, and not for those of c80dc072.

## Test

`OldFailuresTest`. The simulation runs one release only, and no fixture had a call that was used up.

## Cost

The first retry of such a call reads the whole journal at the home. It can pause as `key-expired` sooner than need be. Until then, `fermata show` may not list the call as `used-up`.
