package dev.fermata.cli.contract;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.stream.LongStream;

/** A program whose loading never ends. */
final class SlowConstant {
  record None() {}

  private static final long SUM = LongStream.range(0, Long.MAX_VALUE).sum();

  private SlowConstant() {}

  @Workflow
  static long constant(Flow flow, None none) {
    return SUM;
  }
}
