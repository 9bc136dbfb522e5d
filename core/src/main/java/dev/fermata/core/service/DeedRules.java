package dev.fermata.core.service;

import dev.fermata.core.schema.DeedRule;
import dev.fermata.core.schema.Intent;

/** Says which calls may leave only once the archive has their grant. */
public final class DeedRules {
  private DeedRules() {}

  /** A service knows a repeat by its business key, but not a call after a commit that is lost. */
  public static boolean needsCut(Intent intent, DeedRule rule) {
    return !intent.getEndsInternal()
        && (intent.getDetached() || (Prepares.leavesATrace(intent) && !intent.getBusinessKey()))
        && !rule.getWaivedList().contains(intent.getService());
  }
}
