package dev.fermata.core.worker;

import dev.fermata.core.sandbox.ExecutionHandle;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.workflow.Pause;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Estimates, in linear time, how many comparisons a workflow's claims and deltas would cost a
 * shard. A shard judges them in one task, and two things make that quadratic: each change is tested
 * against the patterns of its channel, and values with equal hashes are compared with each other.
 *
 * <p>The maps here have strings and numbers as keys, which stay fast when their hashes collide.
 */
public final class ComparisonCost {
  /**
   * The limit. A shard makes each comparison about three times, which then takes about 0.2 s in
   * all.
   */
  public static final long MAX_COMPARISONS = 2_000_000;

  /** So few claims and deltas are not worth counting. */
  private static final int FEW = 32;

  /**
   * The patterns of one channel, grouped as {@link dev.fermata.core.space.PatternMap} groups them.
   */
  private static final class ChannelPatterns {
    final Set<String> fieldLists = new HashSet<>();
    final Map<String, Long> testsByEqualities = new HashMap<>();
    long lookUps;
    long maxTests;

    void add(Pattern pattern) {
      var fields = new StringBuilder();
      var values = new StringBuilder();
      int equalities = 0;
      for (var condition : pattern.getConditionsList()) {
        if (condition.hasEqual()) {
          equalities++;
          var subject = condition.getPathList() + " " + condition.getOutline().hashCode();
          fields.append(subject);
          values.append(subject).append(condition.getEqual().toStringUtf8());
        }
      }
      lookUps += fieldLists.add(fields.toString()) ? equalities : 0;
      long tests = pattern.getConditionsCount();
      maxTests = Math.max(maxTests, testsByEqualities.merge(values.toString(), tests, Long::sum));
    }
  }

  private final Map<String, ChannelPatterns> byChannel = new HashMap<>();
  private final Map<Integer, Integer> countsByHash = new HashMap<>();
  private long comparisons;

  private ComparisonCost() {}

  /** Whether what the worker would send to shards after this pause is too costly for them. */
  static boolean isTooHigh(ExecutionHandle execution, Pause pause) {
    long cost =
        switch (pause) {
          case Pause.Preempted _, Pause.Reading _, Pause.Rewinding _, Pause.Ruled _ -> 0;
          case Pause.Returned returned -> of(execution.claims(), returned.deltas());
          case Pause.Waiting(var blockedOn) ->
              of(execution.claims(), List.of()) + of(blockedOn, List.of());
          case Pause.Yielded _, Pause.Aborted _ -> of(execution.claims(), List.of());
        };
    return cost > MAX_COMPARISONS;
  }

  static long of(List<Claim> claims, List<Delta> deltas) {
    if (claims.size() <= FEW && deltas.size() <= FEW) {
      return 0;
    }
    var cost = new ComparisonCost();
    claims.forEach(cost::add);
    deltas.forEach(cost::add);
    return cost.comparisons;
  }

  private void add(Claim claim) {
    var pattern = claim.getPattern();
    var patterns = patternsOf(pattern.getChannel());
    if (pattern.getConditionsCount() > 0) {
      patterns.add(pattern);
    }
    addHash(pattern.hashCode());
  }

  private void add(Delta delta) {
    var patterns = patternsOf(delta.getChannel());
    comparisons += patterns.lookUps + patterns.maxTests;
    addHash(31 * delta.getChannel().hashCode() + delta.getTuple().hashCode());
  }

  private ChannelPatterns patternsOf(ChannelId channel) {
    return byChannel.computeIfAbsent(
        channel.getName().length() + " " + channel.getName() + channel.getKey(),
        _ -> {
          addHash(channel.hashCode());
          return new ChannelPatterns();
        });
  }

  private void addHash(int hash) {
    comparisons += countsByHash.merge(hash, 1, Integer::sum) - 1;
  }
}
