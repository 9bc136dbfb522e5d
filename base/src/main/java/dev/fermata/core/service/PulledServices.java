package dev.fermata.core.service;

import dev.fermata.core.schema.View;

/** Services that the nodes never call. Their calls wait until a worker claims them. */
public final class PulledServices {
  /** What a deploy and the view have in place of such a service's base URL. */
  public static final String ADDRESS = "pull";

  public static final int MAX_CALLS_OF_A_CLAIM = 1_000;

  private PulledServices() {}

  public static boolean isPulled(View view, String service) {
    return ADDRESS.equals(view.getServicesOrDefault(service, ""));
  }
}
