package dev.fermata.testkit;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Ruling;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.Review;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rule of rewinds to a copy of a workflow, against a changed space, until it is clear
 * whether that pauses it or makes it late. It uses the real review and interpreter, but touches no
 * stub, tuple or timer of the test. A new question gets the answer that its operation had before,
 * or a variant of that.
 */
final class Rehearsal {
  /** What a change would do to the workflow. */
  sealed interface Harm {
    record Paused(String detail) implements Harm {}

    /** It would wait for a reply all over again, and then end as it has. */
    record Late(Duration by, Location where) implements Harm {}
  }

  /**
   * The moment of a change.
   *
   * @param whole the history of the workflow in the test
   * @param history that history as it was at this moment
   * @param space as it was just before the workflow's end
   */
  record Scene(
      Program program,
      History whole,
      Ending ending,
      History history,
      Tuples space,
      Proposals proposals) {
    boolean isTheEnd() {
      return history.equals(whole);
    }

    /** The workflow as it was at this moment. */
    Execution replayed() {
      var execution = Execution.resume(program, history);
      boolean isTheEnd = isTheEnd();
      BooleanSupplier isThere = () -> !isTheEnd && !execution.isReplaying();
      while (true) {
        switch (execution.run(history.getStart().getWallMillis(), isThere)) {
          case Pause.Reading reading -> execution.found(space.find(reading.find()));
          case Pause.Yielded _ -> {}
          case Pause.Waiting _,
              Pause.Preempted _,
              Pause.Rewinding _,
              Pause.Returned _,
              Pause.Aborted _,
              Pause.Ruled _ -> {
            return execution;
          }
        }
      }
    }
  }

  /** Ends a run that would poll or sleep for ever. */
  private static final int MAX_WAITS = 10_000;

  private static final long LATER_MILLIS = 3_650L * 86_400_000;

  private final History history;
  private final Ending ending;
  private final Proposals proposals;
  private final Tuples space;

  /** Which variant of the old answers it gives, counted from 1. With 0 they are unchanged. */
  private final int variant;

  /** When each open timer or call times out. */
  private final Map<ByteString, Long> deadlines = new LinkedHashMap<>();

  /** The calls of the copy that have no answer. */
  private final Set<ByteString> openCalls = new HashSet<>();

  /** The copy's timers that are as long as one which has fired in the test. */
  private final Set<ByteString> repeatedTimers = new HashSet<>();

  private Duration lateBy = Duration.ZERO;
  private Location lateAt = Location.UNKNOWN;

  /** Where the copy has first waited for a reply that would pause it. */
  private @Nullable Location sealedAt;

  private boolean hasFurtherVariants;
  private long wallMillis;

  private Rehearsal(Scene scene, Tuples space, int variant) {
    history = scene.whole();
    ending = scene.ending();
    proposals = scene.proposals();
    this.space = space;
    this.variant = variant;
    wallMillis = history.getStart().getWallMillis() + LATER_MILLIS;
  }

  /**
   * What these changes to the space would do, if they came at that moment.
   *
   * @param mayBeLate whether it is a harm that a wait starts again
   */
  static Optional<Harm> harmOf(Scene scene, List<Delta> changes, boolean mayBeLate) {
    var space = scene.space().with(changes, scene.ending().getPosition());
    var run = scene.replayed();
    var stale = run.claims().stream().filter(claim -> !space.keeps(claim)).toList();
    if (stale.isEmpty()) {
      return Optional.empty();
    }
    var ruling = review(scene, run, stale, space);
    if (ruling.hasPause()) {
      return Optional.of(new Harm.Paused(ruling.getPause().getPaused().getDetail()));
    }
    var retry = ruling.getRetry();
    Optional<Harm> late = Optional.empty();
    for (int variant = 0; ruling.hasRetry(); variant++) {
      var rehearsal = new Rehearsal(scene, space, variant);
      var harm =
          rehearsal.run(Objects.requireNonNull(run.rewind(retry.getEvent(), retry.getTerms())));
      if (harm.orElse(null) instanceof Harm.Paused) {
        return harm;
      } else if (rehearsal.sealedAt != null
          && scene.whole().getConversation().getHeardUntil() > 0) {
        return Optional.of(
            new Harm.Paused(
                """
      %s: It would run again past an output, and so would be paused at the reply that it awaits \
      here. The fix in the program is to match after the last reply, and to make no call and show \
      no label or progress after that match."""
                    .formatted(rehearsal.sealedAt)));
      }
      late = late.isPresent() || !mayBeLate ? late : harm;
      if (!rehearsal.hasFurtherVariants) {
        break;
      }
    }
    return late;
  }

  private static Ruling review(Scene scene, Execution run, List<Claim> stale, Tuples space) {
    var request = Review.requestFor(stale, run::firstEventBehind, run.unsent(), scene.isTheEnd());
    var review = new Review(scene.program(), scene.history(), request);
    while (true) {
      var pause = review.run(scene.history().getStart().getWallMillis(), () -> false);
      if (pause instanceof Pause.Ruled(var ruling)) {
        return ruling;
      } else if (pause instanceof Pause.Reading reading) {
        review.found(space.find(reading.find()));
      }
    }
  }

  private Optional<Harm> run(Execution execution) {
    for (int waits = 0; waits < MAX_WAITS; ) {
      switch (execution.run(wallMillis)) {
        case Pause.Reading reading -> execution.found(space.find(reading.find()));
        case Pause.Preempted _ -> {}
        case Pause.Rewinding(long event) -> {
          return Optional.ofNullable(execution.rewind(event, null)).flatMap(this::run);
        }
        case Pause.Returned returned -> {
          return harmOfEnding(returned.ending());
        }
        case Pause.Aborted(var aborted) -> {
          return harmOfEnding(aborted);
        }
        case Pause pause -> {
          waits++;
          execution.checked(space.position());
          var progress = execution.drain();
          progress.getCancelsList().forEach(deadlines::remove);
          progress.getCancelsList().forEach(openCalls::remove);
          boolean answered = false;
          for (var intent : progress.getIntentsList()) {
            answered |= send(intent, execution);
          }
          var conversation = execution.interpreter().conversation();
          if (sealedAt == null && conversation.seal().standsBeforeAWait()) {
            sealedAt = execution.location();
          }
          boolean awaitsAReply = conversation.anyListens() || !openCalls.isEmpty();
          if (pause instanceof Pause.Waiting
              && !answered
              && !timeOutNext(execution, awaitsAReply)) {
            return Optional.empty();
          }
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Harm> harmOfEnding(Ending ofTheCopy) {
    if (ofTheCopy.getPause() && ofTheCopy.getReason().equals(Conflicts.REASON)) {
      return Optional.of(new Harm.Paused(ofTheCopy.getDetail()));
    }
    boolean endsAlike =
        ofTheCopy.getCommitted() == ending.getCommitted()
            && ofTheCopy.getReason().equals(ending.getReason());
    return endsAlike && lateBy.isPositive()
        ? Optional.of(new Harm.Late(lateBy, lateAt))
        : Optional.empty();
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
      return true;
    }
    if (intent.getTimeoutMillis() > 0) {
      deadlines.put(intent.getCall(), wallMillis + intent.getTimeoutMillis());
    }
    if (!intent.getService().isEmpty()) {
      openCalls.add(intent.getCall());
    } else if (intent.getKind() == Intent.Kind.TIMER && hasFiredInTheTest(intent)) {
      repeatedTimers.add(intent.getCall());
    }
    return false;
  }

  /** A wait until a fixed time has another length in the copy, and is not late. */
  private boolean hasFiredInTheTest(Intent timer) {
    return history.getAnswersList().stream()
        .filter(answer -> answer.getKind() == Answer.Kind.TIMED_OUT)
        .map(answer -> proposals.call(answer.getCall()))
        .anyMatch(
            old ->
                old != null
                    && old.getKind() == Intent.Kind.TIMER
                    && old.getTimeoutMillis() == timer.getTimeoutMillis());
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

  private boolean timeOutNext(Execution execution, boolean awaitsAReply) {
    var next = deadlines.keySet().stream().min(comparingLong(deadlines::get));
    if (next.isPresent()) {
      long due = Objects.requireNonNull(deadlines.remove(next.get()));
      if (repeatedTimers.remove(next.get()) && awaitsAReply) {
        lateBy = lateBy.plusMillis(due - wallMillis);
        lateAt = execution.location();
      }
      wallMillis = due;
      openCalls.remove(next.get());
      execution.answer(
          Answer.newBuilder().setCall(next.get()).setKind(Answer.Kind.TIMED_OUT).build());
    }
    return next.isPresent();
  }
}
