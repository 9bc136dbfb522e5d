package dev.fermata.core.workflow.trial;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.OpenCall;
import dev.fermata.core.schema.UnreadAnswer;
import dev.fermata.core.workflow.Descriptions;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.format.AnswerTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The successes that a migration's replay has not reached, mostly since a rewind has cut their
 * calls off. A later run will get them, so the new program must read all that the old one could.
 *
 * <p>No record says which operation such an answer is of. Unless a label tells, it counts as an
 * answer of each operation of the old program that it fits.
 */
final class UnreadAnswers {
  private final Program program;
  private final AnswerTypes types;
  private final History history;
  private final Map<ByteString, Answer> unread = new HashMap<>();
  private final Map<ByteString, String> awaitedAs = new HashMap<>();

  UnreadAnswers(Program program, Execution replayed, History history) {
    this.program = program;
    this.history = history;
    types = program.answerTypes();
    for (var call : replayed.branches().awaitedCalls()) {
      awaitedAs.put(call.getCall(), call.getAnswerType());
    }
    for (var answer : history.getAnswersList()) {
      var call = answer.getCall();
      if (answer.getKind() == Answer.Kind.VALUE
          && (awaitedAs.containsKey(call) || !replayed.hasMade(call))) {
        unread.put(call, answer);
      }
    }
  }

  /** Of the old program: says as what it could read each. */
  List<UnreadAnswer> readable() {
    var all = new ArrayList<UnreadAnswer>();
    for (var call : history.getFactsList()) {
      var answer = unread.get(call.getCall());
      if (answer != null
          && (call.getKind() == Intent.Kind.ONCE || call.getKind() == Intent.Kind.KEYED)) {
        var each = UnreadAnswer.newBuilder().setCall(call.getCall());
        for (var operation : types.operationsFor(Descriptions.textOf(call.getLabel()))) {
          var records = types.of(operation).stream().filter(it -> fits(answer, it)).toList();
          if (!records.isEmpty()) {
            each.addOperations(operation).addAllRecords(records);
          }
        }
        all.add(each.build());
      }
    }
    return all;
  }

  /** Of the new program: why it cannot read one of those. */
  Optional<String> problemWith(List<UnreadAnswer> readable) {
    for (var each : readable) {
      var answer = unread.get(each.getCall());
      if (answer == null) {
        continue;
      }
      var awaited = awaitedAs.get(each.getCall());
      for (var operation : each.getOperationsList()) {
        var records = awaited == null ? types.of(operation) : Set.of(awaited);
        boolean noneFits = records.stream().noneMatch(it -> fits(answer, it));
        for (var record : records) {
          var problem = program.problemWithAnswer(record, answer);
          if (problem.isPresent() && (noneFits || each.getRecordsList().contains(record))) {
            return Optional.of(
                "The new code cannot read a recorded answer of %s, which it has yet to reach: %s"
                    .formatted(operation, problem.get()));
          }
        }
      }
    }
    return Optional.empty();
  }

  /** The types by which a home is to check the posts to the open calls that no branch waits for. */
  List<Intent> declaredFor(List<OpenCall> open) {
    var declared = new ArrayList<Intent>();
    for (var call : open) {
      var records = List.copyOf(types.of(call.getName()));
      if (records.size() == 1 && !awaitedAs.containsKey(call.getCall())) {
        var intent = Intent.newBuilder().setCall(call.getCall());
        declared.add(intent.setAnswerType(records.getFirst()).build());
      }
    }
    return declared;
  }

  private boolean fits(Answer answer, String record) {
    return program.problemWithAnswer(record, answer).isEmpty();
  }
}
