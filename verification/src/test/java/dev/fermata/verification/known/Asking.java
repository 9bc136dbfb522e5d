package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Http;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Workflows that make one call. */
final class Asking {
  record None() {}

  record Page(@Http.Body String text) {}

  private Asking() {}

  @Workflow
  static String read(Flow flow, None none) {
    return flow.call(Operation.<None, Page>of("desk", "read", Page.class), none).text();
  }

  @Workflow
  static None ask(Flow flow, None none) {
    return flow.call(Operation.<None, None>of("desk", "ask", None.class), none);
  }
}
