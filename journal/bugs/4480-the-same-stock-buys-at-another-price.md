# 4480: A rerun "finds the same", and a yes to 900 buys at 90,000

**Found by.** A second reader of the fixes of [4061](4061-seal-pauses-a-purchase-that-found-its-stock-again.md) and [4240](4240-yes-is-the-exception.md), in the test kit. None of it was shown on real nodes, and no release had the seal.

**How it showed.** Both fixes let a yes through once the rerun has repeated its *premises*, which are the matches and peeks that a removed output had followed. Each of these committed another price than the yes was for:

| The way | With a posted yes (4061) | With a yes that is the exception (4240) |
| --- | --- | --- |
| Two lots at 900 were one premise, so one at 900 and one at 90,000 repeated it. | Shown | Shown |
| Two lots changed places. | Shown | The first story paused for another reason. |
| The price was read before the match that was cut, and changed while the rerun had said nothing yet. That second cut removed no output, so it added no premise. | Shown | The same. |
| In that same moment, a review swapped the lot for a dearer one, since the rerun had no outputs to compare yet. | Shown | Shown |
| The price came from the clock. | Shown | Open, see below. |
| The price came from a race that another branch won in the rerun. | Shown | Open, see below. |

**Cause.** The premises were a set, they began at the first cut, and only a cut that removed an output added to them. The fix of 4061 also took equal premises for an equal run.

**Fix.** `SealPremises` now keeps one invariant: every look that a removed output has followed is the exception, is a premise, or is still in the journal as it was.

- Premises on one pattern are repeated one for one, in their order. A look that differs is remembered, and for good if an output has followed it.
- The seal knows how far removed outputs reach into the journal that stays. A later cut before that point adds the looks in between, and a swap there adds a premise that no run can repeat.
- A posted answer needs more than the premises. The run must have passed through the hash of all that each earlier run had said, with no other look on the way. The earlier run must not have read the clock or had a timer fire since the match.

**Wrong guesses.**

- *One entry for each look will do.* `RewindsTest` has a branch that counts a channel 100 times. Beyond 64 looks, equal ones on a pattern are now one premise, which every later look there must equal.
- *A premise belongs to its branch, and a timeout is a result like any other.* `TimedOutWaitsTest` demands that a tuple which nobody asked for goes to the first wait of the rerun, in whichever branch. So the branch is left out, and timeouts have no order.
  A tuple in place of a timeout is still a difference, unless the earlier run had that tuple from another such wait.
- *Comparing the outputs is enough for a posted answer.* It misses a price that the approver has read in the space.

**What no rule can tell.** A run whose exception is a yes can still get another price from the clock, a race or a new read-only call. Its journal is that of a workflow that takes a changed counter and shows a new time stamp, which must go on. The manual lists that.

**Tests.** `PremisesTest` runs each way with both kinds of yes, with and without showing the price, and with and without a resume at every wait. It also has the runs that must go on.

**Not attacked by a test.** Migrations of a sealed run were only read: one that cuts the journal or changes a report leaves a premise that is unknown.

**Cost.** A sealed workflow stores about 20 more bytes for each premise, and one hash for each run that was cut. A workflow that is not sealed pays one comparison for each output.
A run that has used its exception is now also paused if a lot before its last removed output is swapped.
