# A confirm was lost in a failover, and its row stayed locked

Found by a model that wrote none of the code.

## How it showed

The standby was cut off between a yes and its confirm. The role's `statement_timeout`, or a restart of the primary, let the confirm return 200. The promoted standby still had the transaction as prepared, and nothing showed as owed.

## Cause

The timeout cancels only the wait for the standby, and `COMMIT PREPARED` then succeeds. After a restart the repeat believed a local read. Releases had the same gap.

## Fix

That of [the lost yes](880-yes-lost-with-synchronous-standby.md). `COMMIT PREPARED` cannot run under a `set local`, so every ending is followed by the durable read, and not only a repeat.

## Test

`StandbyIT.noStepSucceedsOnWhatOnlyThePrimaryHas`, for confirms and releases.

The simulation has no Spring and no PostgreSQL, and `LedgerIT` had no standby.

## Cost

One more synced commit for each ending.
