package dev.fermata.verification.simulation.world;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Learns from the shards' logs at which position each value was first put, on any channel. */
public final class PutWatch {
  private final Map<AttemptId, List<Delta>> staged = new HashMap<>();
  private final Map<ByteString, Position> firstPuts = new HashMap<>();

  /** Null if no commit has put it. */
  public @Nullable Position firstPutOf(ByteString tuple) {
    return firstPuts.get(tuple);
  }

  void onApplied(Object applied) {
    if (!(applied instanceof Command command)) {
      return;
    }
    var append = command.getHome().getAppend();
    for (var part : append.getPartsList()) {
      staged
          .computeIfAbsent(append.getAttempt(), _ -> new ArrayList<>())
          .addAll(part.getDeltasList());
    }
    for (var decision : command.getSpace().getSettle().getDecisionsList()) {
      var deltas = decision.hasPosition() ? staged.remove(decision.getAttempt()) : null;
      if (deltas != null) {
        deltas.stream()
            .filter(delta -> delta.getChange() > 0)
            .forEach(
                it -> firstPuts.merge(it.getTuple(), decision.getPosition(), SerialOrder::earlier));
      }
    }
  }
}
