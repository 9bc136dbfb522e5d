package dev.fermata.node.process;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;

/** Reads 500ms, 90s, 15m, 6h and 2d, and also ISO 8601, in which the defaults are shown. */
public final class Durations implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    if (text.endsWith("ms")) {
      return convert(text.replace("ms", "s")).dividedBy(1_000);
    }
    return Duration.parse(text.startsWith("P") ? text : (text.endsWith("d") ? "P" : "PT") + text);
  }
}
