package dev.fermata.proving.peers;

import dev.fermata.proving.bench.Figures;
import dev.fermata.proving.driver.Driver;
import dev.fermata.proving.driver.Market;
import dev.fermata.proving.driver.Traffic;
import dev.fermata.proving.history.Event.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A running system, with a driver and stubs of its own. Closing it ends all its processes. */
interface Contender extends AutoCloseable {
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
