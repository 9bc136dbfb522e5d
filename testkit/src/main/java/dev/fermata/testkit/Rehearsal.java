package dev.fermata.testkit;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Ruling;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.Review;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Rewinds a copy of an ended workflow, and runs it against a changed space until it is clear
 * whether it is in conflict. It is the real interpreter, but no stub, tuple or timer of the test is
 * touched. A new question gets the answer that its operation had before, or a variant of that.
 */
final class Rehearsal {
  /** Ends a run that would poll or sleep for ever. */
  private static final int MAX_WAITS = 10_000;

  private static final long LATER_MILLIS = 3_650L * 86_400_000;

  private final History history;
  private final Proposals proposals;
  private final Tuples space;

  /** Which variant of the old answers it gives, counted from 1. With 0 they are unchanged. */
  private final int variant;

  /** When each open timer or call times out. */
  private final Map<ByteString, Long> deadlines = new LinkedHashMap<>();

  private boolean hasFurtherVariants;
  private long wallMillis;

  private Rehearsal(History history, Proposals proposals, Tuples space, int variant) {
    this.history = history;
    this.proposals = proposals;
    this.space = space;
    this.variant = variant;
    wallMillis = history.getStart().getWallMillis() + LATER_MILLIS;
  }

  /** The workflow as it was at its end. */
  static Execution replayed(Program program, History history, Tuples space) {
    var execution = Execution.resume(program, history);
    while (true) {
      switch (execution.run(history.getStart().getWallMillis())) {
        case Pause.Reading reading -> execution.found(space.find(reading.find()));
        case Pause.Yielded _, Pause.Preempted _ -> {}
        case Pause.Waiting _,
            Pause.Rewinding _,
            Pause.Returned _,
            Pause.Aborted _,
            Pause.Ruled _ -> {
          return execution;
        }
      }
    }
  }

  /** The detail of the conflict that these changes to the space lead to, if they do. */
  static Optional<String> conflict(
      Program program, History history, Tuples before, List<Delta> changes, Proposals proposals) {
    var space = before.with(changes);
    var ended = replayed(program, history, before);
    var stale = ended.claims().stream().filter(claim -> !space.keeps(claim)).toList();
    if (stale.isEmpty()) {
      return Optional.empty();
    }
    var ruling = review(program, history, ended, stale, space);
    if (ruling.hasPause()) {
      return Optional.of(ruling.getPause().getPaused().getDetail());
    }
    var retry = ruling.getRetry();
    for (int variant = 0; ruling.hasRetry(); variant++) {
      var rehearsal = new Rehearsal(history, proposals, space, variant);
      var conflict =
          rehearsal.run(Objects.requireNonNull(ended.rewind(retry.getEvent(), retry.getTerms())));
      if (conflict.isPresent() || !rehearsal.hasFurtherVariants) {
        return conflict;
      }
    }
    return Optional.empty();
  }

  private static Ruling review(
      Program program, History history, Execution ended, List<Claim> stale, Tuples space) {
    var review =
        new Review(
            program,
            history,
            Review.requestFor(stale, ended::firstEventBehind, ended.unsent(), true));
    while (true) {
      var pause = review.run(history.getStart().getWallMillis(), () -> false);
      if (pause instanceof Pause.Ruled(var ruling)) {
        return ruling;
      } else if (pause instanceof Pause.Reading reading) {
        review.found(space.find(reading.find()));
      }
    }
  }

  private Optional<String> run(Execution execution) {
    for (int waits = 0; waits < MAX_WAITS; ) {
      switch (execution.run(wallMillis)) {
        case Pause.Reading reading -> execution.found(space.find(reading.find()));
        case Pause.Preempted _ -> {}
        case Pause.Rewinding(long event) -> {
          return Optional.ofNullable(execution.rewind(event, null)).flatMap(this::run);
        }
        case Pause.Returned _ -> {
          return Optional.empty();
        }
        case Pause.Aborted(var ending) -> {
          boolean isConflict = ending.getPause() && ending.getReason().equals("conflict");
          return isConflict ? Optional.of(ending.getDetail()) : Optional.empty();
        }
        case Pause pause -> {
          waits++;
          var progress = execution.drain();
          progress.getCancelsList().forEach(deadlines::remove);
          boolean answered = false;
          for (var intent : progress.getIntentsList()) {
            answered |= send(intent, execution);
          }
          if (pause instanceof Pause.Waiting && !answered && !timeOutNext(execution)) {
            return Optional.empty();
          }
        }
      }
    }
    return Optional.empty();
  }

  /** Answers a call if its operation has answered before, and says whether it has. */
  private boolean send(Intent intent, Execution execution) {
    if (intent.getKind() == Intent.Kind.REPLY) {
      execution.answer(Answer.newBuilder().setCall(intent.getCall()).build());
      return true;
    }
    var earlier = earlierAnswer(intent);
    if (earlier.isPresent()) {
      var answer = earlier.get().toBuilder().setCall(intent.getCall());
      var variants = Variants.of(answer.getBody());
      hasFurtherVariants |= variant < variants.size();
      if (variant > 0 && variant <= variants.size()) {
        answer.setBody(variants.get(variant - 1));
      }
      execution.answer(answer.build());
    } else if (intent.getTimeoutMillis() > 0) {
      deadlines.put(intent.getCall(), wallMillis + intent.getTimeoutMillis());
    }
    return earlier.isPresent();
  }

  private Optional<Answer> earlierAnswer(Intent intent) {
    return history.getAnswersList().stream()
        .filter(answer -> answer.getKind() == Answer.Kind.VALUE)
        .filter(answer -> isSameOperation(intent, proposals.call(answer.getCall())))
        .findFirst();
  }

  private static boolean isSameOperation(Intent call, @Nullable Intent old) {
    return old != null
        && !call.getService().isEmpty()
        && old.getService().equals(call.getService())
        && old.getOperation().equals(call.getOperation());
  }

  private boolean timeOutNext(Execution execution) {
    var next = deadlines.keySet().stream().min(comparingLong(deadlines::get));
    if (next.isPresent()) {
      wallMillis = Objects.requireNonNull(deadlines.remove(next.get()));
      execution.answer(
          Answer.newBuilder().setCall(next.get()).setKind(Answer.Kind.TIMED_OUT).build());
    }
    return next.isPresent();
  }
}
