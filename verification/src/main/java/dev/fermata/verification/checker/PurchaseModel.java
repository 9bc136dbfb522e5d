package dev.fermata.verification.checker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.verification.checker.WorkflowEffects.AnyOf;
import dev.fermata.verification.checker.WorkflowEffects.Count;
import dev.fermata.verification.checker.WorkflowEffects.Delta;
import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;

/** Tidewell's purchase, as its contract describes it. */
final class PurchaseModel implements Model {
  @Override
  public WorkflowEffects judge(WorkflowEvidence ended) {
    judgeNegotiation(ended);
    return switch (ended.outcome().reason()) {
      case null -> judgeOrder(ended);
      case "sold-out" -> soldOut(ended.input());
      case ReservedAborts.REASON -> WorkflowEffects.NONE;
      case "no-funds" -> noFunds(ended);
      case "too-few-quotes" -> explainedIf(ended, Quotes.mayBeTooFew(ended));
      case "no-credit" -> explainedIf(ended, mayLackCredit(ended));
      case "rejected" -> explainedIf(ended, wasDenied(ended, "approve"));
      case "approval-expired" -> explainedIf(ended, mayLackApproval(ended));
      default -> ended.abortedWithoutReason();
    };
  }

  @Override
  public boolean isOnce(WorkflowEvidence ended, Call call) {
    return call.operation().equals("quote") && !Quotes.isKeyed(ended, call.subject());
  }

  @Override
  public int attempts(WorkflowEvidence ended) {
    return Quotes.attempts(ended);
  }

  private static WorkflowEffects judgeOrder(WorkflowEvidence ended) {
    var order = ended.result();
    if (!order.path("order").asText().equals(ended.id())
        || !order.path("lines").equals(ended.input().path("lines"))) {
      ended.violates(Rule.TRUE_RESULT, "%s is not what was ordered", order);
    }
    Quotes.judge(ended, order);
    requireYes(ended, "check", order.path("credit").asText());
    requireYes(ended, "approve", order.path("approval").asText());
    judgeDigest(ended, order.path("digest"));
    return WorkflowEffects.changing(deltas(ended, order));
  }

  private static List<Delta> deltas(WorkflowEvidence ended, JsonNode order) {
    var buyer = ended.input().path("buyer").asText();
    var deltas = new ArrayList<Delta>();
    for (var line : ended.input().path("lines")) {
      var item = line.path("item").asText();
      long quantity = line.path("quantity").asLong();
      var reservation = Json.object().put("order", ended.id()).put("quantity", quantity);
      deltas.add(new Delta("stock", item, "{}", -quantity));
      deltas.add(new Delta("reservations", item, Json.write(reservation), 1));
    }
    deltas.add(new Delta("escrow", buyer, "{}", -order.path("amount").asLong()));
    deltas.add(new Delta("orders", buyer, Json.write(order), 1));
    return deltas;
  }

  private static void requireYes(WorkflowEvidence ended, String operation, String ref) {
    if (ended.used(operation, ref).filter(call -> call.value() == 0).isPresent()) {
      ended.violates(Rule.TRUE_RESULT, "it committed though '%s' said no", ref);
    }
  }

  private static void judgeNegotiation(WorkflowEvidence ended) {
    var digests = new HashMap<String, String>();
    for (var report : ended.calls("report")) {
      var earlier = digests.putIfAbsent(report.subject(), report.ref());
      if (earlier != null && !earlier.equals(report.ref())) {
        ended.violates(
            Rule.ONE_DIGEST, "round %s was %s, then %s", report.subject(), earlier, report.ref());
      }
    }
  }

  private static void judgeDigest(WorkflowEvidence ended, JsonNode digest) {
    long rounds = ended.input().path("rounds").asLong();
    if (digest.isTextual() != (rounds > 0)) {
      ended.violates(Rule.ONE_DIGEST, "%d rounds gave the digest %s", rounds, digest);
    }
    for (var report : ended.calls("report")) {
      if (report.subject().equals(Long.toString(rounds))
          && !Objects.equals(report.ref(), digest.textValue())) {
        ended.violates(Rule.ONE_DIGEST, "it reported %s, but stored %s", report.ref(), digest);
      }
    }
  }

  private static WorkflowEffects soldOut(JsonNode input) {
    var wanted = new LinkedHashMap<String, Long>();
    for (var line : input.path("lines")) {
      wanted.merge(line.path("item").asText(), line.path("quantity").asLong(), Long::sum);
    }
    var shortages = new ArrayList<Count>();
    wanted.forEach(
        (item, units) -> shortages.add(Count.fewerThan(units, Query.all("stock", item))));
    return WorkflowEffects.observing(new AnyOf(shortages));
  }

  private static WorkflowEffects noFunds(WorkflowEvidence ended) {
    var escrow = Query.all("escrow", ended.input().path("buyer").asText());
    return WorkflowEffects.observing(Count.fewerThan(Quotes.highestPossibleWinner(ended), escrow));
  }

  private static boolean mayLackCredit(WorkflowEvidence ended) {
    return wasDenied(ended, "check") || failed(ended, "check") || mayBeLate(ended, "check");
  }

  private static boolean mayLackApproval(WorkflowEvidence ended) {
    return failed(ended, "approve") || mayBeLate(ended, "approve");
  }

  private static boolean wasDenied(WorkflowEvidence ended, String operation) {
    return failed(ended, operation)
        || ended.calls(operation).stream()
            .anyMatch(call -> call.value() == 0 && ended.givenAt(call).isPresent());
  }

  private static boolean failed(WorkflowEvidence ended, String operation) {
    return ended.mayHaveFailed(operation, "", Quotes.attempts(ended));
  }

  /** An answer that the cluster confirmed "will reach the program", so it can't have been late. */
  private static boolean mayBeLate(WorkflowEvidence ended, String operation) {
    return ended.outlived(ended.input().path("approvalTimeoutMs").asLong())
        && ended.calls(operation).stream().allMatch(call -> ended.confirmedAt(call).isEmpty());
  }

  private static WorkflowEffects explainedIf(WorkflowEvidence ended, boolean explained) {
    return explained ? WorkflowEffects.NONE : ended.abortedWithoutReason();
  }
}
