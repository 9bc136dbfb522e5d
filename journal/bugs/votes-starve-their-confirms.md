# Under a limit, votes kept out the confirms that they waited for

## How it showed

On three real nodes with four shards, 200 workflows debited one row of PostgreSQL through `atCommit`. Each figure is from one run, on a crowded machine.

| The service has | Before | Now |
| --- | --- | --- |
| `--limit 16` | One committed, and 199 were paused as `no-vote` | All committed in 2.6 s |
| `--rate 50/s` | All committed in 20.5 s | 15.8 s |

No outcome was wrong. The manual only warned against these options.

## Cause

First attempts went before detached calls, so a confirm queued behind every vote. Each of those waited 2 s for the row that only this confirm could free.

## Fix

At a service that has been asked to vote, detached calls go first. That is not enough for a limit, since the place that a yes frees is taken long before its commit is decided.
So a yes keeps its place until its ending is recorded, or for a second. Both are hints in the leader's memory, and no outcome depends on them.

Two options lost on paper. Exempting endings from the limit would send a service more than it allows. Keeping one place free for them fails where a shard's share is one.

## Test

`LimitedParticipantTest`. All three cases failed before. With a rate, a row stayed locked for 14 s.

## Cost

After-commit calls to such a service also go first.

## Under a limit below the number of shards

That was left at first: another shard got the permit that a yes had given back. A home now reports a kept place as in flight, and sends the ending in it without a new permit, as long as its last report still counts.
`LimitedParticipantTest` has a limit of 1 for this.
