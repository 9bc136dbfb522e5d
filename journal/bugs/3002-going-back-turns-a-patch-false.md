# Going back one version turned a patch false

Found by a trial of the manual's recipes, on real nodes.

## How it showed

A purchase got true for a tax. It was migrated to a version from which the patch had been deleted, and then back. It committed with no tax, which neither version would have done.

## Cause

A migration dropped from the memo each name that the new program did not ask, unless it had false passes. On the way back the name was new, so all places that had been passed were false.

## Fix

The old program's replay counts each branch's passes. A name that becomes dormant keeps the spans of those that were true, and they are true for good. Only the passes under code without the patch are counted as false on the way back. If the old program cannot be replayed, the name does not become dormant, so nothing turns false.

One flag for "it was true once" would have been smaller. But a loop that goes on under a rollback passes places on the old path, and those must be false.

A workflow that *started* after the deletion has never asked, and gets false on its way back. That is what `patched` promises, and no record could say otherwise. The manual now warns of it.

## Test

`PatchesTest.anAnswerOutlastsAProgramThatLacksThePatch` and `oneThatStartedWithThePatchKeepsItOnItsWayBack`.

## Cost

The memo keeps about 20 bytes for each branch that has asked a deleted patch, and the name still counts towards the limit on names.
