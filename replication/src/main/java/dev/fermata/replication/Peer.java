package dev.fermata.replication;

import io.microraft.RaftEndpoint;
import java.util.List;

/** A node, to MicroRaft. A record, so that the library's maps have the same order in every run. */
record Peer(String name) implements RaftEndpoint {
  /** Stands in where MicroRaft must not recognise anyone. */
  static final Peer NOBODY = new Peer("");

  static String nameOf(RaftEndpoint endpoint) {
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
