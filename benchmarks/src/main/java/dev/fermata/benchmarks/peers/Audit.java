package dev.fermata.benchmarks.peers;

import dev.fermata.verification.driver.Market;
import dev.fermata.verification.driver.Purchase;
import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.history.WorkflowHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks a peer's final balances. Peers report no serial order, so this checks less than the
 * checker does: that each order uses answers which the stubs really gave, and that every balance is
 * right.
 */
final class Audit {
  private final Map<String, Long> taken = new TreeMap<>();
  private final List<String> violations = new ArrayList<>();

  void add(History history) {
    for (var story : history.stories()) {
      story
          .submission()
          .filter(submission -> submission.type().equals(Purchase.TYPE))
          .ifPresent(submission -> add(story, Json.parse(submission.input(), Purchase.class)));
    }
  }

  /** All that is wrong, given the peer's balances after everything that was added. */
  List<String> violations(Map<String, Long> balances) {
    var all = new ArrayList<>(violations);
    var keys = new TreeSet<>(balances.keySet());
    keys.addAll(taken.keySet());
    for (var key : keys) {
      long expected = Market.PLENTY - taken.getOrDefault(key, 0L);
      long found = balances.getOrDefault(key, 0L);
      if (found != expected) {
        all.add("%s holds %d, and should hold %d".formatted(key, found, expected));
      }
    }
    return all;
  }

  private void add(WorkflowHistory story, Purchase purchase) {
    if (story.outcome().isEmpty() && !story.refused()) {
      violations.add(story.id() + " never ended");
    }
    story.outcome().filter(Outcome::committed).ifPresent(ended -> book(story, purchase, ended));
  }

  private void book(WorkflowHistory story, Purchase purchase, Outcome outcome) {
    var order = Json.parse(String.valueOf(outcome.result()));
    var refs =
        new TreeSet<>(List.of(order.path("credit").asText(), order.path("approval").asText()));
    order.path("quotes").forEach(ref -> refs.add(ref.asText()));
    var used = story.calls().stream().filter(call -> refs.contains(call.ref())).toList();
    long amount = order.path("amount").asLong();
    var lowest =
        used.stream().filter(call -> !call.subject().isEmpty()).mapToLong(Call::value).min();
    if (used.size() != purchase.suppliers().size() + 2 || lowest.orElse(-1) != amount) {
      violations.add(story.id() + " does not follow from the answers to its calls: " + order);
    }
    taken.merge(purchase.buyer(), amount, Long::sum);
    purchase.lines().forEach(line -> taken.merge(line.item(), (long) line.quantity(), Long::sum));
  }
}
