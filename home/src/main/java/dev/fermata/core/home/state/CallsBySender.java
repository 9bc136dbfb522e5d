package dev.fermata.core.home.state;

import dev.fermata.core.schema.Intent;
import dev.fermata.core.service.IdempotencyKeys;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lists calls by their {@code Fermata-Call}, under the nodes that may hold responses to them. */
public final class CallsBySender {
  private CallsBySender() {}

  /** Those that are being sent, and are due by this time. */
  public static Map<String, List<String>> overdue(CallTable table, long time) {
    var calls = new LinkedHashMap<String, List<String>>();
    for (var entry : table.open) {
      var owner = entry.delivery == null ? null : entry.delivery.owner();
      if (owner != null && !owner.hasLease() && entry.deadline != 0 && entry.deadline <= time) {
        add(calls, owner.getNode(), entry);
      }
    }
    return calls;
  }

  /** Those of these intents that were given up while they were being sent. */
  public static Map<String, List<String>> givenUp(CallTable table, List<Intent> intents) {
    var calls = new LinkedHashMap<String, List<String>>();
    for (var intent : intents) {
      var entry = table.find(intent.getCall());
      if (entry != null && !entry.isOpen() && !entry.lastSender.isEmpty()) {
        add(calls, entry.lastSender, entry);
      }
    }
    return calls;
  }

  private static void add(Map<String, List<String>> calls, String node, CallEntry entry) {
    calls.computeIfAbsent(node, _ -> new ArrayList<>()).add(IdempotencyKeys.of(entry.call));
  }
}
