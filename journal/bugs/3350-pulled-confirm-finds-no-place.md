# A pulled confirm waited behind the calls that waited for it (3350, 3101)

## How it showed

An outside review of the workers and clients, on real nodes found it. Sixteen calls waited for a prepared row and filled the worker, which then never claimed the confirm.

## Cause

A worker claimed only with a free place, and a claim could not ask for endings alone.

## Fix

A claim can have `endings=true`. Its broker polls the homes for it separately, and a home that has only that poll offers only confirms and releases. A worker that is full or stopping keeps such a claim open, with up to four places. `asgi_app` gives them threads of their own. See [the design](../one-description-of-a-call.md).

## Test

`PullTest.aClaimForEndingsGetsAConfirmAndNoOtherCall`, `WorkerTest.aFullWorkerThatIsStoppingStillRunsAConfirm`, and `test_a_confirm_has_a_place_although_all_calls_wait_for_it`.

## Cost

A busy worker has a second claim open, which costs a log entry for each quarter of its lease. Until a rolling upgrade has ended, such a claim gets nothing from a new node, and any calls from an old one.
