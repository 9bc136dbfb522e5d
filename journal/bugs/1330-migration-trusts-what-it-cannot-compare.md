# A migration took what it could not compare to be unchanged

Found by reading, while the other faults of migrations were fixed.

## How it showed

It was not seen on real nodes. Beyond the event at which the old program diverges, a timeout was kept though the new types might have found a tuple, and a changed `keyedBy` passed. A deed that an earlier release had given up, and that a rewind had cut off, got the new program's key.

## Cause

Each comparison was skipped where the old program's replay had nothing to say.

## Fix

Such a timeout is in doubt, so its match is made again. It is not refused behind a deed: the workflow has no other way out, and the ledger guards the deed. A key is taken from the call's facts or from the open call at its home. If nothing has it, and either program uses `keyedBy`, the migration is refused. A reply there is refused if the new program leaves out any question.

## Test

`UncomparedTest` takes the old replay, or the recorded keys, out of a real history. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

Those workflows need `--allow-repeats`, or are rewound once.
