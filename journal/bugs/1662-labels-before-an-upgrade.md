# 1662: The fix of 1642 missed `labels`

**Found by.** A model that wrote none of the code, on real nodes.

**How it showed.** As [1642](1642-reply-after-an-older-rewind.md), in a program that reports only by `flow.labels`.

**Cause.** The search for reports knew `publish` and `label`.

**Fix.** It knows all three.

**Test.** `LateMessagesTest.andOneThatMayHaveShownOtherLabels`.

**Cost.** As in 1642.
