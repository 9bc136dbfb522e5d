package dev.fermata.testkit.worker;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.util.ArrayList;
import java.util.stream.IntStream;

/** Each workflow takes one row of the table of limits to 95%, and then waits at the gate. */
final class NearLimits {
  record None() {}

  record Item(int number, String text) {}

  static final int MOST_OF_A_MIB = (1 << 20) * 95 / 100;
  static final Channel<None> GATE = Channels.named("gate", None.class).at("k");
  static final Channel<Item> ITEMS = Channels.named("items", Item.class).at("k");
  static final Operation<Item, Item> ECHO =
      Operation.<Item, Item>of("mirror", "echo", Item.class).keyed();

  private NearLimits() {}

  static Item item(int number, int chars) {
    return new Item(number, "x".repeat(chars));
  }

  @Workflow
  static int waits(Flow flow, None none) {
    poll(flow, 1_900_000);
    return pass(flow, 1);
  }

  /** A turn of the inner loop counts as 14 steps. */
  @Workflow
  static int computing(Flow flow, None none) {
    long sum = 0;
    for (int round = 0; round < 10; round++) {
      for (int i = 0; i < 135_000_000; i++) {
        sum += i;
      }
      poll(flow, 1);
    }
    return pass(flow, Long.signum(sum));
  }

  @Workflow
  static int branches(Flow flow, None none) {
    var all = flow.forkEach(IntStream.range(0, 9_500).boxed().toList(), (it, _) -> it.read(GATE));
    return pass(flow, 0) + all.join().size();
  }

  @Workflow
  static int calls(Flow flow, None none) {
    var answers = new ArrayList<Item>();
    for (int i = 0; i < 19_000; i++) {
      answers.add(flow.call(ECHO, item(i, 394)));
    }
    return pass(flow, 0) + answers.size();
  }

  @Workflow
  static int stagedTuples(Flow flow, None none) {
    for (int i = 0; i < 95_000; i++) {
      flow.put(ITEMS, item(i, 0));
    }
    poll(flow, 10_000);
    return pass(flow, 1);
  }

  @Workflow
  static int matchedBytes(Flow flow, None none) {
    for (int i = 0; i < 128; i++) {
      flow.read(ITEMS);
    }
    return pass(flow, 1);
  }

  @Workflow
  static Item largeValues(Flow flow, None none) {
    var item = flow.call(ECHO, item(1, MOST_OF_A_MIB));
    flow.put(ITEMS, item);
    pass(flow, 0);
    return item;
  }

  @Workflow
  static int callsAfterTheCommit(Flow flow, None none) {
    for (int i = 0; i < 950; i++) {
      flow.callAfterCommit(ECHO, item(i, 4_100));
    }
    return pass(flow, 1);
  }

  /** Counts so many ranges, each of so many tuples, and changes their channel so many times. */
  record Counts(int ranges, int tuplesEach, int changes) {}

  @Workflow
  static int counts(Flow flow, Counts counts) {
    long found = 0;
    for (int i = 0; i < counts.ranges(); i++) {
      int from = counts.tuplesEach() > 0 ? -i : -i - 2;
      found += flow.count(ITEMS.where(Item::number, Is.between(from, counts.tuplesEach() - 1)));
    }
    for (int i = 0; i < counts.changes(); i++) {
      flow.put(ITEMS, item(1_000_000 + i, 0));
    }
    return pass(flow, (int) found);
  }

  /** Makes a checkpoint due, and waits. */
  private static int pass(Flow flow, int result) {
    poll(flow, 1_100);
    flow.read(GATE);
    return result;
  }

  private static void poll(Flow flow, int times) {
    var nothing = flow.privateChannel(None.class);
    for (int i = 0; i < times; i++) {
      flow.tryTake(nothing);
    }
  }
}
