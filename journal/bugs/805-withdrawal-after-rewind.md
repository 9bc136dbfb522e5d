# 805: A later tuple won the choice that a message had won

**Found by.** A model that wrote none of the code found it, on real nodes.

**How it showed.** A withdrawn order bought an offer after a rewind.

**Cause.** A lone branch was taken to be in no race, so its match had no turn. Since mailboxes it is in one.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. The message and the choice each have a line.

**Test.** `RepliesTest.aMessageThatHasWonAChoiceWinsItAgain`.

**Why the simulation missed it.** No program chose between a mailbox and the space.
