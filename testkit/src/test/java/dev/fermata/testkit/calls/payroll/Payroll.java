package dev.fermata.testkit.calls.payroll;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Another team's program, which happens to use the name of a deployed workflow. */
public final class Payroll {
  public record Slip(int attempts) {}

  @Workflow
  public static String order(Flow flow, Slip slip) {
    return "payroll";
  }
}
