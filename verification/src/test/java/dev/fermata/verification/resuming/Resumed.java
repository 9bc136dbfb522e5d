package dev.fermata.verification.resuming;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.TreeSet;

/** Workflows that build a value, wait, and then use it. */
final class Resumed {
  record None() {}

  enum Step {
    QUOTE,
    CREDIT,
    APPROVE,
    AUDIT
  }

  static final class Quote {
    int price;

    Quote(int price) {
      this.price = price;
    }
  }

  /** The first sleep gives the journal an event, without which no checkpoint is taken. */
  private static void pause(Flow flow) {
    flow.sleep(Duration.ofSeconds(1));
    flow.sleep(Duration.ofSeconds(1));
  }

  @Workflow
  static int tieInATreeSet(Flow flow, None none) {
    var quotes = new TreeSet<Quote>(Comparator.comparingInt(quote -> quote.price));
    var dearer = new Quote(12);
    quotes.add(new Quote(10));
    quotes.add(dearer);
    dearer.price = 10;
    pause(flow);
    return quotes.size();
  }

  @Workflow
  static String sortedSingleton(Flow flow, None none) {
    var suppliers = Collections.singletonList("acme");
    pause(flow);
    try {
      Collections.sort(suppliers);
      return "sorted";
    } catch (UnsupportedOperationException e) {
      return "unsupported";
    }
  }

  @Workflow
  static boolean constantOfTheJdk(Flow flow, None none) {
    var deadline = Instant.MAX;
    pause(flow);
    return deadline == Instant.MAX;
  }

  @Workflow
  static String enumSetChangedInItsLoop(Flow flow, None none) {
    var open = EnumSet.of(Step.QUOTE, Step.CREDIT, Step.APPROVE);
    var done = new ArrayList<Step>();
    for (var step : open) {
      done.add(step);
      if (step == Step.QUOTE) {
        open.remove(Step.QUOTE);
        open.add(Step.AUDIT);
        pause(flow);
      }
    }
    return done.toString();
  }

  @Workflow
  static int fieldOfAnException(Flow flow, None none) {
    var problem = new ParseException("not a price", 7);
    pause(flow);
    return problem.getErrorOffset();
  }
}
