# After two restores, the feed refused its own `next`

Found by a model that wrote none of the code, on real nodes.

## How it showed

A reader followed the feed from its beginning. The first page had commits of the first cluster, and its `next` got 410.

## Cause

A backup holds the changes of all earlier clusters, but the view knew only the positions of the last one.

## Fix

A manifest and a view list the ancestors, each with its offset and the position of its backup. Refusing the first page would have been right too, but would throw away changes that the cluster has.

## Test

`RestoreFaultsTest.aPositionOutlastsSeveralRestoresInARow`. The earlier tests followed a position through one restore only.

## Cost

About 50 bytes in the view for each of the last 100 restores. An earlier release's backup lists no ancestors, so positions from before its own restore still get 410.
