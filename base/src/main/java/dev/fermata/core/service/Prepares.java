package dev.fermata.core.service;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.PrepareFacts;
import java.time.Duration;

/**
 * What workers and homes must agree on about prepares: the calls that a confirm or a release ends.
 */
public final class Prepares {
  /** For a vote whose operation has no timeout. */
  public static final Duration VOTE_TIMEOUT = Duration.ofSeconds(30);

  private static final int UNAUTHORIZED = 401;
  private static final int CONFLICT = 409;
  private static final int GONE = 410;

  private Prepares() {}

  public static PrepareFacts factsOf(Intent prepare) {
    return PrepareFacts.newBuilder()
        .setGroup(prepare.getService() + " " + prepare.getOperation())
        .setAtCommit(prepare.getPrepares().getAtCommit())
        .setLot(prepare.getPrepares().getLot())
        .build();
  }

  /** Whether the service refuses the prepare, or has released it. A 401 is about the sender. */
  public static boolean rulesOutAConfirm(int status) {
    return status / 100 == 4 && !Retries.isTransient(status) && status != UNAUTHORIZED;
  }

  /** A 410 is no veto, since the cluster before a restore may have released the key. */
  public static boolean isVeto(int status) {
    return rulesOutAConfirm(status) && status != GONE;
  }

  /** Whether the service says that this step only has to wait for others, which is no failure. */
  public static boolean isBusy(Intent call, Answer report) {
    return (call.hasPrepares() || call.getWaitsApart())
        && report.getHeadersList().stream().anyMatch(it -> it.getName().equals("fermata-busy"));
  }

  /**
   * Whether a refused confirm, release or {@code onEnd} is sent again. Only a 409 says that the
   * service has decided otherwise.
   */
  public static boolean outlastsRefusal(Intent call, Answer refusal) {
    return (call.getWaitsApart() || refusal.getRefusesEnd()) && refusal.getStatus() != CONFLICT;
  }

  /**
   * Whether a cluster that takes this one's place must know of the call. A prepare is never owed,
   * but one that no cluster knows of is never released.
   */
  public static boolean leavesATrace(Intent call) {
    return call.hasPrepares() ? !call.getPrepares().getInternal() : !call.getQuestion();
  }
}
