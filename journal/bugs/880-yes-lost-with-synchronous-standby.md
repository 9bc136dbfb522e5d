# A yes was lost in a failover to a synchronous standby

Found by a model that wrote none of the code, from reading what the starter assumes of PostgreSQL.

## How it showed

The primary was cut off from its standby, so `PREPARE TRANSACTION` waited. The prepare was repeated, after a driver's timeout or a restart, and the repeat said yes at once. The sale committed, the standby took over, and it had no debit.

## Cause

PostgreSQL lists a prepared transaction before it waits for the standby. The repeat saw it, wrote nothing, and so waited for nothing.

## Fix

`Votes` reads every state that it reports in a transaction that also writes. That commit waits for all earlier log. It and the `PREPARE` run with `synchronous_commit = on`, whatever the role or the method has set.

Three details each would have undone that:

- A cancelled wait for the standby is a *success* with a warning. So any warning fails the attempt, and `client_min_messages` is set so that it arrives.
- A transaction that only takes an id commits without waiting. So it inserts a row and rolls that back to a savepoint. `pg_logical_emit_message` would be shorter, but would show in the application's change data capture.
- A 409 needs the same proof. A deposed primary would otherwise say "never prepared" of what its successor holds, and a 409 is final.

The starter cancels its own wait after 10 s. Hanging up in its place would leave one server process behind for each attempt.

## Test

`StandbyIT.noStepSucceedsOnWhatOnlyThePrimaryHas`. `theBooksAgreeAfterCutsFailoversAndRestarts` adds real nodes and other writers.

The simulation has no Spring and no PostgreSQL, and `LedgerIT` had no standby.

## Cost

One more synced commit for each ending and each repeat, after the rows are free. While the standby is away, nothing is voted or confirmed.
