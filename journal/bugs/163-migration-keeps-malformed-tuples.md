# 163. A migration keeps tuples that the new record rejects

**Fixed.**

## How it showed

A tester of the operator's tools found it, on one node with no fault. A fix made a record's constructor reject a negative weight. Two workflows had done `tryTake(stock, 3)` and
`count(stock)` on three tuples, one of them negative. Both were migrated. One took the malformed tuple, and the other returned 3. A run of the fix gives `false` and 2.

## Cause

A replay opens a recorded tuple only if the match returns it. Otherwise the old record's verdict stands.

## Fix

The check of a migration now opens every tuple that a recorded match has taken or read from the space, and refuses if one does not fit.
That costs one more decoding of each, in the check alone.

## What was left

A `count` journals its number and the malformed tuples, but not those that fit. So the check has nothing to open. These ways were weighed, and none was built:

- Journal the tuples too. Each count of every workflow would store up to 100 of them.
- Refuse if the record has changed. That also refuses a new optional field, for which all tuples still fit. And the record's own class does not show a change in a method that its constructor calls.
- Count again after the migration. That is a rewind, which can change the requests of calls that were made.
- Let the check read the oldest 100 tuples of each counted pattern, and try those. This is the right one. It needs a way for the check to read the space, with bounds of its own.

## Tests

`MigratedCallsTest.aRecordedMatchMustBeOneThatTheNewCodeCouldHaveMade`. `KnownMigrationBugsTest` is expected to fail.

## Closed

The third way was built in the end, once [rewinds had become safe](../rewinds.md#migrations). The test is `MigratedCountsTest`.

That left a read-only workflow that has made a call. It kept its snapshot, and so silently kept the counts of the old code. For it alone the second way is now used: the migration is refused
if the code of a counted record differs, with all that it calls, but for numbers of lines. `--allow-repeats` counts again at a new snapshot. To count again at the old one would abort the workflow
once that is gone. The test is `MigratedStockTest.aReportThatHasMadeACall…`.
