package dev.fermata.core.workflow;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.workflow.matching.Want;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a run has waited or looked for in vain, as a {@link Replay} of its journal shows. A tuple
 * that fits may be the reply, even if its channel also holds data. See {@link AwaitedTuples}.
 */
final class Misses {
  /**
   * @param event the last one at which it had found nothing
   */
  private record Miss(Wait.Matching match, long event) {}

  private final NavigableSet<Long> sayings = new TreeSet<>();
  private final List<Miss> ended = new ArrayList<>();
  private final Map<Branch, Miss> open = new LinkedHashMap<>();
  private final NavigableMap<Long, Wait.Matching> hits = new TreeMap<>();
  private final Set<Pattern> readPatterns = new HashSet<>();
  private final Set<ChannelId> readChannels = new HashSet<>();

  /** The run has said something more just before this event. */
  void noteSaying(long event) {
    sayings.add(event);
  }

  /** Notes the waits that are open before this event. One that is cancelled has no event. */
  void noteWaits(long event, Interpreter interpreter) {
    if (!interpreter.inputs().anyListens()) {
      return;
    }
    for (var branch : interpreter.tree().branches()) {
      if (branch.waitingFor instanceof Wait.Matching match && Conversation.listens(match)) {
        var earlier = open.put(branch, new Miss(match, event));
        if (earlier != null && !earlier.match().wants().equals(match.wants())) {
          ended.add(earlier);
        }
      }
    }
  }

  void noteResult(long event, Branch branch, Wait.Matching match, boolean isEmpty) {
    if (Conversation.listens(match)) {
      open.remove(branch);
    }
    if (isEmpty) {
      ended.add(new Miss(match, event));
      return;
    }
    hits.put(event, match);
    if (match.onlyRead() != null) {
      readChannels.add(match.onlyRead());
      readPatterns.add(match.wants().getFirst().pattern());
    }
  }

  /**
   * The patterns of all misses after the first saying that follows this match. Those of earlier
   * timeouts count too, unless the same pattern has also found a tuple before that saying.
   */
  Set<Pattern> since(long match) {
    var nextSaying = sayings.higher(match);
    long spokeAt = nextSaying == null ? Long.MAX_VALUE : nextSaying;
    var patterns = new LinkedHashSet<Pattern>();
    // The guard has a rule of its own for a loop that looks before it asks.
    var firstLooks = new HashSet<Pattern>();
    for (var miss : ended) {
      if (miss.event() >= match && miss.event() < spokeAt) {
        if (miss.match().hasExpired()) {
          addPatterns(miss.match(), patterns);
        } else if (!miss.match().blocking()) {
          addPatterns(miss.match(), firstLooks);
        }
      }
    }
    for (var hit : hits.subMap(match, spokeAt).values()) {
      hit.wants().forEach(it -> patterns.remove(it.pattern()));
    }
    Stream.concat(ended.stream(), open.values().stream())
        .filter(it -> it.event() >= spokeAt)
        .forEach(it -> addPatterns(it.match(), patterns));
    patterns.removeAll(firstLooks);
    return patterns;
  }

  private void addPatterns(Wait.Matching match, Set<Pattern> patterns) {
    for (int i = 0; i < match.wants().size(); i++) {
      var want = match.wants().get(i);
      if (match.mayCarryAReply(i) && !followsData(want)) {
        patterns.add(want.pattern());
      }
    }
  }

  /** Whether it wants the next version of a tuple that the run has read. */
  private boolean followsData(Want want) {
    return want.takes()
        ? readPatterns.contains(want.pattern())
        : readChannels.contains(want.channel());
  }
}
