# A backup held the child of a report that it held as running

Found by a model that wrote none of the code, on real nodes.

## How it showed

Reports stored their figures by `startAfterCommit`, and some ended while a backup was being cut. After the restore the child ran, and the parent ran on and started another. With one seal delayed by 1.5 s, that was 12 to 19 reports of 400.

## Cause

A child's start named its parent's position, which for a report is its old snapshot. So a shard that was sealed late kept the start, though the parent's home had been sealed before the ending.

## Fix

`ChildStarter` takes a fresh position once the ending is applied, and the starts name that. A cut above it has the ending. A cut below it has neither the starts nor the note that they are done, so the restored parent makes them. An ended workflow does not say whether it was a report, and one rule is simpler, so this holds for all parents.

## Test

`LateShardTest.aCutHasNoChildOfAReportWithoutItsEnding`. It takes a report with a child that ends between two seals of the one cut from which a seed restores, and no seed had shown that.

## Cost

A parent's children start one round trip to the sequencer later.
