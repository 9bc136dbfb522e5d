# An archive's cuts starved a workflow that changes nothing

## How it showed

In virtual time, with a cut every 50 ms and each request to another node a second late, three workflows never ended: one that only read, one that aborted on what it read, and a read-only one.

## Cause

Such a workflow takes its position from a check, or from its snapshot, and then tells its home. If a cut has come in between, the home's fence refuses the ending, and the worker starts again from the journal.
With an archive, a cut comes in between whenever that takes longer than the time between cuts.

## Fix

After two refusals in a row, the ending goes by an attempt with its claims and no deltas. Cuts wait for attempts anyway, and an attempt takes its position last.
A read-only workflow instead appends its snapshot first, after which no fence stops it.

| Option | Why it lost |
| --- | --- |
| A cut waits up to 2 s for the endings that the last one refused | It was the first fix, and is removed. Any limit starves a slower retry, and each wait delays every deed of the cluster. |
| Keep the run after a refusal, and only check again | Not built. It shortens the retry, and still needs that wait. |
| An attempt for every ending | It costs each `sold-out` holds and a decision. |

## Test

`ArchiveTest.cutsDoNotStarve…` and `norOneWhoseReadsAreSlowToo`. The three cases of the second failed with the first fix.
The new path is rare, so it was also forced on every such ending, except read-only ones. `ArchiveTest` and 60 seeds of the simulation passed so.

## Cost

Two runs in vain, and then what a commit costs.
