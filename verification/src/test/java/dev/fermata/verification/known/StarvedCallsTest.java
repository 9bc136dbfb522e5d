package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import org.junit.jupiter.api.Test;

/** A bank takes 20 calls a second, and accepted workflows need more than their first call. */
class StarvedCallsTest {
  private final Surge surge = Surge.withBankRate("20/s");

  @Test
  void aCallThatFailedOnceIsSentAgain() {
    assertThatRetriesAreSent(8);
  }

  @Test
  void aCallThatFailedOnceIsSentAgainInAFlood() {
    assertThatRetriesAreSent(40);
  }

  @Test
  void aPaymentIsCaptured() {
    assertThatPaymentsAreCaptured(8);
  }

  @Test
  void aPaymentIsCapturedInAFlood() {
    assertThatPaymentsAreCaptured(40);
  }

  private void assertThatRetriesAreSent(int startsPerSecond) {
    var failed = new HashSet<String>();
    surge.services =
        (post, respond) ->
            respond.accept(
                post.workflow().endsWith("0") && failed.add(post.workflow()) ? 503 : 200);

    surge.offer(60 * startsPerSecond, 60_000, "check", Surge.order(20));

    surge.assertThatFewTimeOut(surge.offersSince(0));
  }

  private void assertThatPaymentsAreCaptured(int startsPerSecond) {
    long dueBefore = surge.scheduler.millis() + 40_000;
    var due = new HashSet<String>();
    var captured = new HashSet<String>();
    surge.services =
        (post, respond) -> {
          if (post.operation().equals("capture")) {
            captured.add(post.workflow());
          } else if (surge.scheduler.millis() < dueBefore) {
            due.add(post.workflow());
          }
          respond.accept(200);
        };

    surge.offer(60 * startsPerSecond, 60_000, "pay", Surge.order(20));

    assertThat(due).hasSizeGreaterThan(100);
    assertThat(due.stream().filter(it -> !captured.contains(it)).count())
        .as("of %d payments that are 20 s old, those that were not captured", due.size())
        .isLessThanOrEqualTo(due.size() / 10);
  }
}
