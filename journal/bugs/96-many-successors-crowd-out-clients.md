# 96. Many successors crowd out other clients

Open.

## How it showed

Three real nodes shared three cores, with heaps of 1 GB and three shards. One workflow was started that does nothing but start 1,000 of its own type after its commit, which is within the limits.

In seven minutes, 20 of 39 small puts by another client got 429, 503, or no answer in 15 s, and the rest took 0.3 to 14 s. Leaders changed again and again, and the running workflows rose to 32,000.
A minute after a deploy without the starts, it was no better. No node exited, and the live heap of the node that was measured stayed below 250 MB. An earlier run, with a leader killed, looked alike.
With two successors in place of 1,000, every put committed.

## Cause

Not established. By reading, `ChildStarter` bounds the starts in flight by their memory alone, and sends a refused one again as soon as it is refused. Each child that was promised must be started, so a mended program still has to run that backlog.

## Fix

None was tried, for lack of time. Pacing the refused starts would be the first thing to try. It is not known whether nodes with more cores suffer too.

## Test

`ReproductionsIT`, which runs `many_successors.py` and expects it to fail. It was only seen with real processes that are short of CPU, so a run that passes is reported as skipped.

## Cost

None.

## Review

Found by a second reviewer.
