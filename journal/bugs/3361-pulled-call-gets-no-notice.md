# A pulled call that was cancelled while it was being accepted got no notice

## How it showed

An outside review of the workers and clients, on real nodes found it. Its 202 got 410, and the request stayed open at the service.

## Cause

`LeaseReports` refused each 202 whose lease had ended, so the home never saw one that came too late.

## Fix

It passes on a 202 for a call that was cancelled or has timed out. The worker still gets 410.

## Test

`PullTest.aCallThatIsCancelledWhileItIsBeingAcceptedGetsItsNotice`.

## Cost

Such a 202 costs a log entry, as a pushed one does.
