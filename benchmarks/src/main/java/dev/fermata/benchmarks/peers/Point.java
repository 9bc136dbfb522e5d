package dev.fermata.benchmarks.peers;

import dev.fermata.verification.plot.Figures;

/**
 * What one trial found.
 *
 * @param rate the purchases offered each second
 * @param sustained whether it ran to its end, refused nothing and kept the p99 within its limit
 * @param cpuMillis of all servers, for each purchase that ended in the window
 * @param driverCores how many cores the driver and the stubs kept busy
 */
record Point(long rate, boolean sustained, double cpuMillis, double driverCores, Figures figures) {

  @Override
  public String toString() {
    return "%,6d/s %-13s %6.2f CPU-ms, %,d refused, driver on %.1f cores; answer-to-ack %s"
        .formatted(
            rate,
            sustained ? "sustained" : "not sustained",
            cpuMillis,
            figures.refused(),
            driverCores,
            figures.answerToAck());
  }
}
