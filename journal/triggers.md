# Schedules, consumers and expiry

**Decision.** All three are one reconciliation loop, which uses only what any client can: reads, transactions and starts.
A trigger's definition and state are tuples.

## The problem

Users of other engines expect cron, queue consumers and a time to live. Each needs something that acts with no client, exactly
once, through failovers. Three features with their own stored state would each have needed a log command, a place in backups and a
hand-over in resharding.

## Options

These were compared on paper. Only the last was built.

| Option | For | Against |
| --- | --- | --- |
| A chain of workflows, each of which sleeps or takes, and starts the next after its commit | No new mechanism, no polling. | An abort stages nothing, so one failed or cancelled run ends the chain. A take reserves nothing, so several chains may run the same tuple, with its outside calls. |
| State in the shards, which start workflows as they apply commits | Microseconds from a put to its consumer. | It is on the path of every commit, and a limit over all keys spans shards. |
| Move a tuple to an "in flight" channel before its workflow starts, as queues do | A retry finds its tuple at once. | Readers would see the tuple gone before its effects exist. |
| **A controller with its state in the space** | Backups, resharding and the checker's promises apply unchanged. It needs no lease: its commit is a compare-and-set. | It polls, so an idle consumer is up to a second late. One thread drives all triggers. |

## What it needed from the core

- A start can name a tuple to take. The take is the workflow's first journalled step, so replay and rewinds needed nothing new.
- A transaction can `read` a tuple, require that none is `absent`, and take one `exactly`. Without `absent`, two operators could
  create one name twice.

## Traps

- **A run is recorded before it is started.** If the controller dies in between, its successor finds no such workflow, but the
  start may still be in the network. Dropping the record could exceed the limit. The successor submits an empty transaction under
  the run's id instead. Ids are shared, so exactly one of the two exists afterwards.
- **The definition and the state are two tuples.** With one, a busy consumer's compare-and-set would starve an operator's pause.
- **A wrong clock must not be stored for good.** The simulation moves clocks by up to a year. A schedule whose last time is in the
  future goes on from now, and a retry that is further off than its backoff is due at once.
- **Skipping needs evidence.** After a failover the last run's end is not yet known. A time is skipped only once that run has
  been seen running.
- **The cron library drops a time that the clocks skip.** On a real cluster, `30 2 28 3 *` in Oslo gave 2028 as its next time, not 2027, so a
  nightly job would have lost a night each spring. `Timetable` now asks the library only at fixed offsets, and applies Vixie cron's rule.
- **Tuples can be written by anybody.** A plain transaction could put a definition, which needs no administrator, and one malformed state made
  the list of triggers answer 503. The gateway now refuses such transactions, and a workflow's put or take there throws.
- **Not every abort is a conflict.** A move that overflowed its destination was retried for ever, in silence, and all tuples behind it waited.
  A tuple that fails alone is now skipped for a minute, and shown in `lastError`. The list of such tuples is only in memory: a new controller finds them again.

A quarter of the simulation's plain and resharding runs have one trigger of each kind (`TriggerLoad`). In every snapshot each
tuple must be in exactly one place, and no time may run twice. The limit is checked by `TriggersTest`, through 60 failovers.

Every cluster pays one read a second, at one node, for the list of definitions. Nothing is added to a purchase's path.
