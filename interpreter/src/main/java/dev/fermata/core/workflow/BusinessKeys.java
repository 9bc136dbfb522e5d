package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.MigrationQuestion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What {@code keyedBy} has given the calls that a workflow may have to send again. A call's own key
 * does not cover that, so another program can ask for the same call with another business key.
 *
 * <p>Invariant: a deed is always sent under the {@code Idempotency-Key} that it first had.
 */
public final class BusinessKeys {
  private final Map<ByteString, String> ofOldProgram = new HashMap<>();
  private final MigrationQuestion question;

  public BusinessKeys(MigrationQuestion question) {
    this.question = question;
    for (var call : question.getFacts().getCallsList()) {
      ofOldProgram.put(call.getCall(), call.getBusinessKey());
    }
    for (var call : question.getBaseline().getUnsettledCallsList()) {
      ofOldProgram.put(call.getCall(), call.getBusinessKey());
    }
  }

  /** Empty if it has none. A program's own call has no other key yet: see {@code SeriesKeys}. */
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

  /** Of the old program. */
  public void addTo(MigrationBaseline.Builder baseline, Program program, TrialNotes notes) {
    baseline.setHasNoBusinessKeys(!program.mayHaveBusinessKeys());
    for (var call : unsettled()) {
      var made = notes.madeCalls.get(call.getCall());
      if (made != null) {
        baseline.addUnsettledCallsBuilder().setCall(call.getCall()).setBusinessKey(of(made));
      }
    }
  }

  /** Of the new program: names a deed to which it may give another key than the old one did. */
  public Optional<String> problemWith(Program program, TrialNotes notes) {
    boolean anyAreKeyed =
        program.mayHaveBusinessKeys() || !question.getBaseline().getHasNoBusinessKeys();
    for (var call : unsettled()) {
      var made = notes.madeCalls.get(call.getCall());
      var recorded = call.hasBusinessKey() ? call.getBusinessKey() : null;
      var old = ofOldProgram.getOrDefault(call.getCall(), recorded);
      if (old != null && made != null && Ledger.isDeed(made) && !old.equals(of(made))) {
        return Optional.of(
            ("The new code has another keyedBy for the call %s, which may have been sent and has"
                    + " not succeeded. Allow repeats to move it all the same. The call then keeps"
                    + " its key.")
                .formatted(Descriptions.textOf(Descriptions.label(made))));
      } else if (old == null && anyAreKeyed && Ledger.isDeed(call) && !call.getWaived()) {
        return Optional.of(
            ("An earlier release has sent the call %s without recording its key, and the old code"
                    + " no longer comes to it. So the new code's keyedBy cannot be checked. Allow"
                    + " repeats if that is the same.")
                .formatted(Descriptions.textOf(call.getLabel())));
      }
    }
    return Optional.empty();
  }

  private List<CallFacts> unsettled() {
    var succeeded =
        question.getHistory().getAnswersList().stream()
            .filter(it -> it.getKind() == Answer.Kind.VALUE)
            .map(Answer::getCall)
            .collect(Collectors.toSet());
    return question.getHistory().getFactsList().stream()
        .filter(it -> !succeeded.contains(it.getCall()))
        .toList();
  }

  /** Earlier releases did not record these keys, so only the old program can tell them. */
  public History addedTo(History history) {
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
  public List<CallFacts> missingFrom(History history) {
    return history.getFactsList().stream()
        .filter(it -> !it.hasBusinessKey())
        .map(this::addedTo)
        .filter(CallFacts::hasBusinessKey)
        .toList();
  }
}
