package dev.fermata.core.control;

import static java.util.Comparator.comparingInt;
import static java.util.function.Predicate.not;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.GroupInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Places the control group's voters on the nodes of shards. Every read and commit needs that group,
 * so it must survive whatever every shard survives.
 *
 * <p>Its voters are <i>covered</i> if each majority of them includes a majority of some shard. One
 * shard's own nodes are covered. So are those of a shard of three together with two of another,
 * since any three of the five include two of one shard.
 */
final class ControlPlacement {
  private final ViewBuilder draft;
  private final ReplicaLayout layout;

  ControlPlacement(ViewBuilder draft, ReplicaLayout layout) {
    this.draft = draft;
    this.layout = layout;
  }

  boolean isCovered(List<String> voters) {
    return isCovered(voters, shardsBut(Groups.CONTROL));
  }

  /** Whether these voters are covered by the shards where they are now, before their moves. */
  boolean isCoveredNow(List<String> voters) {
    return isCovered(voters, shardsBut(Groups.CONTROL, this::presentVoters));
  }

  /** A move lists its new replicas last. */
  private List<String> presentVoters(GroupInfo shard) {
    return shard.getReplicasList().stream().limit(draft.replicasPerShard()).toList();
  }

  /** Whether the control group is covered, and would not be if this shard had these voters. */
  boolean isUncoveredBy(int group, List<String> voters) {
    var control = draft.group(Groups.CONTROL).getWantedList();
    return isCovered(control)
        && !isCovered(control, Stream.concat(shardsBut(group), Stream.of(voters)));
  }

  private boolean isCovered(List<String> voters, Stream<List<String>> shards) {
    if (draft.replicasPerShard() == 1) {
      return true; // Such a shard survives no loss.
    }
    var shared = shards.map(shard -> bits(voters, shard)).distinct().toList();
    int majority = draft.replicasPerShard() / 2 + 1;
    return IntStream.range(0, 1 << voters.size())
        .filter(lost -> Integer.bitCount(lost) == voters.size() / 2 + 1)
        .allMatch(lost -> shared.stream().anyMatch(it -> Integer.bitCount(it & lost) >= majority));
  }

  /** The voters that are among these nodes, with one bit for each. */
  private static int bits(List<String> voters, List<String> nodes) {
    return IntStream.range(0, voters.size())
        .filter(i -> nodes.contains(voters.get(i)))
        .map(i -> 1 << i)
        .sum();
  }

  /**
   * Covered voters: the nodes of one shard, and two of another if the group should have five. Empty
   * if every shard has a node that is lost or draining.
   */
  Optional<List<String>> best() {
    return bestOn(shardsBut(Groups.CONTROL).toList(), this::mayVote);
  }

  /** Like {@link #best}, for the shards where they are now. A draining voter may stay. */
  Optional<List<String>> bestNow() {
    var now = draft.group(Groups.CONTROL).getWantedList();
    return bestOn(
        shardsBut(Groups.CONTROL, this::presentVoters).toList(),
        node -> draft.node(node).getUp() && (mayVote(node) || now.contains(node)));
  }

  private Optional<List<String>> bestOn(List<List<String>> shards, Predicate<String> eligible) {
    int size = layout.size(Groups.CONTROL);
    return shards.stream()
        .filter(shard -> shard.stream().allMatch(eligible))
        .min(preference())
        .map(shard -> shard.size() < size ? withTwoMore(shard, shards, eligible) : shard);
  }

  private List<String> withTwoMore(
      List<String> first, List<List<String>> shards, Predicate<String> eligible) {
    var choices = new ArrayList<List<String>>();
    for (var shard : shards) {
      var others = shard.stream().filter(not(first::contains)).filter(eligible).toList();
      for (int i = 0; i < others.size(); i++) {
        for (var second : others.subList(i + 1, others.size())) {
          choices.add(Stream.concat(first.stream(), Stream.of(others.get(i), second)).toList());
        }
      }
    }
    return choices.stream().min(preference()).orElse(first);
  }

  /** Distinct zones come first, then few moves, and then light nodes. */
  private Comparator<List<String>> preference() {
    var now = draft.group(Groups.CONTROL).getWantedList();
    return comparingInt(this::crowding)
        .thenComparingLong(voters -> voters.stream().filter(not(now::contains)).count())
        .thenComparingInt(voters -> voters.stream().mapToInt(layout::load).sum());
  }

  /** How many pairs of these nodes share a zone. */
  int crowding(List<String> voters) {
    return IntStream.range(0, voters.size())
        .map(i -> layout.crowding(voters.get(i), voters.subList(0, i)))
        .sum();
  }

  private boolean mayVote(String node) {
    return ViewBuilder.takesReplicas(draft.node(node)) && !draft.node(node).getLost();
  }

  /** The wanted voters of each shard that has keys, apart from one group. */
  private Stream<List<String>> shardsBut(int except) {
    return shardsBut(except, GroupInfo::getWantedList);
  }

  private Stream<List<String>> shardsBut(int except, Function<GroupInfo, List<String>> voters) {
    return IntStream.range(Groups.ofShard(0), draft.groups().size())
        .filter(group -> group != except && !draft.isPending(group))
        .mapToObj(group -> voters.apply(draft.group(group)))
        .filter(not(List::isEmpty)); // The first view is built a shard at a time.
  }
}
