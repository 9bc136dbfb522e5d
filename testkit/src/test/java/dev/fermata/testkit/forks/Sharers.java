package dev.fermata.testkit.forks;

import dev.fermata.api.Flow;
import dev.fermata.api.Fork;
import dev.fermata.api.Workflow;
import java.net.URI;
import java.net.URISyntaxException;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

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

  static final class Unmatched extends RuntimeException {
    private static final long serialVersionUID = 1;
    final transient List<Matcher> matchers =
        new ArrayList<>(List.of(Pattern.compile("a").matcher("")));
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

  /** The exception, or its cause, has fields that the JDK declares. */
  @Workflow
  static String unparsed(Flow flow, Joiners joiners) {
    Fork<Nothing> failing = flow.fork(_ -> throwOneOfTheJdks(joiners.thrown()));
    return "" + flow.forkEach(joiners.names(), (_, _) -> addANote(failing)).join();
  }

  /** The exception cannot be copied, until its first joiner has emptied it. */
  @Workflow
  static int unmatched(Flow flow, Joiners joiners) {
    Fork<Nothing> failing =
        flow.fork(
            _ -> {
              throw new Unmatched();
            });
    int caught = 0;
    for (var _ : joiners.names()) {
      try {
        failing.join();
      } catch (Unmatched e) {
        e.matchers.clear();
        caught++;
      }
      flow.sleep(Duration.ofSeconds(1));
    }
    return caught;
  }

  record Joiners(String thrown, List<String> names) {}

  private static Nothing throwOneOfTheJdks(String which) {
    switch (which) {
      case "uri" -> URI.create("a b");
      case "pattern" -> Pattern.compile("(");
      case "format" -> String.format(Locale.ROOT, "%d", (Object) which);
      default -> throw new IllegalStateException(new ParseException("no", 7));
    }
    return new Nothing();
  }

  private static String addANote(Fork<Nothing> failing) {
    try {
      return "" + failing.join();
    } catch (RuntimeException e) {
      e.addSuppressed(new IllegalArgumentException("a note"));
      var told =
          switch (e.getCause() == null ? e : e.getCause()) {
            case ParseException it -> it.getMessage() + it.getErrorOffset();
            case URISyntaxException it -> it.getMessage();
            case PatternSyntaxException it -> it.getDescription() + it.getIndex();
            case Throwable it -> it.getMessage();
          };
      return e.getSuppressed().length + " " + told;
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
