package dev.fermata.core.cluster;

import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.NodeEvent;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.util.LinkedHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the nodes that have joined, left, gone down or come back between two views. */
final class MemberChanges {
  private static final Logger LOG = LoggerFactory.getLogger(MemberChanges.class);

  private MemberChanges() {}

  static void report(View before, View after, Monitor monitor) {
    var missing = new LinkedHashMap<String, NodeInfo>();
    before.getNodesList().forEach(node -> missing.put(node.getId(), node));
    for (var node : after.getNodesList()) {
      var earlier = missing.remove(node.getId());
      if (earlier == null) {
        LOG.info("Node {} has joined the cluster, at {}", node.getId(), node.getPeer());
        monitor.count(NodeEvent.MEMBER_JOINED);
      } else if (earlier.getUp() && !node.getUp()) {
        LOG.info("Node {} is down: the control group gets no heartbeats from it", node.getId());
        monitor.count(NodeEvent.MEMBER_DOWN);
      } else if (!earlier.getUp() && node.getUp()) {
        LOG.info("Node {} is up, at {}", node.getId(), node.getPeer());
        monitor.count(NodeEvent.MEMBER_UP);
      }
    }
    for (var id : missing.keySet()) {
      LOG.info("Node {} has been removed from the cluster", id);
      monitor.count(NodeEvent.MEMBER_REMOVED);
    }
  }
}
