# Workers threw finished answers away after a minute (3355, 3300)

## How it showed

An outside review of the workers and clients, on real nodes found it. After 75 s of read-only mode, paid at-most-once calls ended as `LOST`.

## Cause

Each worker posted once, for its client's patience. And `WriteGate` refused a worker's answer like any posted one, although it let the responses of pushed calls through.

## Fix

A worker posts in rounds until it gets a definite response, and its heartbeats go on meanwhile. A round that begins after a heartbeat got 410, or after a stop, is the last. A read-only shard records what is posted for a leased call. A shard that lacks the archive's lease still refuses, since it may have been replaced.

## Test

`PullTest.aReadOnlyClusterRecordsWhatWorkersSayOfTheirCallsAndNoOtherPost`, `WorkerTest.anAnswerIsPostedBeyondTheClientsPatience`, and `test_an_answer_is_kept_beyond_the_patience_of_its_client`.

## Cost

A closed shard looks up the workflow of each post. An open one does no more than before.

## Wrong guesses and what is left

A worker that is told to stop during an outage still gives up, after one or two rounds, and logs that. The other choice was a process that never ends while its cluster is away.
