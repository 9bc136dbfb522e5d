package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** The second edition of {@link Letters}. */
public final class SecondLetters {
  private SecondLetters() {}

  @Workflow
  public static Letters.Sent letters(Flow flow, Letters.Order order) {
    return Letters.write(flow, order, 2);
  }
}
