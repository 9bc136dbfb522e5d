package dev.fermata.verification.known;

import org.junit.jupiter.api.Test;

/** A flood of purchases, which get a quote in 8 s and ask a bank that takes 5 calls a second. */
class LaterLimitedCallTest {
  private final Surge surge = Surge.withBankRate("5/s");

  @Test
  void whatIsAcceptedCommitsIfTheBankIsAskedFirst() {
    assertThatLaterWorkflowsCommit("checkThenQuote");
  }

  @Test
  void alsoIfItIsAskedAfterTheQuote() {
    assertThatLaterWorkflowsCommit("quoteThenCheck");
  }

  /** The first 30 s are not judged, since the cluster cannot know the workflows yet. */
  private void assertThatLaterWorkflowsCommit(String type) {
    surge.services =
        (post, respond) ->
            surge.scheduler.after(
                post.service().equals("shop") ? 8_000 : 0, () -> respond.accept(200));
    long began = surge.scheduler.millis();

    surge.offer(50 * 90, 90_000, type, Surge.order(10));

    surge.assertThatFewTimeOut(surge.offersSince(began + 30_000));
  }
}
