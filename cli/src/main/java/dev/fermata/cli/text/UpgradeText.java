package dev.fermata.cli.text;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Says which releases the nodes run, where an upgrade stands, and what to do next. */
final class UpgradeText {
  private final JsonNode cluster;
  private final List<JsonNode> nodes;
  private final Map<String, JsonNode> groups;
  private final int latest;

  private UpgradeText(JsonNode cluster) {
    this.cluster = cluster;
    nodes = cluster.path("nodes").valueStream().toList();
    groups = ClusterText.groupsOf(cluster);
    latest = nodes.stream().mapToInt(UpgradeText::formatOf).max().orElse(0);
  }

  static String of(JsonNode cluster) {
    var text = new UpgradeText(cluster);
    return text.builds() + text.progress();
  }

  private String builds() {
    var nodesByBuild = new TreeMap<String, List<String>>();
    for (var node : nodes) {
      var build =
          "Fermata %s, format %d".formatted(Table.text(node.path("version")), formatOf(node));
      nodesByBuild.computeIfAbsent(build, _ -> new ArrayList<>()).add(node.path("id").asText());
    }
    var text = new StringBuilder();
    nodesByBuild.forEach(
        (build, ids) ->
            text.append(nodesByBuild.size() == 1 ? "All nodes" : String.join(", ", ids))
                .append(": " + build + ".\n"));
    return text.toString();
  }

  private String progress() {
    if (latest <= cluster.path("format").asInt()) {
      return "";
    }
    long raised =
        groups.values().stream().filter(it -> it.path("format").asInt() == latest).count();
    return "An upgrade is under way. The new release leads %d of %d groups.\n%s%s\n"
        .formatted(raised, groups.size(), wayBack(raised), nextStep());
  }

  private String wayBack(long raised) {
    if (raised > 0 || groups.values().stream().anyMatch(this::hasMostVotersUpgraded)) {
      return "The only way back is a backup.\n";
    }
    // A group without a leader may have been raised already.
    return groups.values().stream().allMatch(it -> it.has("format"))
        ? "You can still go back: restart %s with the old release.\n"
            .formatted(idsOf(node -> formatOf(node) == latest))
        : "";
  }

  private boolean hasMostVotersUpgraded(JsonNode group) {
    var voters = group.path("replicas").valueStream().toList();
    long upgraded =
        nodes.stream()
            .filter(it -> formatOf(it) == latest && voters.contains(it.path("id")))
            .count();
    return upgraded > voters.size() / 2;
  }

  private String nextStep() {
    var old = nodes.stream().filter(node -> formatOf(node) < latest).toList();
    var down = idsOf(node -> !node.path("up").asBoolean());
    if (!down.isEmpty()) {
      return "Next: start %s, or drain a node that is gone for good.".formatted(down)
          + (old.isEmpty() ? "" : " Its shards may first need a spare node of the new release.");
    }
    // Such a replica waits for its own upgrade, and its group does not count on it yet.
    var awaited = old.stream().filter(this::waitsInARaisedGroup).toList();
    if (groups.values().stream().anyMatch(it -> !it.has("format") || waitsBeside(it, awaited))) {
      return "Next: wait until every group has a leader, and no replica waits.";
    }
    return Stream.concat(awaited.stream(), old.stream())
        .findFirst()
        .map(node -> "Next: restart %s with the new release.".formatted(node.path("id").asText()))
        .orElse("Every node runs it, and it finishes by itself in a few seconds.");
  }

  private boolean waitsInARaisedGroup(JsonNode node) {
    var waits =
        groups.values().stream()
            .filter(it -> it.path("waiting").has(node.path("id").asText()))
            .toList();
    return !waits.isEmpty() && waits.stream().allMatch(it -> it.path("format").asInt() == latest);
  }

  private static boolean waitsBeside(JsonNode group, List<JsonNode> awaited) {
    return group
        .path("waiting")
        .propertyStream()
        .anyMatch(
            it -> awaited.stream().noneMatch(node -> node.path("id").asText().equals(it.getKey())));
  }

  private String idsOf(Predicate<JsonNode> which) {
    return nodes.stream().filter(which).map(it -> it.path("id").asText()).collect(joining(", "));
  }

  private static int formatOf(JsonNode node) {
    return node.path("maxFormat").asInt();
  }
}
