package dev.fermata.core.workflow;

import static dev.fermata.core.workflow.SharedTypes.A;
import static dev.fermata.core.workflow.SharedTypes.B;
import static dev.fermata.core.workflow.SharedTypes.ECHO;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.SharedTypes.Item;
import java.time.Duration;
import java.util.List;

/** Programs with long journals, and programs that meet conflicts. */
final class LongPrograms {
  private LongPrograms() {}

  @Workflow
  static long privately(Flow flow, Item matches) {
    var channel = flow.privateChannel(Item.class);
    long sum = 0;
    for (int n = 0; n < matches.n(); n++) {
      flow.put(channel, new Item(n));
      sum += flow.take(channel).n();
    }
    return sum + flow.call(ECHO, new Item(0)).n();
  }

  @Workflow
  static long onTheSpace(Flow flow, Item matches) {
    long sum = 0;
    for (int n = 0; n < matches.n(); n++) {
      sum += flow.take(A).n();
    }
    return sum + flow.call(ECHO, new Item(0)).n();
  }

  @Workflow
  static long laboriously(Flow flow, Item steps) {
    long hash = 0;
    for (int step = 0; step < steps.n(); step++) {
      for (int i = 0; i < 1_000_000; i++) {
        hash = 31 * hash + i;
      }
      flow.tryRead(A);
    }
    return hash;
  }

  @Workflow
  static int deeply(Flow flow, Item depth) {
    return depth.n() == 0
        ? flow.call(ECHO, depth).n()
        : 1 + flow.fork(branch -> deeply(branch, new Item(depth.n() - 1))).join();
  }

  @Workflow
  static Object asksOnWhatItSaw(Flow flow, Item unused) {
    var before = flow.call(ECHO, new Item(100));
    var seen = flow.take(A);
    var regardless =
        flow.forkEach(List.of(101, 102, 103), (branch, n) -> branch.call(ECHO, new Item(n)).n());
    return List.of(
        before.n(),
        regardless.first(3),
        flow.now(),
        flow.random(1_000_000),
        flow.call(ECHO.<Item>question(), seen).n());
  }

  @Workflow
  static Object waitsAWhile(Flow flow, Item unused) {
    return flow.take(A, Duration.ofMinutes(1));
  }

  @Workflow
  static int pollsForASibling(Flow flow, Item unused) {
    flow.spawn(branch -> branch.put(B, branch.call(ECHO, new Item(1))));
    int polls = 0;
    while (flow.tryTake(B).isEmpty()) {
      polls++;
    }
    return polls;
  }

  @Workflow
  static String commitActions(Flow flow, Item unused) {
    var dropped = flow.spawn(branch -> branch.callAfterCommit(ECHO, new Item(1)));
    flow.spawn(branch -> branch.callAfterCommit(ECHO, new Item(2)));
    flow.sleep(Duration.ofSeconds(1));
    dropped.cancel();
    return flow.startAfterCommit("deeply", new Item(3));
  }
}
