# An application deadlocked for good, since its confirm found no connection

Found by a model that wrote none of the code, as it tried the manual's ledger with deposits added.

## How it showed

With 50 clients and no fault, ten deposits waited for a prepared row, each with one of the pool's ten connections. The confirm that would free the row waited for the same pool.

## Cause

Only prepares were bounded. Any other writer could hold what the ending needs, and there are four such things: a connection, a thread of Tomcat, one of the 20 streams that it runs for an HTTP/2 connection, and one of a home's 256 places for detached calls.

## Fix

- `ReservedConnections` is a second, small pool. Keeping one connection of the first lost on paper: after a restart of the database the waiting writers would win it. A repeat of a prepare uses this pool too, since its first yes may be what was lost.
- `ReservedThreads` gives Tomcat more threads, and applies the application's limit once a request's path is known. Refusing other requests at that limit would have been shorter, but would turn a healthy application's bursts into 503s. A lock timeout for the application's own statements is not the starter's to set.
- At the home, endings have sections of the queue and room of their own. Their first attempt needs no token of the retry budget.
- Under a `--limit`, a yes kept its place for only a second. A home now counts its votes that lack an ending, in its stored state, and leaves one place free while there are any. Under a limit below the number of shards, the control group's leader does that for all homes. A home with just one place does not keep it for an ending that has failed, since one that always fails would stop all its calls. A first version asked for that last place by a lower bound of the ending's due time, got it too early, and gave it to a deposit.

## Test

`ParticipantIT.aConfirmPassesTheRequestsThatWaitForItsRow`, and `BusyParticipantTest.anEndingPassesTheCallsThatWaitForItsRow`.

The simulation's services hold no locks, and in `LedgerIT` only participants wrote the rows.

## Cost

Four more connections for each instance, and up to about 620 more threads while requests pile up. After-commit calls no longer go first at a service that votes. The queue has new sections, which is a change of format.
