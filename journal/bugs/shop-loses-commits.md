# The Spring example lost confirmed calls when it was killed

## How it showed

A tester of the connectors killed the example again and again under load. Approvals that it had answered with 202 were gone, and once an invoice. The cluster was right.

## Cause

The example's database, H2, lost commits although `WRITE_DELAY` was 0. H2 alone did so too: with ten writers, 57 confirmed rows were gone after one of about 110 kills. We did not find out why.

## Fix

The first fix was HSQLDB, which syncs a log before each commit. The example now uses SQLite ([below](#hsqldb-was-no-better)).

## Test

**No test is known to fail with H2.** `DurabilityIT` kills the example ten times under load, and passed in its one run on H2 too.
The tester's script depends on timing. With H2 it failed in three of the tester's four runs, and of our two one passed and one had no verdict. With HSQLDB it passed twice.

## Cost

A folder of the example's data from before is not read. HSQLDB's lock file was off, so nothing kept two applications out of one folder.

## HSQLDB was no better

A second tester of the connectors filled the example's disk. HSQLDB confirmed commits that it could not write, and its next start dropped all that followed the first of them: 99 of 120 invoices.
It also took `ann` and `ann ` for one name. The example now uses SQLite, with one connection and amounts as text. Two applications on one folder are safe again.

`DurabilityIT.noConfirmedCallIsLostToADiskThatWasFullForAWhile` lets the disk fill in the middle of a record, and then makes room. With HSQLDB it loses 80 of 100 confirmed invoices, and with SQLite none.
This page used to name `noCallIsConfirmedThatCannotBeWritten`, but that test passes with HSQLDB too. There its large approvals get 500 even with room, so it never fills the disk.
