# 3253: An acknowledged cancellation is kept from its wait

**Found by.** An outside review of release 0.6, on three real nodes.

**How it showed.** A buyer cancelled at once, a policy was renamed, and the order was rerun after its first wait had timed out. Its wait for a cancellation then timed out too, and it committed.

**Cause.** A rerun held back every message that the run before it had not taken, for as long as it read what a replay had foreseen. An approval in another mailbox took it off that path, and released nothing.

**The fix.** No message is held back any longer. Such a rerun has [the seal](../the-seal.md), and is paused at the first message that it would get.

**Tests.** `SealTest.aRerunThatTheClockTakesOnAnotherPathOverlooksNoCancellation`, and `PolledRepliesTest.oneThatHasComeTooLateForItsWaitPausesTheRerun`.

**What it costs.** A message that came too late for its wait now pauses the rerun of that wait.

**Wrong guesses.** A first fix released the messages at any reply or reading of the clock. That was one more list of inputs, and each that it lacked would have lost a message.
