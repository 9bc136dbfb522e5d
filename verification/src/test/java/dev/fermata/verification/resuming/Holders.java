package dev.fermata.verification.resuming;

import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** Workflows that hold across their waits what is hard to save. */
final class Holders {
  record None() {}

  static final class Quiet extends RuntimeException {
    private static final long serialVersionUID = 1;

    Quiet() {
      super("quiet", null, false, true);
    }
  }

  @Workflow
  static int suppress(Flow flow, None none) {
    var quiet = new Quiet();
    flow.sleep(Duration.ofSeconds(1));
    flow.sleep(Duration.ofSeconds(1));
    quiet.addSuppressed(new IllegalStateException());
    return quiet.getSuppressed().length;
  }

  private static final Is.Equal NAMED = new Is.Equal(new BigDecimal("10.50"));
  private static final Operation<None, None> PING = Operation.of("a", "b", None.class);

  @Workflow
  @SuppressWarnings("ReferenceEquality")
  static List<Boolean> compare(Flow flow, None none) {
    var value = NAMED.value();
    var timeout = PING.timeout();
    var retry = Retry.standard();
    flow.sleep(Duration.ofSeconds(1));
    flow.sleep(Duration.ofSeconds(1));
    return List.of(value == NAMED.value(), timeout == PING.timeout(), retry == Retry.standard());
  }

  /** Holds more than one piece of a checkpoint can, even compressed. */
  @Workflow
  static int hoardNoise(Flow flow, None none) {
    var noise = new long[1_400_000];
    long next = 1;
    for (int i = 0; i < noise.length; i++) {
      next = next * 6364136223846793005L + 1442695040888963407L;
      noise[i] = next;
    }
    poll(flow);
    flow.sleep(Duration.ofMinutes(1));
    return noise[noise.length - 1] == next ? noise.length : -1;
  }

  /** Holds more than any checkpoint can. */
  @Workflow
  static int hoardMore(Flow flow, None none) {
    var large = new byte[65 << 20];
    poll(flow);
    return large.length;
  }

  /** A restore would need the view before it has filled the list. */
  @Workflow
  static int tangle(Flow flow, None none) {
    var list = new ArrayList<Object[]>();
    list.add(new Object[1]);
    list.getFirst()[0] = list.subList(0, 1);
    poll(flow);
    return list.size();
  }

  @Workflow(readOnly = true)
  static long report(Flow flow, None none) {
    return hide(flow, none);
  }

  @Workflow
  static int join(Flow flow, None none) {
    var text = new StringJoiner(",");
    poll(flow);
    return text.length();
  }

  @Workflow
  static long hide(Flow flow, None none) {
    var hidden = List.of(IntStream.range(0, 3));
    poll(flow);
    return hidden.getFirst().count();
  }

  private static void poll(Flow flow) {
    var own = flow.privateChannel(None.class);
    for (int i = 0; i < 12_000; i++) {
      var _ = flow.tryTake(own);
    }
  }

  @Workflow
  static int hoard(Flow flow, None none) {
    var large = new byte[11 << 20];
    var own = flow.privateChannel(None.class);
    for (int i = 0; i < 12_000; i++) {
      var _ = flow.tryTake(own);
    }
    flow.sleep(Duration.ofMinutes(1));
    return large.length;
  }
}
