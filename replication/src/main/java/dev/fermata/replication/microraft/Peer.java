package dev.fermata.replication.microraft;

import io.microraft.RaftEndpoint;
import java.util.List;

/**
 * MicroRaft's endpoint for a node. As a record it hashes alike in every run, which keeps the order
 * of MicroRaft's maps deterministic.
 */
public record Peer(String name) implements RaftEndpoint {
  /** A placeholder that matches no member. */
  static final Peer NOBODY = new Peer("");

  public static String nameOf(RaftEndpoint endpoint) {
    return ((Peer) endpoint).name;
  }

  static List<RaftEndpoint> all(List<String> names) {
    return names.stream().<RaftEndpoint>map(Peer::new).toList();
  }

  @Override
  public Object getId() {
    return name;
  }
}
