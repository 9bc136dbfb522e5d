# `--allow-repeats` let a yes to 900 buy at 90,000

Found by a tester, on real nodes, with no fault.

## How it showed

A purchase counted the buyer's orders, read a price, was approved and slept. The price changed. A migration that only shortened the sleep made it commit the new price, with no pause.

## Cause

Two rules met. Every migration cut the journal at the first count ([4022](4022-harmless-migration-pauses-approved.md)), so the price was read again with no review. And a migration that allowed repeats waived all doubt about replies after its cut, whatever the rerun read, and also a doubt that an earlier rewind had left.

## Fix

The waiver is deleted. An operator who allows a call to be repeated has not seen any changed tuple, so only `resume --waive`, which names a pause, lifts the seal. Not cutting at an unchanged count would have passed the tester's script, but a change to the counted record would have brought the bug back.

A waiver that covers only a rerun which reads the same tuples was not built. It would be a second mechanism beside the seal.

## Test

`MigratedApprovalsTest.toAllowRepeatsIsNoApprovalOfAnotherPrice`, with and without a change to the counted record.

## Cost

A migration that cuts the journal before an output now needs `--waive` for the replies, also with `--allow-repeats`. That includes a read-only workflow that takes a new snapshot and then gets a posted answer to a call of the run before.
