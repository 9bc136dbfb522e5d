# 8. `now()` changed in a rewind

## How it showed

The outside review found it.

A workflow read the clock, was paused on a failure, and was migrated. It charged with that time in the request, was rewound, and charged again with a later time.

## Cause

An append that paused a workflow or tried to commit it left out the new readings of the clock. A replay took them from the journal, which a rewind cuts.

## Fix

Every append carries the readings. A replay also enters those that the table lacks, for workflows of earlier versions.

A tester of the workflows later found the opposite: `now()` at a line that had never run gave the old reading of another line, so an expired voucher was used. A new reading took the key of its position, as a random number does not.
From format 8 it skips the keys that are noted for other lines (`ChangedOrdersTest.aLineThatHasNeverRunReadsTheClockAnew`).
A second tester found that this repeated a call whose reading had only moved to another line, if a dozen draws came between the two. The search now tries the keys of the positions first (`aReadingAtAnotherLineIsTheOldOneIfThatSavesACallFarAhead`).

## Test

`MigrationTest.theTimeThatWasReadBeforeAPauseSurvivesARewind`.

## Cost

A few bytes in a workflow's last append.

## Review

A second reviewer found that one more draw through a helper method shifted the others. Draws are now known by their whole stack.

In a further review, a draw in a helper that had waited twice kept its value, with and without checkpoints.
