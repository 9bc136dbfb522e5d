# Made-up reply tokens filled the heap

**Found by.** A tester of a cluster that several teams share.

**How it showed.** About 300 batches of 1,000 made-up reply tokens, each naming another namespace, ended a node. They need no access token.

**Cause.** The namespace in a token was used before anything had checked it. `LaneScheduler` made a `Team` for it and `Door` a way, and neither was ever dropped.

**Fix.** The rule is that a name from outside makes no lasting state until it has been checked.

- `KnownNamespaces` gives an answer or a message its namespace's queues only if that namespace has deployed a type. All others share `Namespace.UNKNOWN`, so they also count as one when a lane's time is divided.
- A client with a token, or any client of an open cluster, may still name any namespace, since a transaction needs no deploy. So `ByNamespace` drops the idle teams and ways whenever there are 256, or twice as many as after its last sweep.
- `ActiveRuns` kept a gate for each namespace. That is now a value, and is not kept.
- A token whose namespace has a longer name than any can have is no token.

**Elsewhere.** I read the other maps with a namespace as their key, and those with a name as their key in `rpc`, `core`, `space`, `node` and `home.pull`, and followed those whose key a client chooses. `ClaimBroker`, `CallDispatcher`, `ChangeWatches`, `ChangeWaiters` and `WaitingStarts` drop idle entries, and the metrics have `BoundedLabels`.

**Wrong guess.** Dropping idle teams seemed enough. But each team with a task waiting has its own bound on queued bytes and its own part of the lane, so a flood of names would still have had a thousand shares.

**Tests.** `MadeUpTokensTest` and `ManyNamespacesTest`. The fuzzers check for crashes, and none counts what a refused request leaves behind.

**Rerun.** The tester's script passed, with 700,000 tokens.

**Cost.** One look-up in a set for each answer outside the default namespace. With over 256 namespaces on a lane, a run whose team was dropped charges its time to the old team's share until it leaves memory.
