# 3202: An approval that is got with `reserve` is no reply

**Found by.** An outside check of clients' requests against the promises, and a review of the design.

**How it showed.** A purchase got its grant with `reserve`, was rerun at a new price, reserved the same grant again, and committed 90,000.

**Cause.** `Wait.Matching.mayCarryAReply` left out reservations, on the guess that only goods are reserved.

**The fix.** The exemption is gone. Matches, reservations and peeks pass the one gate of [the seal](../the-seal.md).

**Tests.** `SealTest.aPolledYesIsAReply`, and `RandomApprovalsTest`.

**What it costs.** Goods that are reserved after an output need `asStock()`, like those that are taken.
