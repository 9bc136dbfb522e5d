# Runaway workflows kept a small cluster without leaders

## How it showed

The project's own test suite found it.

The whole suite was run on two cores at f3b6c3ae. One test failed: in `RunawayIT`, the start of the eighth runaway got a 503. That test failed again when it ran alone.

## Cause

A lane gives a step 80 ms of CPU time. On a crowded machine that lasts long enough to cost the node its leads. Only the run in memory knew that it belonged in a sandbox,
and it went with the lead. So each new leader ran every runaway on its lane again, also a node that had stopped it seconds before, and lost its leads in turn.

## Fix

A lane remembers for 30 s which workflows have overrun, up to 256, and starts their next runs in a sandbox.

Each node must still meet each runaway once. With three nodes and their sandboxes on a single core, that is enough for a 503, which the contract allows.

## Test

`OverrunsTest`. The case of `RunawayIT`, unchanged, passed on two cores in four runs of four.

## Cost

A workflow that has overrun by chance may run in a sandbox for 30 s longer. No format changes.

## Review

A second reviewer started 300 runaways on three real nodes, which shared three cores with a build. Small commits went on, with gaps of up to 5.6 s. That run ended before its failover, so it says little about this fix.

A third reviewer read the change and found no hole. They ran nothing.
