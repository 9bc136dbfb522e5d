package dev.fermata.testkit.worker;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Counts busy channels, works through several appends, and then ends as its input says. */
final class Tally {
  record Job(String ending, int shops) {}

  record Sale() {}

  record Total(long sales) {}

  private static final Channels<Sale> SALES = Channels.named("sales", Sale.class);

  private Tally() {}

  @Workflow
  static long tally(Flow flow, Job job) {
    long sales = 0;
    for (int shop = 0; shop < job.shops(); shop++) {
      sales += flow.count(SALES.at("shop-" + shop));
    }
    var scratch = flow.privateChannel(Sale.class);
    for (int i = 0; i < 4_000; i++) {
      flow.put(scratch, new Sale());
      flow.take(scratch);
    }
    switch (job.ending()) {
      case "put" -> flow.put(Channels.named("totals", Total.class).at(""), new Total(sales));
      case "abort" -> throw flow.abort("counted");
      default -> {}
    }
    return sales;
  }
}
