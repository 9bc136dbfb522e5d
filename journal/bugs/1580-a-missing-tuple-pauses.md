# 1580: A tuple that is missing for a moment pauses a workflow that has had a reply (open)

**Found by.** A model that wrote none of the code, on real nodes, when it added a price that is taken away and put back to the audit's bookings.

**How it shows.** 260 of 1,409 such bookings were paused as `conflict`, and stayed so after the same price had returned. A plain resume ends them.

**Cause.** The rewound run blocks in its `read`. That counts as another wait before its old reply, though it has made no other call or report. This is from the pause's text; the code was not read.

**A fix.** None has been tried. A run that is blocked only on a match that is no reply could wait, and be judged when it goes on.

**Test.** `MissingPriceTest`, which is expected to fail. The audit resumes such bookings, and should stop that once this is fixed.
