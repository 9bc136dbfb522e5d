# 3651. A slow spell of 15 s throttles an idle cluster for a minute after its end (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** Each home got 4.5 starts a second. For 15 s a service's posted answers took 6 s in place of 0.2 s. Up to half of the starts were then refused, until a minute after the service was quick again.

**Cause.** `SenderQueue.posted` discards a round whose 16 posts took over 5 s. Once the starts have been halved, every round takes that long, so the throttle hides the evidence that could lift it. This comes from reading the code, and no fix has been tried.

**Test.** `PostsWithoutAQueueTest` has a case that is expected to fail. Its control, which passes, has no slow spell.
