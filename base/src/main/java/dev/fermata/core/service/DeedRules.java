package dev.fermata.core.service;

import dev.fermata.core.schema.DeedRule;
import dev.fermata.core.schema.Intent;

/** Says which calls may leave only once the archive has their grant. */
public final class DeedRules {
  public static final DeedRule ALL_CALLS = DeedRule.newBuilder().setAllCalls(true).build();

  private DeedRules() {}

  /** Logs of earlier formats have another rule, and replaying them must give the same state. */
  public static boolean needsCut(Intent intent, DeedRule rule) {
    return rule.getAllCalls() ? !TicketCalls.isOne(intent) : neededCutBeforeFormat11(intent, rule);
  }

  private static boolean neededCutBeforeFormat11(Intent intent, DeedRule rule) {
    return !intent.getEndsInternal()
        && (intent.getDetached() || (Prepares.leavesATrace(intent) && !intent.getBusinessKey()))
        && !rule.getWaivedList().contains(intent.getService());
  }
}
