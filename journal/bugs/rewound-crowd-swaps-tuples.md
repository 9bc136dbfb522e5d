# A crowd that is rewound swaps its tuples

**Fixed.**

## How it showed

Twelve workflows read a list, took a seat each from a hundred, held it by a deed, and waited. The list changed. On three real nodes all twelve were paused as `conflict`, though no seat had been taken.

## Cause

A rewind reads all later matches afresh, and a shard steers takers apart in the order in which they come. That order was another one.

## Fix

A take that was steered leaves a memo of its tuples, and a later run tries those first (`EarlierTakes`). The take is known by its pattern, and by how many copies the run has taken from the channel.

Two other ways lost. A hint in the worker's memory is gone if the new run parks before it gets to the take. A memo for every take would cost each purchase bytes in the log.

## Cost

One hash for each take by a pattern. A memo only if the take was steered and the workflow appends before it ends, so a consumer that takes a job and commits stores none.
After a rewind, one read for each such tuple. A take of over 4 KiB gets no memo, or a slice's append could grow too large. It may still pick others, as may one that now follows more takes from its channel.

## Test

`RuleTest.aCrowdThatIsRewoundKeepsTheTuplesThatAreStillThere`.
