# Ids that expire

## The problem

Every id was kept for good, since nothing else tells a late repeat from a first request. By extrapolation that is 1.45 TB a copy after a year at 1,000 a second, with 39 GB of Bloom filters.

## The rule

An id of the form `t~UUIDv7` carries its time. Each shard has a *horizon* in its log, and every timed id below it counts as used. An id is stored at the purge of its outcome only if it is above the horizon, and is deleted once the horizon has passed it.
Safety rests on one fact, that the horizon never falls. No clock is needed for that.

| Choice | Option that lost | Why |
| --- | --- | --- |
| Only the exact form is timed | Refuse all other ids with that prefix | It would break programs and gain nothing. |
| The horizon goes by the clocks of a majority of the control group | The leader's clock | One clock that is a year ahead would shut out every timed id for a year. |
| | Shard time | It is no wall time, and stands still in outages. |
| It rises only when a stored id has had its time | Every minute | An idle cluster, and one that uses no timed ids, would write for nothing. |
| An id lives for a day, or for the retention of outcomes if that is shorter | As long as outcomes | Each id would be written at its purge, and deleted a moment later. With a week against a day, one rise spares the next six days' ids any write. |
| The node that is asked refuses ids from the future, unless the home knows them | The home, in the log | That check only bounds the storage, so it need not be exact. |

A leader runs a start ahead of the log, and skips the lookup when it applies a start that it has just looked up. A rise between the two would have made it accept what a follower refuses. So it judges early starts by the horizon that it has *proposed* (`mayForbid`).

## Other ids

An id of over 25 bytes is kept as 128 bits of its SHA-256. A split must still find its home, so the key also has the 64-bit hash that places it. That is 26 bytes in all, against 37 for a UUID as text: less than we had hoped, since a hash does not compress. Shorter ids stay as they are.

Ids that `804cb734` stored stay in their old table. A shard that has any pays a second lookup for each start. Converting them was not built.

The ids of children and of triggers' runs are still kept for good, so a load of those does not reach a steady size.

## The long run

`./fermata bench soak --duration 7200 --rate 200` now uses timed ids, deploys a new JAR and kills a node six times, and judges the p99 too. It has run only for a minute, to show that it works. The two hours are still to be run, and with them the question why resident memory rose from 1.1 to 2.0 GB in ten minutes.
