# 2000: A rewind that an earlier release had finished keeps its old yes (open)

**Found by.** A second reading of [the rule for rewinds](../replay-retry-or-pause.md), by a model.

**How it shows.** Under release 804cb734, Dana approves a purchase at 900. The price becomes 90,000, and that release rewinds the workflow and gives it her yes again, since no call had named the price.
The workflow parks for Eli. After the upgrade Eli approves, and it commits at 90,000, as it would have without the upgrade.

**Cause.** `OldRewinds.convert` puts replies in doubt only if the run was still behind an earlier one. This run has caught up, and all its matches are true, so nothing reviews it.

**The cure.** Let `History` say whether the workflow has had any rewind, as `may_have_older_rewinds` does for the releases before format 10. Then set a lasting doubt if it has, if it has no `ConversationState`, and if its journal holds a reply.
A checkpoint hides the replies before it, so a workflow with one must count as having had a reply. A doubt pauses a run only at its next reply, so one that has had its last reply also needs a pause before its commit.

**Why it is open.** The cure changes what `OldReleasesIT` expects. Its workflows `rewound` and `rewound-checkpointed` of 804cb734 are of this kind, and today commit "old-yes yes at 2" with no operator. They would need a waiver, as those of earlier releases do.
That test could not be run in the time that was left.

**Meanwhile.** Before the upgrade, look at each running workflow whose status shows rewinds, and cancel it if a reply was given for other data.

**Test.** `OldRewindsTest`, marked `@KnownBug`.
