# A count of a large, busy channel is rewound, and is slow

## How it showed

Since a count [opens every tuple](../values.md#counts), a tester compared it with the last release. One real node on three cores had 100,000 distinct tuples on a channel.
One client kept rewriting tuples, so the number never changed. Each figure is one run.

| | c80dc072 | Before the fix | After |
| --- | --- | --- | --- |
| One workflow counts and commits | 0.01 s | 1.9 s, 2 rewinds | 0.55 s, none |
| Ten at once | 0.11 s | 3 had ended after 17 s | 5.6 s, no rewind |
| The longest write meanwhile | 0.02 s | 7.4 s | 2.0 s |

With a client that only added tuples, ten took 0.06 s, 9.6 s and 6.7 s.

## Cause

The total was the sum of the pages. A tuple that is rewritten moves behind the others, and was counted twice, so the claim was of a number that had never been true.

Reading the code showed a second flaw. A malformed tuple was claimed to have *at least* its copies, so a further copy could stand in for a good tuple that had left.

## Fix

Each page but the first brings the shard's total, and the last one counts. So every tuple in it has been opened. A malformed tuple is claimed exactly.

## Test

`PagedCountTest`, and `MalformedTuplesTest.aCountIsNoLongerTrueOnceATupleIsReplacedByACopyOfOne`.

A later search counted 3,000 tuples on three nodes in virtual time, while tuples were rewritten, malformed ones came and a node was killed. In 8 of its 12 seeds the shard was also split. All 240 counts were right.

## Cost

The shard counts once for each further page. A count of one page is as it was.

At first the total was a request of its own, and the table's last column is of that version. With twice the round trips, a count of 100 pages hardly ever outlasted the simulation's sandbox,
which is lost at one request in fifty: seeds 37020031 and 37020039 did not finish. A count still begins again when its sandbox is lost.

## What was left

[One rule](../counts.md) has since ended both.

- **210:** the table's last column. A worker could remember up to which age it has opened a pattern's tuples, and fetch only the newer ones. That must hold across splits, emptied channels and restores, and was not tried.
- **164,** for a malformed tuple that the count has not seen. A claim that no matching tuple is newer than the count would close it without a digest.
  But shards have no such claim, and each rewrite would make it false, which is the fault above again. Claiming each tuple of small counts only would put them all into the journal.
