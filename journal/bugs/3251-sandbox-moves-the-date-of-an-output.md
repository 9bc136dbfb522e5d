# 3251: In a sandbox, each check moves the date of the last output

**Found by.** An outside review of release 0.6, on three real nodes.

**How it showed.** An order showed 900 in a label, and waited for both an approval and stock. The approval came, then a price of 90,000, then the stock. In a sandbox the order committed 90,000.

**Cause.** A sandbox drains before the check, so the check dates the output afterwards. It did so at every later wake that added no event, and the approval was then older than the output.

**The fix.** A check dates only an output that its own drain has added.

**Tests.** `CheckedOutputsTest.aLaterCheckDoesNotMakeAnOutputYoungerThanItsReply`. The test kit had no sandbox, so no test of rewinds had ever run in one. `Workers` now gives them one.
