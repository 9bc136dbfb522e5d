package dev.fermata.core.service;

import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.PrepareFacts;

/**
 * What workers and homes must agree on about prepares: the calls that a confirm or a release ends.
 */
public final class Prepares {
  private Prepares() {}

  public static PrepareFacts factsOf(Intent prepare) {
    return PrepareFacts.newBuilder()
        .setGroup(prepare.getService() + " " + prepare.getOperation())
        .setAtCommit(prepare.getPrepares().getAtCommit())
        .build();
  }

  /**
   * Whether a cluster that takes this one's place must know of the call. A prepare is never owed,
   * but one that no cluster knows of is never released.
   */
  public static boolean leavesATrace(Intent call) {
    return call.hasPrepares() ? !call.getPrepares().getInternal() : !call.getQuestion();
  }
}
