# The change feed served another history after repeated restores

## How it showed

The outside review found it.

One backup was restored twice, and the second copy was then replaced by its own backup. A reader of the first copy got 200 and the other
history's changes, in every second try. After a return to an older backup, a reader got 400 where 410 is promised.

## Cause

A cluster refused only the positions that it knew to be lost. Copies of one backup differed by 15 random bits, and the next restore forgot those.

## Fix

A restored cluster accepts only what it knows to be good: its own positions, and its predecessor's from that cluster's beginning up to the
backup. All else gets 410, positions in the future included. The manifest carries the predecessor's offset for that.

Two restores of one file on blank nodes share nothing, so only chance or a clock can tell them apart, and no clock is trusted. A position
must also keep its width. So each restore draws an offset of 117 bits, over both halves of a position. A position counts as the cluster's own only if, without
the offset, its Raft term, its log index and its counter are all ones that the cluster can have reached.

What is left is the chance that two random numbers agree: about 1 in 10^16 for each term of the control group, while its log has under 16,000
entries, and in proportion beyond. It [cannot be made 0](#why-a-chance-remains). A cluster that was restored before format 7 keeps its old offset, and the old chance,
until it is next restored.

From format 8 on, a cluster that is founded empty gets such an offset too, from its random id. It may take the place of one that was lost without a backup, and used to
serve that one's readers its own changes. Two clusters that were both founded earlier still cannot tell each other's positions apart.

### Why a chance remains

Take two histories. In the first, a backup is restored once, on blank nodes, and that copy gives a reader the position p. In the second it is restored twice, on two sets
of blank nodes with the same names and options, which never hear of each other. The first copy gives the reader p, the second goes on with other commits, and the reader
then asks the second. That copy has seen the same file, options and messages in both histories. It must accept p in the first, if it has given out p itself, and refuse it in the second.
So the two copies must never give out the same position, though all their inputs may be equal. Only what they draw by chance can differ, and two draws can agree.

| Tried on paper | Why it does not remove the chance |
| --- | --- |
| A counter of restores in the backup's file | The file can be copied, and may be read-only. |
| The time of the restore, or the machines' ids | Clocks are set back, and machines are cloned. That trades a known chance for an unknown one. |
| A hash of the history in each position | Hashes collide too, and there are more histories than positions of any fixed width. |
| A name that the operator gives to each restore | It is exact only while the operator never repeats a name, which is far likelier than 1 in 10^16. |

## Test

`RestoreFaultsTest.noCopyOfABackupAcceptsThePositionsOfAnother`, which failed before. `positionsOutlastElectionsAndARestore` checks the other direction.
`aClusterThatIsFoundedAnewAcceptsNoPositionOrCursorOfTheOneBefore` fails without the offset at founding.
`twoCopiesThatDrawTheSameOffsetRefuseEachOthersPositions` gives two copies the same random numbers, and is expected to fail.

## Cost

Format 7: two fields in the view, and one in the manifest. A restored cluster's positions take about 6 bytes more. From format 8 on, those of every new cluster are as long: about 10 bytes more than without an offset. If the cluster that was
backed up had itself been restored before format 7, a reader that was behind gets 410 too. A chain of restores, each from the last one's
backup, has room for about 1,800, where it had room for 30,000, and loses one of its random bits with about every 350.

## Review

A second reviewer tried a chain of 12 restores, pages of one change across a restore, and a cluster's own positions through 30 rounds of faults. It held.
The offset at founding was run through a chain of six restores by another, and held.
