package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.OpenCall;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.format.Timeouts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the recorded answers that a migration's program could not have got. A call's key leaves out
 * the terms that decide what is recorded: whether headers are kept, whether a 202 is the answer,
 * and when it times out. Its retry policy is not among those, since each failure has really come.
 */
public final class AnswerTerms {
  private static final int ACCEPTED = 202;

  private final Program program;
  private final Execution execution;
  private final MigrationQuestion question;
  private final Map<ByteString, Answer> answers = new HashMap<>();
  private final Set<ByteString> posted;

  /** The calls whose answers the journal gives to the program as they are. */
  private final Set<ByteString> given = new HashSet<>();

  public AnswerTerms(Program program, Execution execution, MigrationQuestion question) {
    this.program = program;
    this.execution = execution;
    this.question = question;
    question.getHistory().getAnswersList().forEach(it -> answers.put(it.getCall(), it));
    posted = Set.copyOf(question.getPostedList());
  }

  /** Whether the call ended where this caller would have waited on. A run gets that as lost. */
  static boolean isPremature(Answer answer, Intent call) {
    return Timeouts.cameTooSoon(answer, call)
        || (answer.getKind() == Answer.Kind.VALUE
            && answer.getStatus() == ACCEPTED
            && !call.getHttp().getAcceptedIsAnswer());
  }

  /** Sees each event of a replay. */
  public void note(Branch branch, Event next) {
    if (branch.waitingFor instanceof Wait.Calling calling
        && next.getVerb() == calling.verb()
        && !next.getLost()) {
      given.add(calling.intent().getCall());
    }
  }

  public void addTo(MigrationBaseline.Builder baseline) {
    baseline.addAllTroubles(misfits().keySet());
    baseline.addAllHeaderReaders(program.answerTypes().headerReaders());
  }

  /** Of the new program. What seems amiss for the old one too is not held against it. */
  public Optional<String> problem() {
    var misfits = misfits();
    question.getBaseline().getTroublesList().forEach(misfits::remove);
    return misfits.values().stream().findFirst().or(this::problemBeyondTheReplay);
  }

  /** By names that are the same for any program with such terms. */
  private Map<String, String> misfits() {
    var misfits = new LinkedHashMap<String, String>();
    for (var call : execution.notes().madeCalls.values()) {
      var answer = answers.get(call.getCall());
      var misfit = answer == null ? null : misfitOf(answer, call);
      if (misfit != null) {
        misfits.put(Keys.number(call.getCall()) + " " + misfit.hashCode(), misfit);
      }
    }
    return misfits;
  }

  private @Nullable String misfitOf(Answer answer, Intent call) {
    var name = Namespace.localName(call.getService()) + "/" + call.getOperation();
    if (call.getHttp().getReadsHeaders() && lacksHeaders(call.getCall())) {
      return headersAreGone(name);
    } else if (!given.contains(call.getCall())) {
      return null;
    } else if (answer.getKind() != Answer.Kind.TIMED_OUT) {
      return isPremature(answer, call)
          ? "The workflow has taken a 202 as the answer of %s. The new code would wait for a reply."
              .formatted(name)
          : null;
    }
    // The earliest releases did not record after how long, so there any other timeout counts.
    return isPremature(answer, call) || answer.getTimeoutMillis() == 0
        ? "The call %s has timed out sooner than it would in the new code, which waits %s."
            .formatted(
                name, call.getTimeoutMillis() == 0 ? "for ever" : call.getTimeoutMillis() + " ms")
        : null;
  }

  /** Of a call that a rewind has cut off, only the operation and its records are known. */
  private Optional<String> problemBeyondTheReplay() {
    var made = execution.notes().madeCalls;
    var answered =
        question.getBaseline().getUnreadAnswersList().stream()
            .filter(it -> !made.containsKey(it.getCall()) && lacksHeaders(it.getCall()))
            .flatMap(it -> it.getOperationsList().stream());
    var cutOff = Set.copyOf(question.getBaseline().getCutOffList());
    var open =
        question.getFacts().getCallsList().stream()
            .filter(it -> cutOff.contains(it.getCall()) && !made.containsKey(it.getCall()))
            .filter(it -> !it.getAccepted() && !it.getTerms().getHttp().getReadsHeaders())
            .map(OpenCall::getName);
    var newReaders = new HashSet<>(program.answerTypes().headerReaders());
    question.getBaseline().getHeaderReadersList().forEach(newReaders::remove);
    return Stream.concat(answered, open)
        .filter(newReaders::contains)
        .findFirst()
        .map(AnswerTerms::headersAreGone);
  }

  /** A posted answer has none for any program. */
  private boolean lacksHeaders(ByteString call) {
    var answer = answers.get(call);
    return answer != null
        && answer.getKind() == Answer.Kind.VALUE
        && answer.getHeadersCount() == 0
        && !posted.contains(call);
  }

  private static String headersAreGone(String operation) {
    return "The new code reads a header of %s, which was called without keeping its headers."
        .formatted(operation);
  }
}
