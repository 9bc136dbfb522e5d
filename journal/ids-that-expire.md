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

## Children and consumers

Their ids were kept because [a client can learn one and repeat it](bugs/1600-unnamed-child-commits-twice.md).

| Option | Verdict |
| --- | --- |
| A reserved form that no client may start, and that is never stored | Lost on paper. A question about such an id could not tell "not yet" from "purged", so it would get a false 404 or a false 410 at once. |
| **Timed ids** | Chosen. No new table, and no new rule for purges, splits or restores. |

A child's id must come out the same in every replay, so its time is its parent's start, or for a trigger's run the time at which that fell due. A parent that has run for a week thus makes ids behind the horizon.
That is safe, since a home never refuses a child whose id the cluster made, and the pin on it stops the parent's repeats. The price is that a question about such a child gets 410, and not 404, before its parent has committed.
Such an id has 74 random bits where the old form had 128. Two of 150,000 children of one parent collide about once in 10^12 such parents.

A workflow of an earlier release keeps making the old form (`Start.has_timed_children`), since its journal may depend on an id. A consumer's run is `NAME#` and a timed id, so lists by prefix still work.
The check for ids from the future now applies only to clients. Otherwise a controller with a slow clock could not have fenced a run that one with a fast clock had recorded.
We first kept a series' old name, and `ConsumerDeedsTest` showed that it must be the id of its first attempt.

A schedule's runs still leave one id each. Their ids carry a time too, but clients may use the same form for a backfill, which a horizon would refuse.

## The long run

`./fermata bench soak --duration 7200 --rate 200` now uses timed ids, deploys a new JAR and kills a node six times, and judges the p99 too. It has run only for a minute, to show that it works. The two hours are still to be run, and with them the question why resident memory rose from 1.1 to 2.0 GB in ten minutes.

### Why the trial's disk grew

One node on one shared core, with two shards and 100 purchases a second, ran for 15 minutes. We then read one shard's live keys by table.

| What grew | How | Is it real? |
| --- | --- | --- |
| The log's files | To 99 MB in two minutes, once more to 115, and no further | No. A run of 60 s measures only this. |
| The states | From 12 to 40 MB in ten minutes. Of one shard's 55 MB before compression, 50 were the change feed, and 1.7 timed ids. | The scenario was wrong: it shortened two retentions, and left the feed's at a day. It now sets 45 s. |
| Resident memory | By 17 MiB a minute, to 960 | No leak. The old generation held 200 MB, of which 54 were alive, and a forced collection brought the process down to 540 MiB. With a heap limit of 24 GB, G1 had no reason to collect. |

The same node then ran for 23.5 minutes with the short feed and a heap of 512 MB, and committed 138,526 purchases. The last third held 1.004 times the disk of the middle one, at 119 to 126 MiB, and 1.07 times the memory.
Its p99 says little, since compilers shared its core, which also cost 2,795 refusals. **Memory had not levelled off:** with the heap wholly resident, it still rose by 6 MiB a minute, to 900.
RocksDB's cache may take 170 MB there, and keeps the blocks of deleted files until it is full, so that is our guess. A run of an hour would tell.

With a short feed the soak says nothing of a cluster with the default retentions. That one grows for a day by its feed, up to 1 GiB a shard, and for a week by its outcomes.
