package dev.fermata.core.workflow;

import dev.fermata.core.schema.Doubt;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.matching.Want;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The part of a {@link Doubt} that keeps the {@link Misses} of earlier runs. */
final class AwaitedTuples {
  /** Each append stores the patterns. A name stands for more, which can only cause a pause. */
  private static final int MAX_BYTES_FOR_A_NAME = 1_024;

  private AwaitedTuples() {}

  static void add(Doubt.Builder doubt, List<Pattern> more) {
    var byName = new LinkedHashMap<String, Set<Pattern>>();
    for (var patterns : List.of(doubt.getAwaitedList(), more)) {
      for (var it : patterns) {
        byName.computeIfAbsent(it.getChannel().getName(), _ -> new LinkedHashSet<>()).add(it);
      }
    }
    doubt.clearAwaited();
    doubt.getAwaitedChannelsList().forEach(byName::remove);
    byName.forEach(
        (name, patterns) -> {
          if (patterns.stream().mapToLong(Pattern::getSerializedSize).sum()
              > MAX_BYTES_FOR_A_NAME) {
            doubt.addAwaitedChannels(name);
          } else {
            doubt.addAllAwaited(patterns);
          }
        });
  }

  /** Whether an earlier run may have awaited one of the tuples that are picked or counted. */
  static boolean mayInclude(Doubt doubt, Wait.Matching match, Finding finding) {
    if (finding.getPicksCount() == 0) {
      return !awaitedOn(doubt, match.wants().getFirst()).isEmpty();
    }
    return finding.getPicksList().stream()
        .anyMatch(
            pick ->
                awaitedOn(doubt, match.wants().get(pick.getWant())).stream()
                    .anyMatch(it -> Patterns.matches(it, pick.getTuple())));
  }

  private static List<Pattern> awaitedOn(Doubt doubt, Want want) {
    var channel = want.channel();
    return doubt.getAwaitedChannelsList().contains(channel.getName())
        ? List.of(Patterns.any(channel))
        : doubt.getAwaitedList().stream().filter(it -> it.getChannel().equals(channel)).toList();
  }
}
