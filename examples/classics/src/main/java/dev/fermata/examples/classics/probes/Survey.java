package dev.fermata.examples.classics.probes;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** A long history of matches on a shared channel, which reports how far it has come. */
public final class Survey {
  public record Request(String gauge, int rounds, int reportEvery) {}

  public record Gauge(long level) {}

  public record Report(String order, int round, String digest) {}

  public record Noted() {}

  public static final Channels<Gauge> GAUGES = Channels.named("gauges", Gauge.class);

  /** A question, since it holds a sum of readings, and a rewind may report another. */
  public static final Operation<Report, Noted> REPORT =
      Operation.of("auditor", "report", Noted.class).keyed().question();

  private Survey() {}

  /** Returns the sum of the readings. */
  @Workflow
  public static long survey(Flow flow, Request request) {
    long sum = 0;
    for (int round = 1; round <= request.rounds(); round++) {
      sum += flow.read(GAUGES.at(request.gauge())).level();
      if (round % request.reportEvery() == 0) {
        flow.call(REPORT, new Report(flow.id(), round, Long.toString(sum)));
      }
    }
    return sum;
  }
}
