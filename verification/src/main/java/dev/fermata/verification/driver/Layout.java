package dev.fermata.verification.driver;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Who leads and replicates what, as one node reported it. */
public record Layout(List<Group> shards, Group sequencer) {

  /** A shard or the control group; {@code committing} counts its unsettled commits. */
  public record Group(int id, Optional<String> leader, List<String> replicas, long committing) {
    private static Group of(JsonNode json) {
      return new Group(
          json.path("id").asInt(-1),
          Optional.ofNullable(json.path("leader").textValue()),
          json.path("replicas").valueStream().map(JsonNode::asText).toList(),
          json.path("committing").asLong());
    }

    /** How many more replicas it could lose without these nodes; negative if it has no majority. */
    public long slackWithout(List<String> nodes) {
      long left = replicas.stream().filter(node -> !nodes.contains(node)).count();
      return left - (replicas.size() / 2 + 1);
    }
  }

  public static Layout of(Driver driver) {
    return of(Await.join(driver.get("/v1/cluster")));
  }

  public static Layout of(JsonNode json) {
    return new Layout(
        json.path("shards").valueStream().map(Group::of).toList(),
        Group.of(json.path("sequencer")));
  }

  public Group shard(int id) {
    return shards.stream().filter(shard -> shard.id() == id).findAny().orElseThrow();
  }

  public List<Group> groups() {
    return Stream.concat(shards.stream(), Stream.of(sequencer)).toList();
  }

  /** Whether every group has a leader, and none of these nodes is one. */
  public boolean isLedWithout(List<String> nodes) {
    return groups().stream().allMatch(g -> g.leader().filter(n -> !nodes.contains(n)).isPresent());
  }

  /** Whether no node leads much more than its share, as happens just after a start. */
  public boolean isLedEvenlyBy(int nodes) {
    int share = Math.ceilDiv(groups().size(), nodes);
    return groups().stream().collect(groupingBy(Group::leader, counting())).values().stream()
        .allMatch(leads -> leads <= share + 1);
  }

  public long committing() {
    return shards.stream().mapToLong(Group::committing).sum();
  }
}
