package dev.fermata.triggers;

import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Namespace;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts a workflow at the times of a cron expression. A run's id is the trigger's name and the
 * time, so no time can start two workflows.
 *
 * @param timeField the field of the input that is given the scheduled time, if any
 */
record Schedule(
    String type,
    Json input,
    Timetable times,
    Overlap overlap,
    Missed missed,
    @Nullable String timeField)
    implements TriggerSpec {

  /** What becomes of a time that falls due while an earlier run goes on. */
  enum Overlap {
    SKIP,
    WAIT,
    ALLOW
  }

  /** Which of the times that could not be started promptly are started late. */
  enum Missed {
    LATEST,
    NONE,
    ALL
  }

  static Schedule parse(JsonObject spec) {
    spec.allowOnly("kind", "type", "input", "cron", "zone", "overlap", "missed", "timeField");
    return new Schedule(
        Namespace.checkLocal(spec.text("type")),
        spec.object("input").json(),
        Timetable.parse(spec.text("cron"), zone(spec.has("zone") ? spec.text("zone") : "UTC")),
        spec.choice("overlap", Overlap.SKIP),
        spec.choice("missed", Missed.LATEST),
        spec.optionalText("timeField"));
  }

  private static ZoneId zone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("'zone' must be a time zone such as Europe/Oslo.", e);
    }
  }

  @Override
  public void settleMissingRuns(Round round) {
    // A run that was recorded and never started is started now. Starting twice does no harm.
    round.missingRuns().forEach(run -> start(round, run));
  }

  @Override
  public void plan(Round round) {
    var state = round.state;
    state.runs.stream().findFirst().ifPresent(round::reportIfHeldUp);
    long due = firstOwed(round.definition, state, round.nowMillis);
    if (due == Timetable.NEVER) {
      state.handledMillis = handled(round.definition, state, round.nowMillis);
      state.revision = round.definition.revision();
      due = firstDue(round);
    }
    if (due > round.nowMillis) {
      round.finish(due - round.nowMillis);
      return;
    }
    if (state.handledTimes.contains(due)) {
      state.handledMillis = due; // It was skipped early, or a clock that was ahead was here.
    } else if (state.runs.size() < (overlap == Overlap.ALLOW ? MAX_RUNS : 1)) {
      var id = round.name() + "@" + Instant.ofEpochMilli(due);
      var run = Run.ofSchedule(id, due, round.nowMillis, round.definition.trustedIn());
      state.runs.add(run);
      markHandled(round, due);
      start(round, run);
    } else if (overlap == Overlap.SKIP && isOverlapped(round, due)) {
      state.skipped++;
      markHandled(round, due);
    } else if (overlap == Overlap.SKIP) {
      skipBehindThoseThatWait(round);
      // The run may end before the next poll, and after the next time.
      round.finish(Math.min(round.pollMillis(), times.after(round.nowMillis) - round.nowMillis));
      return;
    }
    round.finish(round.pollMillis());
  }

  /**
   * Skips a time that overlaps the current run while earlier ones still wait. At its own turn that
   * run would be forgotten, so it would wait too, and the schedule would never catch up.
   */
  private void skipBehindThoseThatWait(Round round) {
    var handled = round.state.handledTimes;
    long due = times.after(round.state.runs.getFirst().notBeforeMillis());
    while (handled.contains(due)) {
      due = times.after(handled.endOfSpanWith(due));
    }
    if (due <= round.nowMillis && isOverlapped(round, due)) {
      round.state.skipped++;
      handled.add(due, round.definition.spec(), times);
    }
  }

  private void markHandled(Round round, long due) {
    round.state.handledMillis = due;
    round.state.handledTimes.add(due, round.definition.spec(), times);
  }

  /** A missed time that was due before the current run began has not overlapped it, and waits. */
  private static boolean isOverlapped(Round round, long due) {
    var run = round.state.runs.getFirst();
    return due > run.notBeforeMillis() && round.isKnownToRun(run);
  }

  /** The first time that is neither handled nor dropped by the rule for missed times. */
  private long firstDue(Round round) {
    long due = times.after(round.state.handledMillis);
    long oldestPrompt = round.nowMillis - WorkflowTimings.MISSED_AFTER_MILLIS;
    if (due >= oldestPrompt || missed == Missed.ALL) {
      return due;
    }
    return missed == Missed.NONE
        ? times.after(oldestPrompt)
        : times.lastBefore(round.nowMillis, due);
  }

  /**
   * The same for the times that fell due before the last change, or {@link Timetable#NEVER}. The
   * state moves on to a revision only once there are none.
   */
  private long firstOwed(Definition definition, TriggerState state, long nowMillis) {
    long oldestPrompt = nowMillis - WorkflowTimings.MISSED_AFTER_MILLIS;
    long from = Math.max(state.handledMillis, missed == Missed.NONE ? oldestPrompt : 0);
    var eras = owing(definition, state, from);
    long due = eras.isEmpty() ? Timetable.NEVER : eras.getFirst().after(from);
    if (due > nowMillis + WorkflowTimings.MISSED_AFTER_MILLIS) {
      return Timetable.NEVER; // There is none, or a wrong clock has written it.
    }
    if (due >= oldestPrompt || missed != Missed.LATEST) {
      return due;
    }
    boolean superseded = times.after(handled(definition, state, nowMillis)) <= nowMillis;
    return superseded ? Timetable.NEVER : eras.getLast().last(eras.getLast().after(from));
  }

  private static List<Era> owing(Definition definition, TriggerState state, long afterMillis) {
    return state.revision.equals(definition.revision())
        ? List.of()
        : definition.eras().stream()
            .filter(it -> it.after(afterMillis) != Timetable.NEVER)
            .toList();
  }

  /** The timetables that still owe times, if this definition is changed or paused now. */
  static List<Era> erasAfter(Definition old, TriggerState state, long nowMillis) {
    var eras = new ArrayList<>(owing(old, state, state.handledMillis));
    var ended = Era.of(old.spec(), old.sinceMillis(), nowMillis);
    if (!old.paused() && ended.after(state.handledMillis) != Timetable.NEVER) {
      eras.add(ended);
    }
    return eras;
  }

  long next(Definition definition, TriggerState state, long nowMillis) {
    long owed = firstOwed(definition, state, nowMillis);
    return owed == Timetable.NEVER ? times.after(handled(definition, state, nowMillis)) : owed;
  }

  /**
   * The time up to which nothing more is to be started. One far in the future was written by a
   * wrong clock, and would otherwise silence the schedule until then.
   */
  private static long handled(Definition definition, TriggerState state, long nowMillis) {
    long since =
        state.revision.equals(definition.revision())
            ? 0
            : Math.min(definition.sinceMillis(), nowMillis);
    long handled = Math.max(since, state.handledMillis);
    return handled > nowMillis + WorkflowTimings.MISSED_AFTER_MILLIS ? nowMillis : handled;
  }

  Json inputAt(long millis) {
    return timeField == null
        ? input
        : JsonObject.of(input).with(timeField, Instant.ofEpochMilli(millis).toString()).json();
  }

  private void start(Round round, Run run) {
    round.startAfterCommit(run, type, inputAt(run.scheduledMillis()).withScale(), null);
  }
}
