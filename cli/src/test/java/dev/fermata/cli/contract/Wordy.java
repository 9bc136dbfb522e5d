package dev.fermata.cli.contract;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

public final class Wordy {
  public record Nothing() {}

  private Wordy() {}

  @Workflow
  public static String essay(Flow flow, Nothing nothing) {
    return "a".repeat(1_000_000);
  }
}
