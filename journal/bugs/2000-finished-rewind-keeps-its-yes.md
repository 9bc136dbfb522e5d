# 2000: A rewind that an earlier release had finished keeps its old yes

**Found by.** A second reading of [the rule for rewinds](../replay-retry-or-pause.md), by a model.

**How it shows.** Under release 804cb734, Dana approves a purchase at 900. The price becomes 90,000, and that release rewinds the workflow and gives it her yes again, since no call had named the price.
The workflow parks for Eli. After the upgrade Eli approves, and it commits at 90,000, as it would have without the upgrade.

**Cause.** `OldRewinds.convert` puts replies in doubt only if the run was still behind an earlier one. This run has caught up, and all its matches are true, so nothing reviews it.

**The fix.** `History` says whether the workflow has had any rewind. If it has, has no `ConversationState`, and has had a reply, `OldRewinds` sets a lasting doubt. A checkpoint hides the replies before it, so a workflow with one counts as having had a reply.
A doubt pauses a run only at its next reply, so this one also pauses it before a new deed and before its commit. One waiver ends all three.

The price is a needless pause for a workflow whose rewind came before all its replies. The old release kept only a count of rewinds, so nothing shows that.

**A neighbour, found while fixing it.** A tuple that an earlier release had stored has no position, and so counted as older than all that the workflow had said. If a yes was put just before the upgrade, and a polling workflow found it afterwards,
it was no reply, and a new price was retried and bought. For a workflow that an earlier release has run, such a tuple now has an unknown date.

**Tests.** `OldRewindsTest`, `OldRepliesTest`, and the workflows `rewound` and `rewound-checkpointed` in `OldReleasesIT`.
