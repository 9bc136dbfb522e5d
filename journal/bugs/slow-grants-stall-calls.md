# A slow cluster sent some calls never

## How it showed

In virtual time, three nodes ran workflows of two once calls each, and were slowed down over 30 s. The table has the calls that were sent in the next three minutes. None was lost, and all went once the cluster was fast again.

| The cluster | Without the fixed limit | With it | Now |
| --- | --- | --- | --- |
| 300 ms each way | | 600 of 600 | |
| 600 ms each way | | 390 of 600 | 600 |
| 10 ms for each task | 28 of 28 | 12 | 28 |
| 14 ms for each task | 22 of 22 | 10 | 22 |
| 20 ms for each task | 21 of 22 | 10 | 15 |

With the fixed limit, nothing was sent after the first minute. Its figures for 10 and 14 ms were taken with the first attempt below in place.

## Cause

[The fixed limit on a grant's way](keyed-repeat-on-cold-nodes.md) had no way out. The call was handed back, offered to the same sender, and late again.

## Fix

`GrantTimer` lifts that limit for a shard whose grants have all missed it for 20 s, until one meets it. The limit of twice the slowest recent round trip stays.

The first attempt let the home send such calls itself. That kept the limit, and cured the distant cluster. It did nothing for the starved one, where a lane's round trip to its own node takes over a second.
Doubling the limit at each try was not built: a few slow seconds on cold nodes would be enough for a late repeat again.

## Test

`SlowSendersTest`. At 600 ms it sent 128 of 200 calls before.

## Cost

Such a cluster still waits 20 s, and again after each grant that is in time. While the limit is lifted, a keyed repeat can be as late as before there was one.

`GrantTimer` has since been replaced by [one rule](../late-requests.md).
