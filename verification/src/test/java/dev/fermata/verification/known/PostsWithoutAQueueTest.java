package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** A bank posts its answers after times that do not depend on its load. The cluster is idle. */
class PostsWithoutAQueueTest {
  private final Surge surge = Surge.unlimited();

  @Test
  void batchesAreAccepted() {
    assertThatBatchesAreAccepted(() -> 3_100);
  }

  @Test
  void alsoIfTheAnswersTakeVaryingTimes() {
    var random = surge.scheduler.newRandom();
    assertThatBatchesAreAccepted(() -> random.nextLong(200, 6_000));
  }

  @Test
  void steadyStartsAreAccepted() {
    assertThatStartsAreAcceptedAfterASpell(200);
  }

  @Test
  void alsoSoonAfterASlowSpell() {
    assertThatStartsAreAcceptedAfterASpell(6_000);
  }

  @Test
  void aServiceThatHasOnlyBecomeSlowerDelaysNoStart() {
    long slowAt = surge.scheduler.millis() + 25_000;
    surge.services =
        (post, respond) ->
            surge.postLater(post, respond, surge.scheduler.millis() < slowAt ? 1_000 : 9_000);

    surge.offer(20 * 70, 70_000, "check", Surge.order(60));

    assertThatAllWereAccepted(surge.offersSince(0));
    assertThat(surge.offersSince(0)).allMatch(it -> it.waitMillis() < 100);
  }

  private void assertThatBatchesAreAccepted(LongSupplier answerMillis) {
    surge.services = (post, respond) -> surge.postLater(post, respond, answerMillis.getAsLong());

    for (int batch = 0; batch < 6; batch++) {
      surge.offer(100, 1_000, "check", Surge.order(60));
      surge.scheduler.runFor(19_000);
    }

    assertThatAllWereAccepted(surge.offersSince(0));
  }

  /** Answers take 200 ms, except in a spell of 15 s. The next 25 s are not judged. */
  private void assertThatStartsAreAcceptedAfterASpell(long answerMillis) {
    long spellAt = surge.scheduler.millis() + 25_000;
    long overAt = spellAt + 15_000;
    surge.services =
        (post, respond) -> {
          long now = surge.scheduler.millis();
          surge.postLater(post, respond, now >= spellAt && now < overAt ? answerMillis : 200);
        };

    surge.offer(540, 120_000, "check", Surge.order(60));

    assertThatAllWereAccepted(surge.offersSince(overAt + 25_000));
  }

  private static void assertThatAllWereAccepted(List<Surge.Offer> offers) {
    var refusals =
        offers.stream().filter(it -> !it.isAccepted()).map(Surge.Offer::outcome).toList();
    assertThat(offers).isNotEmpty();
    assertThat(refusals.stream().distinct())
        .as("the responses to %d of %d starts", refusals.size(), offers.size())
        .isEmpty();
  }
}
