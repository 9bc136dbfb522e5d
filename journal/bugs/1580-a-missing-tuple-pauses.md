# 1580: A tuple that is missing for a moment pauses a workflow that has had a reply

**Found by.** A model that wrote none of the code, on real nodes, when it added a price that is taken away and put back to the audit's bookings.

**How it shows.** 260 of 1,409 such bookings were paused as `conflict`, and stayed so after the same price had returned. A plain resume ends them.

**Cause.** The rewound run blocks in its `read`. The old reply was the only input left, so it was offered, and the check refused it.

**Fix.** A refused input waits while the run is blocked at a match that it repeats and that is no reply. It is judged again when the run goes on.
A timer that no earlier run has seen fire still pauses it, or a deadline would pass unseen.

**Test.** `MissingPriceTest`. The audit still resumes such bookings, and has not been run without that.

**Cost.** If the tuple never returns, the workflow waits for it and is not paused. Its messages wait too.
