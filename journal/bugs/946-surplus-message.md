# 946: A message that no wait takes paused a workflow

**Found by.** A model that wrote none of the code, on real nodes, when it attacked the first version of the [transcript](../transcript.md).

**How it showed.** A buyer sent a second yes. The price was read after the first, and its change paused the order.

**Cause.** Every delivered message bound the next run.

**Fix.** One that an ended run had not taken is only a hint.

**Test.** `RepliesTest.aMessageThatNoWaitTakesPausesNothing`.

**Why the simulation missed it.** Its listeners to mailboxes make no call after their last wait.
