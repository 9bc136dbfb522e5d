package dev.fermata.testkit.reservations;

import static dev.fermata.testkit.reservations.Cart.BRANCHES;
import static dev.fermata.testkit.reservations.Cart.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.Workers;
import dev.fermata.testkit.reservations.Cart.Prompt;
import dev.fermata.testkit.reservations.Cart.Step;
import dev.fermata.testkit.reservations.Cart.Unit;
import dev.fermata.testkit.reservations.Cart.Verb;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A {@link Cart} reserves, takes, puts, cancels and is rewound at random. After each step rivals
 * find out how many copies it keeps, and that is judged only by what the cart has been told.
 */
@ParameterizedClass
@EnumSource(Workers.class)
class RandomReservationsTest {
  private static final int STEPS = 40;

  /** What one branch of the present run has done. */
  private static final class Hand {
    /** Less what it has put, like the next. */
    int reserved;

    int taken;
    int everGranted;

    /** A branch cannot be dropped if another's outcome rests on what it has staged. */
    boolean mayBeReliedOn;
  }

  private final TestCluster cluster;
  private final Stub<Prompt, Step> shopper;
  private final Map<Integer, Stub<Prompt, Step>.Held> prompts = new TreeMap<>();
  private final Map<Integer, Hand> hands = new TreeMap<>();
  private final Deque<Run> rivals = new ArrayDeque<>();
  private final List<String> story = new ArrayList<>();
  private int stock;
  private int keptByRewinds;
  private int neverCancelled;
  private int mostAtOnce;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 60));
  }

  RandomReservationsTest(Workers workers) {
    cluster = workers.cluster(Cart.class);
    shopper = cluster.stub(Cart.NEXT, Prompt.class);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aWorkflowKeepsWhatItWasToldAndNoMoreThanItHasHadAtOnce(int seed) {
    var random = new Random(seed);
    stock = 2 + random.nextInt(7);
    cluster.put(Cart.STOCK, new Unit(), stock);
    var cart = cluster.start("shop", new Unit());
    beginRun();
    for (int i = 0; i < STEPS; i++) {
      act(random.nextInt(12), random.nextInt(BRANCHES), 1 + random.nextInt(2));
      assertThat(kept())
          .as("copies kept, of %d, after %s", stock, story)
          .isBetween(promised(), Math.min(mostAtOnce, neverCancelled));
    }

    boolean commits = random.nextBoolean();
    if (commits) {
      prompts.values().forEach(prompt -> prompt.answer(new Step(Verb.END, 0)));
      cart.committed();
      stock -= sum(hand -> hand.taken);
    } else {
      cart.cancel();
    }
    assertThat(cluster.count(Cart.STOCK)).isEqualTo(stock);
    assertThat(kept()).isZero();
  }

  private void act(int action, int branch, int copies) {
    switch (hands.containsKey(branch) ? action : 0) {
      case 0, 1 -> rewind();
      case 2 -> cancel(branch);
      case 3 -> take(branch, copies);
      case 4, 5 -> put(branch, copies);
      case 6 -> changeRivals(copies == 1);
      default -> reserve(branch, copies);
    }
  }

  private void reserve(int branch, int copies) {
    noteReliance(copies);
    boolean got = order(branch, Verb.RESERVE, copies);
    if (copies <= free()) {
      assertThat(got).as("the last grant of %s, of %d", story, stock).isTrue();
    }
    if (got) {
      var hand = hands.get(branch);
      mostAtOnce = Math.max(mostAtOnce, needed() + copies);
      hand.reserved += copies;
      hand.taken += copies;
      hand.everGranted += copies;
      neverCancelled += copies;
    }
  }

  private void take(int branch, int copies) {
    if (copies <= free()) {
      noteReliance(copies);
      assertThat(order(branch, Verb.TAKE, copies)).isTrue();
      hands.get(branch).taken += copies;
    }
  }

  private void noteReliance(int copies) {
    if (copies > free() || sum(hand -> hand.taken) < 0) {
      hands.values().forEach(hand -> hand.mayBeReliedOn |= hand.taken != 0);
    }
  }

  private void put(int branch, int copies) {
    var _ = order(branch, Verb.PUT, copies);
    hands.get(branch).reserved -= copies;
    hands.get(branch).taken -= copies;
  }

  private void cancel(int branch) {
    if (!hands.get(branch).mayBeReliedOn) {
      var _ = order(ROOT, Verb.CANCEL, branch);
      prompts.remove(branch);
      int freed = hands.remove(branch).everGranted;
      keptByRewinds = Math.max(0, keptByRewinds - freed);
      neverCancelled -= freed;
    }
  }

  private void rewind() {
    story.add("rewind");
    keptByRewinds = promised();
    cluster.put(Cart.REWINDS, new Unit());
    prompts.get(ROOT).answer(new Step(Verb.LOOK, 0));
    beginRun();
  }

  private void changeRivals(boolean oneComes) {
    if (oneComes && free() > 0) {
      var rival = rival(1);
      if (rival.isRunning()) {
        rivals.add(rival);
      }
    } else if (!rivals.isEmpty()) {
      rivals.remove().cancel();
    }
    story.add(rivals.size() + " rivals");
  }

  private void beginRun() {
    IntStream.range(0, BRANCHES).forEach(branch -> hands.put(branch, new Hand()));
    for (int i = 0; i <= BRANCHES; i++) {
      var prompt = shopper.next();
      prompts.put(prompt.request().branch(), prompt);
    }
  }

  private boolean order(int branch, Verb verb, int number) {
    prompts.get(branch).answer(new Step(verb, number));
    var next = shopper.next();
    assertThat(next.request().branch()).isEqualTo(branch);
    prompts.put(branch, next);
    story.add("%d: %s %d".formatted(branch, verb, number));
    return next.request().got();
  }

  private int promised() {
    return Math.max(keptByRewinds, sum(hand -> hand.reserved));
  }

  /** How many committed copies the cart takes, if the branches that have put more are dropped. */
  private int needed() {
    return sum(hand -> Math.max(0, hand.taken));
  }

  private int free() {
    return stock - rivals.size() - needed();
  }

  private int sum(ToIntFunction<Hand> copies) {
    return hands.values().stream().mapToInt(copies).sum();
  }

  /** Finds the most copies that a rival can get, and returns the rest. */
  private int kept() {
    cluster.skip(Duration.ofSeconds(1));
    int left = stock - rivals.size();
    for (int copies = left; copies > 0; copies--) {
      var rival = rival(copies);
      if (rival.isRunning()) {
        rival.cancel();
        cluster.skip(Duration.ofSeconds(1));
        return left - copies;
      }
    }
    return left;
  }

  private Run rival(int copies) {
    var rival = cluster.start("rival", new Step(Verb.RESERVE, copies));
    cluster.skip(Duration.ofSeconds(1));
    return rival;
  }
}
