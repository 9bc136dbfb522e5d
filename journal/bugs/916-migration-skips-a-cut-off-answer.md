# A migration did not try an answer that a rewind had cut off

Found by a model that wrote none of the code, on real nodes.

## How it showed

An order was approved, rewound, and blocked before that call. It was migrated to code whose answer had a further required field, and aborted when it got there.

## Cause

The check met only the answers that its replay reached. For the same reason, posts to an open call that was cut off were no longer checked at all.

## Fix

`UnreadAnswers` tries each such answer on the records that the new program declares for its operation. Those declarations also give the home a type for the open calls. Storing each call's answer type would have been simpler, but would have missed a renamed record, and every answer that an earlier release recorded.

## Test

`MigratedAnswersTest.anAnswerThatARewindHasCutOffIsTriedToo`, and the two after it. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

Nothing stored names the operation of an answered question. So its answer is tried for each operation that it fitted in the old code, which can refuse a sound fix. `--allow-repeats` skips the check.
