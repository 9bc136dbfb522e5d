package dev.fermata.verification.membership;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A later version of the workflow type {@code greet}. */
final class NewGreeter {
  record Guest(String name) {}

  private NewGreeter() {}

  @Workflow
  public static String greet(Flow flow, Guest guest) {
    return "Welcome back, " + guest.name();
  }
}
