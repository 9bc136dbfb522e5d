# A question that a migration added got an earlier reply

Found by a model that wrote none of the code, on real nodes, in the fix of [993](993-migration-moves-a-reply.md).

## How it showed

An order asked about a newsletter, and was paused for a fix. The buyer said yes. The fix first asked about a fee, and the order committed with a yes to that.

## Cause

For a reply that the journal did not have yet, the check looked only for questions that were left out.

## Fix

Where the old program waits for a message, or for a tuple that names the workflow, the new one must wait for a reply too, after the same calls.

A reply that has come before any wait for it is not covered. It goes to the first wait that the new code has.

## Test

`MigratedRepliesTest.noQuestionIsAddedBeforeAnOpenWait`. No fix in the simulation adds a question.

## Cost

A fix that puts a call or a wait before such an open wait needs `--allow-repeats`.
