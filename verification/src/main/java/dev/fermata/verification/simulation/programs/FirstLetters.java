package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** The first edition of {@link Letters}. */
public final class FirstLetters {
  private FirstLetters() {}

  @Workflow
  public static Letters.Sent letters(Flow flow, Letters.Order order) {
    return Letters.write(flow, order, 1);
  }
}
