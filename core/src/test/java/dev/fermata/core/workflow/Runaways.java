package dev.fermata.core.workflow;

import static dev.fermata.core.workflow.SharedTypes.A;
import static dev.fermata.core.workflow.SharedTypes.B;
import static dev.fermata.core.workflow.SharedTypes.ECHO;
import static dev.fermata.core.workflow.SharedTypes.FAIL;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.Item;
import dev.fermata.core.workflow.SharedTypes.None;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Programs that go wrong only once they run. */
final class Runaways {
  record Text(String text) {}

  record Picky(String n) {}

  record Anything(Object value) {}

  private Runaways() {}

  @Workflow
  static void endlessLoop(Flow flow, None none) {
    flow.put(A, new Item(1));
    while (true) {
      try {
        Math.abs(flow.id().length());
      } catch (Throwable swallowed) {
        flow.put(A, new Item(2));
      }
    }
  }

  @Workflow
  static void endlessWaits(Flow flow, None none) {
    var nothing = flow.privateChannel(Item.class);
    while (true) {
      flow.tryTake(nothing);
    }
  }

  @Workflow
  static void endlessWork(Flow flow, None none) {
    for (int i = 0; ; i++) {
      if (i % 100_000 == 0) {
        flow.tryRead(B);
      }
    }
  }

  @Workflow
  static void endlessPuts(Flow flow, None none) {
    for (int n = 0; ; n++) {
      flow.put(A, new Item(n));
      flow.tryRead(B);
    }
  }

  @Workflow
  static void endlessReading(Flow flow, None none) {
    var texts = Channels.named("texts", Text.class).at("k");
    flow.put(texts, new Text("x".repeat(500_000)));
    while (true) {
      flow.tryRead(texts, 1);
    }
  }

  @Workflow
  static void endlessClock(Flow flow, None none) {
    while (true) {
      flow.now();
    }
  }

  @Workflow
  static int recursion(Flow flow, None none) {
    return 1 + recursion(flow, none);
  }

  @Workflow
  static void forkFlood(Flow flow, None none) {
    flow.spawn(branch -> forkFlood(branch, none));
    flow.spawn(branch -> forkFlood(branch, none));
  }

  @Workflow
  static void oversizedTuple(Flow flow, None none) {
    flow.put(Channels.named("texts", Text.class).at("k"), new Text("x".repeat(1 << 20)));
  }

  @Workflow
  static void tupleThatContainsItself(Flow flow, None none) {
    var list = new ArrayList<Object>();
    list.add(list);
    flow.put(flow.privateChannel(Anything.class), new Anything(list));
  }

  @Workflow
  static void tupleThatRepeatsItself(Flow flow, None none) {
    var text = "x".repeat(100_000);
    var repeats = new ArrayList<String>();
    while (repeats.size() < 100_000) {
      repeats.add(text);
    }
    flow.put(flow.privateChannel(Anything.class), new Anything(repeats));
  }

  @Workflow
  static void tooManyCopies(Flow flow, None none) {
    flow.put(A, new Item(1), 1L << 53);
    flow.put(A, new Item(1));
  }

  @Workflow
  static void misspeltField(Flow flow, None none) {
    flow.take(A.where("m", 1));
  }

  @Workflow
  static Object resultThatIsNotJson(Flow flow, None none) {
    return new StringBuilder();
  }

  @Workflow
  static void failureThatNobodyJoins(Flow flow, None none) {
    flow.fork(branch -> branch.call(FAIL, new Item(1)));
  }

  @Workflow
  static void joinOfACancelledBranch(Flow flow, None none) {
    var child = flow.fork(branch -> branch.call(ECHO, new Item(1)));
    child.cancel();
    child.join();
  }

  @Workflow
  static void deadlock(Flow flow, None none) {
    var nothing = flow.privateChannel(Item.class);
    flow.fork(branch -> branch.take(nothing)).join();
  }

  @Workflow
  static void entangled(Flow flow, None none) {
    var giver = flow.spawn(branch -> branch.put(B, new Item(1)));
    flow.take(B);
    giver.cancel();
  }

  @Workflow
  static Object unsavable(Flow flow, None none) {
    var stream = List.of(1, 2).stream();
    flow.sleep(Duration.ofSeconds(1));
    flow.sleep(Duration.ofSeconds(1));
    return stream.count();
  }
}
