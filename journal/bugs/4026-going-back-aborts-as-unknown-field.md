# Going back to an old program aborted a workflow as `unknown-field`

Found by a tester, on real nodes.

## How it showed

A debit had taken an account with a new field, put back the rest, and waited for its approval. It was migrated back to the program without that field. The approval then aborted it.

## Cause

Whether a put loses a field is decided at the commit, and the migration's trial never came that far.

## Fix

`FieldsAtRisk` asks at the end of the trial for the changes that a commit would make. If that fails, and did not for the old program, the migration is refused. It is also refused if the workflow holds a taken tuple with a field that only the new record lacks, since the put may follow the wait. `--allow-repeats` lifts only that second rule.

## Test

`MigratedRecordsTest`, which also has a retired field and a tuple that is put back unchanged.

## Cost

A workflow that has only consumed such a tuple, and will never put that record, needs `--allow-repeats` or `@Retired`. A trial cannot know what comes after the next wait.

## What is left

A ramp may add an optional field, and gets only a warning. Once it has written that field, a workflow of the default program that changes the tuple aborts as `unknown-field`. Nothing is lost, and to refuse such ramps would also refuse all those whose default program only reads or consumes the tuples.
