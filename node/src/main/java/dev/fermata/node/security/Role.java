package dev.fermata.node.security;

import java.util.Locale;

/** What a client may do. Each role includes those before it, except as {@link #WORK} says. */
public enum Role {
  /** Needs no token. */
  ANYONE,
  /** Reads the metrics, and nothing else. So it belongs to no team, and may see all their names. */
  MONITOR,
  /** Reads tuples, workflows and the cluster's state. */
  READ,
  /** Starts and cancels workflows, and runs transactions. */
  SUBMIT,
  /**
   * Claims the calls of the pulled services that its token names, and nothing else. Whoever may
   * submit a purchase must not be able to approve it, so only the later roles include this one.
   */
  WORK,
  /** Deploys code and repairs workflows. It cannot say where services are. */
  DEPLOY,
  /**
   * Sets services, triggers and grants. Unless its token names a namespace, it rules the cluster.
   */
  ADMIN;

  public static Role parse(String text) {
    return switch (text) {
      case "monitor" -> MONITOR;
      case "read" -> READ;
      case "submit" -> SUBMIT;
      case "work" -> WORK;
      case "deploy" -> DEPLOY;
      case "admin" -> ADMIN;
      default ->
          throw new IllegalArgumentException(
              "A role is monitor, read, submit, work, deploy or admin.");
    };
  }

  public boolean includes(Role other) {
    return this == WORK ? other == WORK || other == ANYONE : compareTo(other) >= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
