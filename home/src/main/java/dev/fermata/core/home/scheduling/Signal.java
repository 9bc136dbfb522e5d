package dev.fermata.core.home.scheduling;

/** One reason to slow the starts of a type. It gives its {@link StartGate} only a rate. */
interface Signal {
  double UNLIMITED = Double.POSITIVE_INFINITY;

  /** How many starts may pass in a millisecond, from 0 to {@link #UNLIMITED}. */
  double rate(long now);

  /** What a client is told whose start was refused for it. */
  String reason();

  /** Starts have been waiting at the gate for a while, without a break. */
  default void startsStandInLine(long now) {}

  /**
   * The rate that keeps a queue at half of the wait that it may have, as a part of its capacity.
   *
   * @param waitMillis for how long the call of a workflow that starts now would wait
   */
  static double partOfCapacity(double waitMillis, double allowedMillis) {
    return waitMillis <= 0 ? UNLIMITED : Math.max(0, allowedMillis / waitMillis - 1);
  }

  static String wouldTimeOut(String why) {
    return "More workflows of this type would time out, since %s. Send the same request again later."
        .formatted(why);
  }
}
