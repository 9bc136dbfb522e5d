package dev.fermata.core.control;

import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Questions about a view. */
public final class Views {
  static final long FOUNDING_VERSION = 1;

  private Views() {}

  public static boolean isFounded(View view) {
    return view.getVersion() >= FOUNDING_VERSION;
  }

  /** Its members are still its founders, and have never been any others. */
  public static boolean isAsFounded(GroupInfo group) {
    return group.getSince() == FOUNDING_VERSION;
  }

  public static Optional<NodeInfo> node(View view, String id) {
    return view.getNodesList().stream().filter(node -> node.getId().equals(id)).findFirst();
  }

  public static boolean isUp(View view, String id) {
    return node(view, id).filter(NodeInfo::getUp).isPresent();
  }

  /** The groups of which a node has a replica, or is getting one. */
  public static List<Integer> groupsOn(View view, String node) {
    return IntStream.range(0, view.getGroupsCount())
        .filter(group -> view.getGroups(group).getReplicasList().contains(node))
        .boxed()
        .toList();
  }
}
