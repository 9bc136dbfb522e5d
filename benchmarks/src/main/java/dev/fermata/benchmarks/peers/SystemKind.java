package dev.fermata.benchmarks.peers;

import java.util.Locale;

/** The systems that are compared. */
public enum SystemKind {
  FERMATA("Fermata", 50, 3000),
  RESTATE("Restate", 1000, 320),
  DBOS("DBOS", 1000, 320);

  private final String title;
  private final double p99Millis;
  private final double expectedRate;

  SystemKind(String title, double p99Millis, double expectedRate) {
    this.title = title;
    this.p99Millis = p99Millis;
    this.expectedRate = expectedRate;
  }

  String title() {
    return title;
  }

  /** The answer-to-ack p99 within which a rate counts as sustained. */
  double p99Millis() {
    return p99Millis;
  }

  /** Where the search begins, for 12 cores. It saves time, and bounds nothing. */
  double expectedRate() {
    return expectedRate;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
