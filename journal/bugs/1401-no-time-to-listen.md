# 1401: A question with no time left lost its reply to another

**Found by.** The simulation's dialogues, run [alone](../order-of-arrival.md#finding-rare-orders).

**How it showed.** A run asked, saw that its deadline had passed, and ended without a wait. It was rewound, asked something else first, and took the yes for that.

**Cause.** A call after which its run never listened counted as having asked nobody.

**Fix.** It counts as a question if the run has since read the clock, or has looked at a pattern that names the workflow.

**A fix that failed.** Counting any message that came after the call paused a workflow over a message that no wait takes.

**Test.** `OtherWaitsTest.aQuestionCountsThoughItsRunHadNoTimeToListen`.

**Cost.** More pauses, where such a run is rewound into one that waits for a new reply.
