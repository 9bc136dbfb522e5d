package dev.fermata.core.home.scheduling;

import dev.fermata.core.port.Loop;
import java.util.function.LongSupplier;

/**
 * Stops all starts while a standby makes no cut. They could not be acknowledged, and their clients'
 * repeats would fill the log that the next cut must get through.
 */
record LateCut(Loop loop, LongSupplier delayMillis) implements Signal {
  @Override
  public double rate(long now) {
    return shutMillis() > 0 ? 0 : UNLIMITED;
  }

  /** Whether it is so late that starts pass only to be refused, since waiting has not helped. */
  boolean isHopeless() {
    return shutMillis() > loop.timings().request().timeoutMillis;
  }

  private long shutMillis() {
    return delayMillis.getAsLong() - loop.timings().admission().lateCutMillis;
  }

  @Override
  public String reason() {
    return "The standby's archive is not advancing, and 'fermata archive' says why. Send the same request again later.";
  }
}
