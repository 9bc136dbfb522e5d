# In a batch, a failure overtook an earlier success

## How it showed

An outside review of the workers and clients, on real nodes found it. Both got 200, and the workflow got the failure.

## Cause

Successes were held until the end of the batch, to share requests, and all others went at once.

## Fix

`ReplyBatch` posts a further answer to a call only once the one before it has its outcome. If that is to be sent again, the later ones get the same status.

## Test

`PullIT.eachReplyOfABatchIsJudgedAloneAndInItsOrder`.

## Cost

A batch is grouped by token, which is one map entry for each reply.

## Wrong guesses and what is left

Sending the held successes first, as the review proposed, is not enough by the code: a success waits at its home for the program's check, and a failure does not.
