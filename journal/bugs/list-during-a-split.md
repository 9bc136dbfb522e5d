# A list left out a shard that was splitting

**Symptom.** A client paged through 6,000 workflows while the cluster went from two shards to eight, and missed 13. No node had failed.

**Cause.** There were two.

1. A shard that has just split refuses a request that was routed by the old shard map. `ScatterGather` counted that refusal as silence.
2. A page with a silent shard was still a 200 with a `next`. The cursor is one place for all shards, so it moved past the missing rows for good. Only the field `silent` said so, and a client of a paged API follows `next` and reads nothing else.

**Fix.** `ScatterGather` asks all shards again when one reports a split. A page that lacks a shard is a 503, unless the client sends `partial=true`.

| Option | Verdict |
| --- | --- |
| Only ask again after a split | It leaves the same wrong answer for every election and outage. |
| Always 503, with no `partial` | An operator could then list or cancel nothing while one shard is down, which is when they most want to. |
| A cursor for each shard, so that a silent shard catches up later | The rows would no longer be in order, and the cursor would have to follow splits. |
| 200 with no rows and the same `next` | A client would spin for the whole outage, and never see an error. |

**The other paged routes.** `GET /v1/calls` had the same fault, and has the same fix. A list of reservations goes to one key, so the router follows the split, and silence is a 503. `POST /v1/reads` and `GET /v1/changes`
already fail or wait, and `ReshardingTest` pages through splits. `GET /v1/activity` has no cursor, and must answer during an outage, so it still names `silent` shards.

**Tests.** `ListsDuringSplitsTest`, and `StuckCommitsTest.anyOtherListFailsRatherThanLeaveTheShardOut`. The simulation and the audit no longer excuse a list that names a silent shard.
