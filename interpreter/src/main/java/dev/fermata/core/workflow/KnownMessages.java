package dev.fermata.core.workflow;

import dev.fermata.core.schema.Answer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The messages among the {@link KnownCalls}, by mailbox and number. */
final class KnownMessages {
  private Map<String, Map<Integer, Answer>> byMailbox = Map.of();

  void add(Answer message) {
    byMailbox = byMailbox.isEmpty() ? new TreeMap<>() : byMailbox;
    var envelope = message.getEnvelope();
    byMailbox
        .computeIfAbsent(envelope.getMailbox(), _ -> new HashMap<>())
        .putIfAbsent(envelope.getNumber(), message);
  }

  void addAll(KnownMessages others) {
    others.byMailbox.values().forEach(mailbox -> mailbox.values().forEach(this::add));
  }

  Set<String> mailboxes() {
    return byMailbox.isEmpty() ? Collections.emptySet() : byMailbox.keySet();
  }

  @Nullable Answer find(String mailbox, int number) {
    return byMailbox.getOrDefault(mailbox, Map.of()).get(number);
  }
}
