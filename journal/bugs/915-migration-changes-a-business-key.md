# A migration ignored a changed `keyedBy`

Found by a model that wrote none of the code, on real nodes.

## How it showed

A payment was being retried, and a fix added `keyedBy(order)`. It was migrated and went on under its old key, so a second submission of the order was paid too.

## Cause

The business key is in neither a call's own key nor the terms that a migration compared.

## Fix

`BusinessKeys` compares the keys that the two programs give to each deed that has not succeeded, and the migration is refused if one differs. With `--allow-repeats` the deed keeps its first key, as the refusal says. Giving it the new one would double any attempt that had arrived.

## Test

`MigratedKeysTest.anOpenCallMustKeepItsBusinessKey`. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

Such a fix needs the flag.
