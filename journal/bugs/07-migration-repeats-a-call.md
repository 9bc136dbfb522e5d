# 7. A migration was accepted, and then charged again

## How it showed

The outside review found it.

A workflow put order lines, read them back, and charged the sum. A fix changed a line. The migration was accepted without `--allow-repeats`,
and the card was charged the old sum and then the new one.

## Cause

The replay took recorded findings on trust. With other staged tuples they became false claims, and a rewind followed the migration.

## Fix

If the workflow has made a call, its journal and its rewound journals are first replayed on its present program. The migration is refused if the new
program's claims do not follow from that one's. `--allow-repeats` lifts this. A journal that the present program cannot replay is not compared.

## Test

`MigrationTest.aFixMayNotChangeWhatAMatchBeforeACallHasSeen`.

## Cost

A migration replays twice. It is also refused if the changed match comes after the last call. Nothing new is stored.

## Review

A second reviewer read it, and found that a migration hid cut-off forks. That is fixed under [bug 1](01-rewind-repeats-a-call.md). The comparison of claims was not attacked further.

## Under the rule of rewinds

The comparison was deleted with the guesses, since the rule keeps the second charge from being sent. But the migration then said "migrated", and the workflow went into a conflict that was certain,
perhaps days later. So the comparison is back, in a small form: one replay, which the baseline makes anyway, and only for claims from before a deed. The test is `aFixMayNotChangeWhatAMatchBeforeADeedHasSeen`.
