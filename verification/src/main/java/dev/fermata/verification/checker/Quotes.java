package dev.fermata.verification.checker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Handling;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;

/** Works out which of its suppliers' quotes a purchase could have used. */
final class Quotes {
  private Quotes() {}

  static void judge(WorkflowEvidence ended, JsonNode order) {
    var taken = new ArrayList<Call>();
    order.path("quotes").forEach(ref -> ended.used("quote", ref.asText()).ifPresent(taken::add));
    var suppliers = new HashSet<String>();
    taken.forEach(quote -> suppliers.add(quote.subject()));

    int first = ended.input().path("firstQuotes").asInt();
    var sure = sureSuppliers(ended);
    boolean complete =
        first > 0
            ? taken.size() <= first && taken.size() >= Math.min(first, sure.size())
            : suppliers.containsAll(sure);
    if (!complete || suppliers.size() < taken.size() || taken.size() < minQuotes(ended)) {
      ended.violates(
          Rule.TRUE_RESULT, "it took %s, though %s answered", order.path("quotes"), sure);
    }

    // Of equal amounts, min keeps the first.
    var best = taken.stream().min(Comparator.comparingLong(Call::value)).orElse(null);
    if (best != null
        && (best.value() != order.path("amount").asLong()
            || !best.subject().equals(order.path("supplier").asText()))) {
      ended.violates(Rule.TRUE_RESULT, "the best quote was %s, but the order is %s", best, order);
    }
  }

  static boolean mayBeTooFew(WorkflowEvidence ended) {
    return sureSuppliers(ended).size() < minQuotes(ended);
  }

  /** An abort doesn't say which quote won; this is the most that the winner can have asked. */
  static long highestPossibleWinner(WorkflowEvidence ended) {
    var given =
        ended.calls("quote").stream().filter(call -> ended.givenAt(call).isPresent()).toList();
    long highest = given.stream().mapToLong(Call::value).max().orElse(0);
    if (ended.input().path("firstQuotes").asInt() == 0) {
      for (var supplier : sureSuppliers(ended)) {
        var its = given.stream().filter(call -> call.subject().equals(supplier));
        highest = Math.min(highest, its.mapToLong(Call::value).max().orElse(highest));
      }
    }
    return highest;
  }

  static boolean isKeyed(WorkflowEvidence ended, String supplier) {
    return ended
        .input()
        .path("suppliers")
        .valueStream()
        .anyMatch(s -> s.path("name").asText().equals(supplier) && s.path("keyed").asBoolean());
  }

  static int attempts(WorkflowEvidence ended) {
    return Math.max(1, ended.input().path("attempts").asInt());
  }

  private static int minQuotes(WorkflowEvidence ended) {
    return ended.input().path("minQuotes").asInt();
  }

  /** The suppliers whose quote can't have failed, timed out or been lost. */
  private static List<String> sureSuppliers(WorkflowEvidence ended) {
    var requests = ended.calls("quote");
    boolean mayBeLate = ended.outlived(ended.input().path("quoteTimeoutMs").asLong());
    boolean disturbed = ended.mayHaveLostACall();
    var sure = new ArrayList<String>();
    for (var supplier : ended.input().path("suppliers")) {
      var name = supplier.path("name").asText();
      boolean once = !supplier.path("keyed").asBoolean();
      boolean mayFail = mayBeLate || (once && disturbed);
      mayFail |= ended.mayHaveFailed("quote", name, once ? 1 : attempts(ended));
      boolean confirmed = false;
      for (var call : requests) {
        if (call.subject().equals(name)) {
          mayFail |= once && call.handling() == Handling.DROPPED;
          confirmed |= once && ended.confirmedAt(call).isPresent();
        }
      }
      if (confirmed || !mayFail) {
        sure.add(name);
      }
    }
    return sure;
  }
}
