package dev.fermata.testkit.seal;

import static dev.fermata.testkit.seal.Approvals.FIRST_PRICE;
import static dev.fermata.testkit.seal.Approvals.NO;
import static dev.fermata.testkit.seal.Approvals.YES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channel;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.Workers;
import dev.fermata.testkit.seal.Approvals.Amount;
import dev.fermata.testkit.seal.Approvals.Asking;
import dev.fermata.testkit.seal.Approvals.Hearing;
import dev.fermata.testkit.seal.Approvals.Order;
import dev.fermata.testkit.seal.Approvals.Pause;
import dev.fermata.testkit.seal.Approvals.Script;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each way of asking meets each way of replying, on each kind of worker. The approver says yes to
 * the first question that she sees, sooner or later, and the price changes at some other time.
 */
class RandomApprovalsTest {
  private static final Duration MOMENT = Duration.ofMinutes(10);
  private static final int MOMENTS = 70;
  private static final long SECOND_PRICE = 90_000;

  /**
   * @param yesDelay how many moments the approver takes
   * @param changeAt the moment at which the price changes
   */
  private record Story(Script script, int yesDelay, int changeAt) {}

  /** A hunt can name more with -Dfrom and -Dseeds. */
  static IntStream seeds() {
    int from = Integer.getInteger("from", 0);
    return IntStream.range(from, from + Integer.getInteger("seeds", 50));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aYesBuysOnlyAtThePriceForWhichItWasGiven(int seed) {
    var story = story(seed);
    var outcomes = new EnumMap<Workers, String>(Workers.class);
    for (var workers : Workers.values()) {
      outcomes.put(workers, new Trial(workers, story).play());
    }

    assertThat(outcomes.values())
        .as("%s in %s", outcomes, story)
        .containsOnly(outcomes.get(Workers.PLAIN));
  }

  private static Story story(int seed) {
    var random = new SplittableRandom(seed);
    var pauses = Pause.values();
    var script =
        new Script(
            Asking.values()[seed % Asking.values().length],
            Hearing.values()[seed / Asking.values().length % Hearing.values().length],
            random.nextBoolean(),
            random.nextInt(3) == 0,
            random.nextInt(3) == 0,
            random.nextBoolean() ? Pause.NOTHING : pauses[random.nextInt(pauses.length)],
            pauses[random.nextInt(pauses.length)],
            pauses[random.nextInt(1, pauses.length)]);
    return new Story(script, random.nextInt(8), random.nextInt(8));
  }

  private static final class Trial {
    private final Story story;
    private final TestCluster cluster;
    private final Stub<Amount, Amount> mails;
    private final Stub<Amount, Amount> gets;
    private final Stub<Amount, Amount> signatures;
    private final Run run;
    private long price = FIRST_PRICE;
    private long approvedPrice;
    private int yesAt = Integer.MAX_VALUE;
    private boolean changesWhileRunning;

    Trial(Workers workers, Story story) {
      this.story = story;
      cluster = workers.cluster(Approvals.class);
      mails = cluster.stub(Approvals.MAIL, Amount.class).answer(it -> it);
      gets = cluster.stub(Approvals.GET, Amount.class).answer(it -> it);
      signatures = cluster.stub(Approvals.SIGN, Amount.class);
      cluster.stub(Approvals.SLOW, Amount.class);
      cluster.put(Approvals.PRICE, new Amount(price));
      cluster.put(Approvals.DECISION, NO);
      cluster.put(Approvals.PENDING, NO);
      run = cluster.start("buy", story.script());
      cluster.skip(Duration.ofMinutes(1));
    }

    /** Returns how the workflow has ended. */
    String play() {
      for (int now = 0; now < MOMENTS && run.isRunning() && !run.status().hasPaused(); now++) {
        if (approvedPrice == 0 && question().isPresent()) {
          approvedPrice =
              story.script().namesThePrice() && !signs() ? question().get().cents() : price;
          yesAt = now + story.yesDelay();
        }
        if (now == yesAt) {
          sayYes();
        }
        if (now == story.changeAt() && run.isRunning()) {
          changesWhileRunning = true;
          replace(Approvals.PRICE, new Amount(price), new Amount(SECOND_PRICE));
          price = SECOND_PRICE;
        }
        cluster.skip(MOMENT);
      }
      return judge();
    }

    private String judge() {
      var status = run.status();
      if (status.hasPaused()) {
        assertThat(status.getPaused().getReason()).as("%s", story).isEqualTo("conflict");
        assertThat(changesWhileRunning || looksBind())
            .as("a pause has a cause: %s", story)
            .isTrue();
        assertThat(cluster.count(Approvals.ORDERS)).isZero();
        return "paused";
      }
      assertThat(status.getEnding().getCommitted()).as("%s after %s", status, story).isTrue();
      var order = run.result(Order.class);
      assertThat(order.cents()).as("%s", story).isEqualTo(price);
      if (order.hadAYes()) {
        assertThat(order.cents()).as("the price of the yes in %s", story).isEqualTo(approvedPrice);
      }
      return order.toString();
    }

    private boolean signs() {
      return story.script().hearing() == Hearing.POSTED_ANSWER;
    }

    /** Whether the yes itself turns a match false. */
    private boolean looksBind() {
      return switch (story.script().hearing()) {
        case TRY_TAKE, RESERVE, COUNT, REWRITTEN_RECORD -> true;
        case TAKE -> story.script().looksFirst();
        case MESSAGE, POSTED_ANSWER, PEEK, PEEK_AT_EVERY_KEY, REMOVAL -> false;
      };
    }

    private Optional<Amount> question() {
      if (signs() && signatures.requests().isEmpty()) {
        return Optional.empty(); // Its answer belongs to the call that she signs.
      }
      return switch (story.script().asking()) {
        case DEED, QUESTION -> mails.requests().stream().findFirst();
        case GET -> gets.requests().stream().findFirst();
        case LABEL ->
            Optional.ofNullable(run.labels().get("cents"))
                .map(it -> new Amount(Long.parseLong(it.getFirst())));
        case PROGRESS ->
            run.status().getReport().getProgress().isEmpty()
                ? Optional.empty()
                : Optional.of(run.progress(Amount.class));
      };
    }

    private void sayYes() {
      switch (story.script().hearing()) {
        case MESSAGE -> run.send(Approvals.BOX, "yes", YES);
        case POSTED_ANSWER -> signatures.next().answer(YES);
        case TAKE, TRY_TAKE, RESERVE, PEEK, PEEK_AT_EVERY_KEY, COUNT ->
            cluster.put(Approvals.OK, YES);
        case REWRITTEN_RECORD -> replace(Approvals.DECISION, NO, YES);
        case REMOVAL -> cluster.take(Approvals.PENDING, NO, 1);
      }
    }

    private void replace(Channel<Amount> channel, Amount old, Amount changed) {
      cluster.put(channel, changed);
      cluster.take(channel, old, 1);
    }
  }
}
