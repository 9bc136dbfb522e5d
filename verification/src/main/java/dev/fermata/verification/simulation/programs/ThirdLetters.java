package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** The third edition of {@link Letters}. */
public final class ThirdLetters {
  private ThirdLetters() {}

  @Workflow
  public static Letters.Sent letters(Flow flow, Letters.Order order) {
    return Letters.write(flow, order, 3);
  }
}
