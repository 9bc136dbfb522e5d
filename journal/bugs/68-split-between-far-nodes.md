# A split between far nodes never ended

## How it showed

The outside review found it.

With round trips of 80 ms and 20 transactions a second, a split was put off 25 times in 90 s. Backups are refused meanwhile.

## Cause

The pause in which a shard ends its open commits and sends its last writes had 600 ms at every try.

## Fix

Each try gets twice as long as the last. No try begins while a commit that outlasted the last one is still open, so a home that is down does not
make a healthy shard pause for ever longer.

The copy before the pause had a fixed size too: 256 KiB for each round trip. A shard that was written faster never got as far as a pause. Steps
now double, up to 8 MiB, while the writes are more than a quarter of what is copied. A shard that is written faster than even that is split only once its load falls.

## Test

`SplitTest.aBusyShardBetweenFarNodesIsSplit`, with round trips of 80 and 200 ms, and `aShardThatIsWrittenFasterThanItIsCopiedIsSplit`. All failed before.

## Cost

From the second try on, requests for that shard may wait for longer than 600 ms. A new leader begins at 600 ms again. A busy shard's copy may take larger steps.

## Review

A second reviewer tried round trips of 300 and 500 ms, and 1% loss. It held. The larger steps came later, and broke the simulation's bound on a packet (seeds 420, 706 and 943). A large step now goes as several packets, side by side. They also noted that
the limit does not fall until the split is done: after many failed tries, a home that dies within a pause can hold the shard for that long, at most ten minutes.

Another reviewer ran the simulation 89 times with resharding in every run, and pieces of 100 or 300 bytes. No run failed. Pieces were seldom sent again, so that path has had little exercise.

A third reviewer split 2 shards into 5 between far nodes, 13 times, while a random node was cut off for up to 3 s again and again. All splits ended, and no put waited for 4 s.
The limit that does not fall is no bug. It doubles only after a pause has used all of it, so no pause is over twice as long as one that a fault has already caused, and the guide says so.
