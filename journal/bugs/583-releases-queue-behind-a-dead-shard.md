# Releases queued behind those for a shard that was down

It cost time and sales, but no data.

## How it showed

On three real nodes with one replica, one node was frozen, and 398 holders of its stock were cancelled. Then a holder of a healthy shard's last copy was cancelled, at the same home.
Its copy was still reserved 20 s later. It was free within 3 s of the thaw.

## Cause

All releases are calls of one service, of which a home has at most 256 under way. Those for a shard without a majority wait for it.

## Fix

A release's sender gives up once its shard seems to be down, and the home retries it like any detached call. So it leaves the window, and waits on disk.
Such failures never mark `(space)` as down, and first attempts spend none of its retry budget. Retries do, so a dead shard costs a home little, however many wait.

A window for each shard lost on paper: the queue would need a key by shard, which splits change.

## Test

`ReleasesTest`: the copy is freed behind 20 such releases and behind 300, and those are all made once their shard is back.

## Cost

After an outage a release waits for the end of its backoff, where it used to go at once.
