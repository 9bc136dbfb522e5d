package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MigrationBaseline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What {@code keyedBy} has given the deeds that a workflow may have to send again. A call's own key
 * does not cover that, so another program can ask for the same call with another business key.
 *
 * <p>Invariant: a deed is always sent under the {@code Idempotency-Key} that it first had.
 */
final class BusinessKeys {
  private final Map<ByteString, String> ofOldProgram = new HashMap<>();

  BusinessKeys(MigrationBaseline baseline) {
    baseline
        .getUnsettledDeedsList()
        .forEach(deed -> ofOldProgram.put(deed.getCall(), deed.getBusinessKey()));
  }

  /** Empty if it has none. A program's own call has no other key yet: see {@link SeriesKeys}. */
  static String of(Intent call) {
    return call.getIdempotencyKey();
  }

  /** Returns the call with the business key that it first had, or with none if it had none. */
  static Intent asFirstSent(Intent call, @Nullable CallFacts first) {
    if (first == null || !first.hasBusinessKey() || first.getBusinessKey().equals(of(call))) {
      return call;
    }
    boolean hadOne = !first.getBusinessKey().isEmpty();
    var keyed = call.toBuilder().setIdempotencyKey(first.getBusinessKey());
    return keyed.setBusinessKey(hadOne).setSharedKey(hadOne).build();
  }

  /** Returns a deed of the new program to which the old one gives another key. */
  Optional<CallFacts> firstChangedAmong(List<CallFacts> deeds) {
    return deeds.stream()
        .filter(it -> ofOldProgram.containsKey(it.getCall()))
        .filter(it -> !it.getBusinessKey().equals(ofOldProgram.get(it.getCall())))
        .findFirst();
  }

  /** Earlier releases did not record these keys, so only the old program can tell them. */
  History addedTo(History history) {
    var facts = history.getFactsList().stream().map(this::addedTo).toList();
    return history.toBuilder().clearFacts().addAllFacts(facts).build();
  }

  private CallFacts addedTo(CallFacts deed) {
    var key = ofOldProgram.get(deed.getCall());
    return key == null || deed.hasBusinessKey()
        ? deed
        : deed.toBuilder().setBusinessKey(key).build();
  }

  /** The facts that gain a key so, for the home to keep. */
  List<CallFacts> missingFrom(History history) {
    return history.getFactsList().stream()
        .filter(it -> !it.hasBusinessKey())
        .map(this::addedTo)
        .filter(CallFacts::hasBusinessKey)
        .toList();
  }
}
