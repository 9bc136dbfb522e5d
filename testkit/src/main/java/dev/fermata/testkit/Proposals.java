package dev.fermata.testkit;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps all commits and calls of a test, which the cluster itself forgets as time is skipped. */
final class Proposals {
  private final Map<AttemptId, List<Delta>> attempts = new HashMap<>();
  private final NavigableMap<Position, List<Delta>> commits = new TreeMap<>(SerialOrder::compare);
  private final Map<ByteString, Intent> calls = new HashMap<>();
  private final Map<String, Moments> moments = new HashMap<>();

  void note(Object proposed) {
    if (!(proposed instanceof Command command)) {
      return;
    }
    var append = command.getHome().getAppend();
    append.getProgress().getIntentsList().forEach(intent -> calls.put(intent.getCall(), intent));
    if (append.getProgress().hasConversation()) {
      momentsOf(append.getWorkflow()).note(append.getProgress(), append.hasEnding());
    }
    if (append.hasAttempt()) {
      attempts.put(
          append.getAttempt(),
          append.getPartsList().stream().flatMap(part -> part.getDeltasList().stream()).toList());
    }
    var decision = command.getHome().getDecide().getDecision();
    if (decision.hasPosition()) {
      commits.put(decision.getPosition(), attempts.getOrDefault(decision.getAttempt(), List.of()));
    }
  }

  @Nullable Intent call(ByteString key) {
    return calls.get(key);
  }

  Moments momentsOf(String workflow) {
    return moments.computeIfAbsent(workflow, _ -> new Moments());
  }

  Tuples spaceBefore(Position position) {
    return Tuples.NONE.with(commits.headMap(position));
  }

  /** The tuples that were ever put on the channels of a name. */
  List<ByteString> everPut(String name) {
    return commits.values().stream()
        .flatMap(List::stream)
        .filter(delta -> delta.getChannel().getName().equals(name))
        .map(Delta::getTuple)
        .distinct()
        .toList();
  }
}
