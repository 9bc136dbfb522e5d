package dev.fermata.cli.text;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Formats the responses of {@code /v1/cluster} and {@code /v1/activity}. */
public final class ClusterText {
  private ClusterText() {}

  public static String of(JsonNode cluster, JsonNode activity) {
    return Stream.of(
            nodes(cluster),
            slowNodes(cluster),
            UpgradeText.of(cluster),
            cluster.path("readOnly").asBoolean()
                ? "The cluster is READ-ONLY, until 'fermata read-only --undo'.\n"
                : "",
            cluster.path("warnings").valueStream().map(it -> it.asText() + "\n").collect(joining()),
            preferredZones(cluster),
            ramps(cluster),
            resharding(cluster),
            groups(cluster),
            obstacles(cluster, _ -> true),
            byReason(cluster, "damage", _ -> true),
            activity(activity))
        .filter(section -> !section.isEmpty())
        .collect(joining("\n"));
  }

  /** Formats why the replicas on some nodes wait, grouped by node and reason. */
  public static String obstacles(JsonNode cluster, Predicate<String> nodes) {
    return byReason(cluster, "waiting", nodes);
  }

  /** Says how far a resharding has come and what it waits for, or nothing if none is under way. */
  public static String resharding(JsonNode cluster) {
    int serving = cluster.path("shards").size();
    int target = cluster.path("autoSplit").path("target").asInt();
    int pending = Math.max(cluster.path("pendingShards").asInt(), target - serving);
    var full = names(cluster.path("splitLacksRoomOn"));
    var wait =
        full.isEmpty() ? "" : " The next split waits for more room on the disks of " + full + ".";
    return pending == 0
        ? ""
        : "%d of %d shards serve.%s\n".formatted(serving, serving + pending, wait);
  }

  private static String preferredZones(JsonNode cluster) {
    var zones = names(cluster.path("preferredZones"));
    return zones.isEmpty() ? "" : "Preferred zones: " + zones + ".\n";
  }

  private static String names(JsonNode list) {
    return list.valueStream().map(Table::text).collect(joining(", "));
  }

  private static String byReason(JsonNode cluster, String field, Predicate<String> nodes) {
    var groupsByReason = new TreeMap<String, List<String>>();
    for (var group : groupsOf(cluster).entrySet()) {
      for (var why : group.getValue().path(field).properties()) {
        if (nodes.test(why.getKey())) {
          var reason = why.getKey() + ": " + Table.text(why.getValue());
          groupsByReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(group.getKey());
        }
      }
    }
    var text = new StringBuilder();
    groupsByReason.forEach(
        (reason, groups) ->
            text.append(
                "%s\n  in %s\n"
                    .formatted(reason, String.join(", ", groups).replace(", shard ", ", "))));
    return text.toString();
  }

  /** Returns each shard and the sequencer, by display name. */
  public static Map<String, JsonNode> groupsOf(JsonNode cluster) {
    var groups = new LinkedHashMap<String, JsonNode>();
    cluster.path("shards").forEach(shard -> groups.put("shard " + shard.path("id"), shard));
    groups.put("sequencer", cluster.path("sequencer"));
    return groups;
  }

  private static String ramps(JsonNode cluster) {
    return cluster
        .path("programs")
        .valueStream()
        .filter(it -> it.has("ramp"))
        .map(
            it ->
                "%s: %d%% of new workflows run %.12s, and the others %.12s.\n"
                    .formatted(
                        Table.text(it.path("type").asText()),
                        it.at("/ramp/percent").asInt(),
                        it.at("/ramp/program").asText(),
                        it.path("program").asText()))
        .collect(joining());
  }

  private static String nodes(JsonNode cluster) {
    var table = new Table("NODE", "STATE", "ZONE", "LEADS", "HTTP");
    var groups = groupsOf(cluster).values();
    for (var node : cluster.path("nodes")) {
      var state = state(node, groups) + (node.path("draining").asBoolean() ? ", draining" : "");
      long leads =
          groups.stream().filter(group -> group.path("leader").equals(node.path("id"))).count();
      table.add(node.path("id"), state, node.path("zone"), leads, node.path("http"));
    }
    return table.toString();
  }

  private static String slowNodes(JsonNode cluster) {
    return cluster
        .path("nodes")
        .valueStream()
        .filter(node -> node.hasNonNull("slow"))
        .map(
            node ->
                "%s is set aside: %s\n"
                    .formatted(node.path("id").asText(), Table.text(node.path("slow"))))
        .collect(joining());
  }

  /**
   * Returns a node's state. Without a quorum no node can be marked down, so silence is shown too.
   */
  private static String state(JsonNode node, Collection<JsonNode> groups) {
    if (!node.path("up").asBoolean()) {
      return "DOWN";
    }
    if (node.hasNonNull("slow")) {
      return "SLOW";
    }
    var id = node.path("id").asText();
    boolean missed = groups.stream().anyMatch(group -> group.path("waiting").has(id));
    boolean heard = groups.stream().anyMatch(group -> group.path("lag").has(id));
    return missed && !heard ? "SILENT" : "up";
  }

  private static String groups(JsonNode cluster) {
    var table = new Table("GROUP", "LEADER", "REPLICAS (LAG)", "RUNNING", "COMMITTING", "WAITING");
    groupsOf(cluster)
        .forEach(
            (name, group) ->
                table.add(
                    name,
                    group.path("leader"),
                    replicas(group),
                    group.hasNonNull("leader") ? group.path("running") : "?",
                    group.hasNonNull("leader") ? group.path("committing") : "?",
                    waiting(group)));
    return table.toString();
  }

  private static String replicas(JsonNode group) {
    return group
        .path("replicas")
        .valueStream()
        .map(node -> node.asText() + " (" + group.path("lag").path(node.asText()).asText("?") + ")")
        .collect(joining(" "));
  }

  private static String waiting(JsonNode group) {
    return group.path("waiting").propertyStream().map(Map.Entry::getKey).collect(joining(" "));
  }

  private static String activity(JsonNode activity) {
    var table = new Table();
    table.add(
        "Each second",
        "%.1f commits, %.1f aborts, %.1f conflicts"
            .formatted(
                activity.path("commitsPerSecond").asDouble(),
                activity.path("abortsPerSecond").asDouble(),
                activity.path("conflictsPerSecond").asDouble()));
    var latency = activity.path("answerToAckMillis");
    if (latency.isObject()) {
      table.add(
          "Answer to ack",
          "p50 %s ms, p99 %s ms".formatted(latency.path("p50"), latency.path("p99")));
    }
    var label = "Hottest";
    for (var heat : activity.path("hottest")) {
      var channel = heat.path("channel").asText() + "/" + heat.path("key").asText();
      table.add(label, "%.1f/s %s".formatted(heat.path("attemptsPerSecond").asDouble(), channel));
      label = "";
    }
    return table.toString();
  }
}
