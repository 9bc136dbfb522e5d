package dev.fermata.verification.checker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.verification.checker.WorkflowEffects.AnyOf;
import dev.fermata.verification.checker.WorkflowEffects.Count;
import dev.fermata.verification.checker.WorkflowEffects.Delta;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;

/**
 * A transaction. Its status doesn't say which tuples its takes chose, so a checked run must spell
 * out the whole tuple in each match.
 */
final class TransactionModel implements Model {

  @Override
  public WorkflowEffects judge(WorkflowEvidence ended) {
    var taken = new LinkedHashMap<Query, Long>();
    var deltas = new ArrayList<Delta>();
    for (var op : ended.input().path("take")) {
      var take = delta(op, "match", -1);
      taken.merge(new Query(take.channel(), take.key(), take.tuple()), -take.count(), Long::sum);
      deltas.add(take);
    }
    ended.input().path("put").forEach(op -> deltas.add(delta(op, "tuple", 1)));

    if (ended.outcome().committed()) {
      return WorkflowEffects.changing(deltas);
    }
    if (ReservedAborts.REASON.equals(ended.outcome().reason())) {
      return WorkflowEffects.NONE;
    }
    if (!"no-match".equals(ended.outcome().reason())) {
      return ended.abortedWithoutReason();
    }
    var shortages = new ArrayList<Count>();
    taken.forEach((query, count) -> shortages.add(Count.fewerThan(count, query)));
    return WorkflowEffects.observing(new AnyOf(shortages));
  }

  private static Delta delta(JsonNode op, String tupleField, int sign) {
    return new Delta(
        op.path("channel").asText(),
        op.path("key").asText(),
        op.has(tupleField) ? Json.write(op.get(tupleField)) : "{}",
        sign * op.path("count").asLong(1));
  }
}
