# 3651. A slow spell of 15 s throttles an idle cluster for a minute after its end

**Who found it.** An outside review, on real processes of release 0.6.

**How it showed.** Each home got 4.5 starts a second. For 15 s a service's posted answers took 6 s in place of 0.2 s. Up to half of the starts were then refused, until a minute after the service was quick again.

**Cause.** `SenderQueue.posted` discards a round whose 16 posts took over 5 s. Once the starts have been halved, every round takes that long, so the throttle hides the evidence that could lift it.

**Fix.** `AnswerDelay` replaces `SenderQueue`. It discards no round. A step in the service's time begins with a pause in its answers, after which the own time is measured anew, so the spell sets no pace at all. A pace ends two seconds and two round trips after the last sign of a queue, unless starts still stand in line. [One pacer](../one-pacer.md) has the options, the wrong guesses and the costs.

**Test.** `PostsWithoutAQueueTest`, whose mark is gone. A new case covers a service that goes from 1 s to 9 s, which the design review had suspected.
