# 3452: `upgrade --check` passes workflows that the upgrade is certain to pause

**Found by.** An outside review of upgrades, on real nodes.

**How it showed.** The check said that a rewound workflow would go on. After the upgrade it was paused before its commit, over a reply that it had already had.

**Cause.** `ConversionCheck` had a rule of its own for whether a doubt might matter, and that rule looked only for further replies.

**The fix.** The check lists every workflow that the conversion seals. It has no rule of its own.

**Tests.** `OldRepliesTest.theCheckOfAnUpgradeListsOneThatHasHadItsLastReply`. `UpgradeCheckTest` now expects the two workflows that `OldReleasesIT` had always had to waive.

**What it costs.** It also lists sealed workflows that will never get a reply.
