package dev.fermata.testkit.forks;

import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Workflow;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Workflows whose branches reach one object in two ways. */
final class Sharers {
  record Nothing() {}

  static final class Supplier {
    int orders;
  }

  static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;
    final transient List<String> fees = new ArrayList<>();
  }

  private Sharers() {}

  @Workflow
  static String blocked(Flow flow, Nothing input) {
    var suppliers = List.of(new Supplier(), new Supplier());
    var blocked = new HashSet<>(List.of(suppliers.getLast()));
    return "" + flow.forkEach(suppliers, (_, supplier) -> blocked.contains(supplier)).join();
  }

  @Workflow
  static String billed(Flow flow, Nothing input) {
    Fork<Nothing> failing = flow.fork(branch -> fail(branch, new Refused()));
    var first = flow.fork(branch -> addAFee(branch, failing, "first", 2));
    var second = flow.fork(branch -> addAFee(branch, failing, "second", 3));
    return first.join() + " " + second.join();
  }

  /** The exception cannot be copied, and this many branches join its branch. */
  @Workflow
  static String unparsed(Flow flow, Joiners joiners) {
    Fork<Nothing> failing =
        flow.fork(branch -> fail(branch, new IllegalStateException(new ParseException("no", 7))));
    return "" + flow.forkEach(joiners.names(), (_, _) -> offsetOf(failing)).join();
  }

  record Joiners(List<String> names) {}

  private static int offsetOf(Fork<Nothing> failing) {
    try {
      failing.join();
      return 0;
    } catch (IllegalStateException e) {
      return ((ParseException) e.getCause()).getErrorOffset();
    }
  }

  private static Nothing fail(Flow flow, RuntimeException exception) {
    flow.sleep(Duration.ofSeconds(1));
    throw exception;
  }

  private static String addAFee(Flow flow, Fork<Nothing> failing, String fee, int seconds) {
    flow.sleep(Duration.ofSeconds(seconds));
    try {
      return "" + failing.join();
    } catch (Refused refused) {
      refused.fees.add(fee);
      return "" + refused.fees;
    }
  }
}
