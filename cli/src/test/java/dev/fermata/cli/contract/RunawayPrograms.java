package dev.fermata.cli.contract;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Workflows that run away, each in another way, and some heavy ones that do not. */
@SuppressWarnings({"InfiniteLoopStatement", "ModifiedButNotUsed", "UnusedVariable"})
final class RunawayPrograms {
  record None() {}

  record Count(int n) {}

  /** The runtime calls this constructor, first of all on the node that is asked to start. */
  record SlowInput(int n) {
    SlowInput {
      n = (int) forEver();
    }
  }

  /** The runtime calls its hash code whenever it copies or saves a set of these. */
  static final class SlowKey {
    boolean armed;

    @Override
    public int hashCode() {
      return armed ? (int) forEver() : 0;
    }

    @Override
    public boolean equals(Object other) {
      return this == other;
    }
  }

  static final class SlowMessage extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      return "" + forEver();
    }
  }

  private static final Channels<Count> COUNTS = Channels.named("counts", Count.class);

  private static final int STEPS = 25;

  private RunawayPrograms() {}

  /** Runs no code of the program's own meanwhile, so no count of instructions can end it. */
  private static long forEver() {
    return LongStream.range(0, Long.MAX_VALUE).sum();
  }

  private static void hashForAFifthOfASecond() throws NoSuchAlgorithmException {
    var digest = MessageDigest.getInstance("MD5");
    var block = new byte[1 << 20];
    for (int i = 0; i < 120; i++) {
      digest.update(block);
    }
  }

  private static List<String> names(String prefix, int count) {
    return new ArrayList<>(IntStream.range(0, count).mapToObj(i -> prefix + i).toList());
  }

  @Workflow
  static int leak(Flow flow, None none) {
    var kept = new ArrayList<long[]>();
    while (true) {
      kept.add(new long[1 << 20]);
      flow.now();
    }
  }

  @Workflow
  static int leakInsideTheJdk(Flow flow, None none) {
    return IntStream.range(0, Integer.MAX_VALUE).boxed().distinct().toList().size();
  }

  @Workflow
  static int hugeText(Flow flow, None none) {
    var text = "x";
    while (true) {
      text += text;
    }
  }

  @Workflow
  static int hugeArray(Flow flow, None none) {
    return new long[Integer.MAX_VALUE].length;
  }

  @Workflow
  static boolean removeAll(Flow flow, None none) {
    return names("a", 200_000).removeAll(names("b", 200_000));
  }

  @Workflow
  static boolean backtrack(Flow flow, None none) {
    return "a".repeat(60).matches("(.*a){30}b");
  }

  @Workflow
  static int search(Flow flow, None none) {
    return "a".repeat(4_000_000).indexOf("a".repeat(1_000_000) + "b");
  }

  @Workflow
  static int scale(Flow flow, None none) {
    return BigDecimal.ONE.setScale(200_000_000).signum();
  }

  @Workflow
  static int nestedHash(Flow flow, None none) {
    List<Object> nested = List.of();
    for (int i = 0; i < 60; i++) {
      nested = List.of(nested, nested);
    }
    return nested.toString().length();
  }

  @Workflow
  static int recursion(Flow flow, None none) {
    var list = new ArrayList<Object>();
    list.add(List.of(list));
    return list.toString().length();
  }

  @Workflow
  static int ownRecursion(Flow flow, None none) {
    return flow.id().isEmpty() ? 0 : 1 + ownRecursion(flow, none);
  }

  @Workflow
  static int internalError(Flow flow, None none) {
    throw new InternalError("unreachable");
  }

  /** The JDK's matcher recurses for each character. */
  @Workflow
  static boolean deepMatch(Flow flow, None none) {
    return "ab ".repeat(5_000).matches("(\\w|\\s)*");
  }

  /** Each step is far within a sandbox's limit, and all of them together are not. */
  @Workflow
  static void steady(Flow flow, None none) throws NoSuchAlgorithmException {
    for (int i = 0; i < STEPS; i++) {
      hashForAFifthOfASecond();
      flow.sleep(Duration.ofMillis(1));
    }
  }

  /** The same, with waits that end at once. */
  @Workflow
  static void restless(Flow flow, None none) throws NoSuchAlgorithmException {
    for (int i = 0; i < STEPS; i++) {
      hashForAFifthOfASecond();
      flow.now();
    }
  }

  /** Whether it is a runaway depends on its input. */
  @Workflow
  static void hashes(Flow flow, Count fifths) throws NoSuchAlgorithmException {
    for (int i = 0; i < fifths.n(); i++) {
      hashForAFifthOfASecond();
    }
  }

  @Workflow
  static int slowInput(Flow flow, SlowInput input) {
    return input.n();
  }

  @Workflow
  static int slowKey(Flow flow, None none) {
    var key = new SlowKey();
    var keys = new HashSet<>(List.of(key));
    key.armed = true;
    return flow.fork(_ -> keys.size()).join();
  }

  @Workflow
  static int slowMessage(Flow flow, None none) {
    throw new SlowMessage();
  }

  @Workflow
  static int scan(Flow flow, None none) {
    var text = "word, ".repeat(12_000);
    int commas = 0;
    for (int at = text.indexOf(','); at >= 0; at = text.indexOf(',', at + 1)) {
      commas++;
    }
    return commas;
  }

  /** Too heavy for a lane, and it looks at the space, waits and stages effects in a sandbox. */
  @Workflow
  static int heavy(Flow flow, None none) {
    long[] large = new long[20 << 20];
    int taken = flow.take(COUNTS.at("in")).n() + large.length;
    flow.sleep(Duration.ofMillis(10));
    flow.put(COUNTS.at("out"), new Count(taken));
    return BigInteger.TWO.pow(taken).bitLength();
  }
}
