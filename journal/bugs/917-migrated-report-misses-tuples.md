# A migrated report committed a count that was false under its code

Found by a model that wrote none of the code, on real nodes.

## How it showed

A report counted alerts of at least `HIGH`, found none, and made a call. The fix added `CRITICAL` to the enum, and such an alert was in the snapshot. It was migrated, and committed 0.

## Cause

The journal has the pattern as written, which had not changed. A report makes no claims that would show the typed pattern, and a count of 0 was never in doubt.

## Fix

`Premises` compares the typed patterns of each absence at a snapshot, as it does for [timeouts](912-migration-keeps-a-false-timeout.md). The report is refused, or takes a new snapshot.

## Test

`MigratedMatchesTest.aReportKeepsNoAbsenceThatItsNewTypesWouldNotSee`. The test after it shows that a report does not keep a match which a new constructor would change either, as [an older page](migration-keeps-an-absence.md) said it did. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

Such a report needs `--allow-repeats` once it has made a call.
