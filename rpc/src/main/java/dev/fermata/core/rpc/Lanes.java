package dev.fermata.core.rpc;

import dev.fermata.core.schema.Packet;

/**
 * How a node divides its work among its lanes, each of which is one loop. Replicas live on the
 * first {@code forGroups} lanes, and workers on the last {@code forWorkers}; the two may overlap.
 * Nodes need not agree on this.
 */
public record Lanes(int count, int forGroups, int forWorkers) {
  public static final int MAX = 64;
  public static final Lanes ONE = new Lanes(1, 1, 1);

  public Lanes {
    if (forGroups < 1 || forWorkers < 1 || forGroups > count || forWorkers > count) {
      throw new IllegalArgumentException("groups and workers each need 1 to " + count + " lanes");
    }
  }

  /** The control group is on lane 0. */
  public int ofGroup(int group) {
    return ofGroup(group, forGroups);
  }

  /** The lane of a group on any node that has this many lanes for groups. */
  public static int ofGroup(int group, int forGroups) {
    return Math.floorMod(group, forGroups);
  }

  /** The lane that is to receive a packet. */
  public int of(Packet packet) {
    return switch (packet.getToCase()) {
      case GROUP -> ofGroup(packet.getGroup());
      case WORKER -> ofWorker(packet.getWorker());
      case LANE, TO_NOT_SET -> Math.floorMod(packet.getLane(), count);
    };
  }

  /**
   * Workers are addressed by the workflow's home group, so that where all lanes do both jobs, a
   * workflow that runs on its home's leader runs on the same thread.
   */
  private int ofWorker(int homeGroup) {
    return count - forWorkers + Math.floorMod(homeGroup, forWorkers);
  }
}
