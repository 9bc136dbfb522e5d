# 3450: After an upgrade, an old approval buys at a new price

**Found by.** An outside review of upgrades, on real nodes.

**How it showed.** Release 804cb734 had rewound an approved purchase, whose rerun had not reached the approval yet. After the upgrade it got that approval, committed 90,000 and paid.

**Cause.** `OldRewinds` looked for evidence of an old reply: one in the present journal, or a call that was neither repeated nor excused. That release had excused every call of a run that ended without listening.

**The fix.** A workflow that a release before 0.6 had rewound gets [the seal](../the-seal.md) at the lowest position, unless no run of it can have had an output or a message. So does one for which 0.6 had stored a doubt.

**Tests.** `OldRepliesTest.oneThatHasYetToReachItsReplyIsPausedThere`, which had demanded the commit, and `aDoubtOfFormatElevenBecomesASeal`.

**What it costs.** Such a workflow is paused at its next reply, and at any match on a channel that is not stock.
