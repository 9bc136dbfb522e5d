package dev.fermata.core.inspect;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.Deadline;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Incident;
import dev.fermata.core.schema.LogLine;
import dev.fermata.core.schema.MessageReport;
import dev.fermata.core.schema.Status;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.WorkflowSummary;
import dev.fermata.core.workflow.trial.TracedReplay;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One workflow as its home stores it, with the program that can replay it.
 *
 * @param history null once it is purged. It holds the secret from which reply tokens are made
 */
public record WorkflowExport(
    Status status,
    boolean committing,
    List<Incident> incidents,
    List<LogLine> log,
    List<CallReport> calls,
    List<Deadline> deadlines,
    List<MessageReport> messages,
    @Nullable History history,
    Program program) {

  private static final int MAX_ENTRIES = 1_000;

  /**
   * Replays the workflow and summarizes it. Do not call it on a lane. Null once the history is
   * purged.
   */
  public @Nullable WorkflowSummary summarize() {
    return history == null
        ? null
        : TracedReplay.of(program, history, MAX_ENTRIES).summary(deadlines);
  }

  /** The key of the call, open or answered, whose {@code Fermata-Call} begins like this. */
  public @Nullable ByteString findCall(String name) {
    if (history == null || name.length() < WorkflowSummary.CALL_NAME_CHARS) {
      return null;
    }
    return Stream.concat(
            history.getOpenCallsList().stream(),
            history.getAnswersList().stream().map(Answer::getCall))
        .filter(call -> IdempotencyKeys.of(call).startsWith(name))
        .findFirst()
        .orElse(null);
  }

  /** Why the program could not read this answer to an open call. This also replays the workflow. */
  public Optional<String> problemWithAnswer(ByteString call, ByteString body) {
    return history == null
        ? Optional.empty()
        : TracedReplay.of(program, history, 0).problemWithAnswer(call, body);
  }
}
