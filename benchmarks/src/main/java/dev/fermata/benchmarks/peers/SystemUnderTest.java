package dev.fermata.benchmarks.peers;

import dev.fermata.verification.driver.Driver;
import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Traffic;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.plot.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A running system, with a driver and stubs of its own. Closing it ends all its processes. */
interface SystemUnderTest extends AutoCloseable {
  Driver driver();

  /** A market for the next trial, with the stubs tuned to it. */
  Market market(Traffic traffic, long seed);

  /** User and system time so far, of every process that serves. */
  Duration cpu();

  /** Lets the trial's purchases end, checks them, and returns the figures of this window. */
  Figures endTrial(Window whole, Window measured) throws IOException;

  /** What was wrong in any trial, or is wrong in the books now. */
  List<String> violations() throws IOException;

  @Override
  void close();
}
