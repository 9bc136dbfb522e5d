package dev.fermata.verification.checker;

import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Event.Submission;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges the purchases and transactions that aborted as "reserved". For some item that one wanted,
 * others must have reserved so much in its time that the free stock may have been too little.
 */
final class ReservedAborts {
  static final String REASON = "reserved";

  /** Longer than a shard is down and a release then backs off. */
  private static final long RELEASE_MICROS = Duration.ofMinutes(3).toNanos() / 1_000;

  /** Units of an item, and the time in which they were reserved, put or taken. */
  private record Units(String workflow, long count, long from, long until) {}

  private final Map<String, List<Units>> reservations = new HashMap<>();
  private final Map<String, List<Units>> changes = new HashMap<>();
  private final Limits limits;

  private ReservedAborts(Limits limits) {
    this.limits = limits;
  }

  static List<Violation> judge(History history, List<Step> serial, Limits limits) {
    var books = new ReservedAborts(limits);
    serial.forEach(books::noteChanges);
    var aborts = new ArrayList<Map.Entry<Submission, Outcome>>();
    for (var story : history.stories()) {
      var submission = story.submission().orElse(null);
      var outcome = story.outcome().orElse(null);
      if (submission != null
          && List.of("purchase", Submission.TRANSACTION).contains(submission.type())) {
        books.noteReservations(submission, outcome == null ? Long.MAX_VALUE : outcome.seenAt());
        if (outcome != null && REASON.equals(outcome.reason())) {
          aborts.add(Map.entry(submission, outcome));
        }
      }
    }
    return aborts.stream()
        .filter(it -> !books.explain(it.getKey(), it.getValue()))
        .map(it -> it.getKey().workflow() + ": it aborted as 'reserved', though enough was free")
        .map(it -> new Violation(Rule.BUSINESS_REASON, it))
        .toList();
  }

  private void noteChanges(Step step) {
    if (step instanceof Step.Commit commit) {
      for (var delta : commit.workflowEffects().deltas()) {
        if (delta.channel().equals("stock")) {
          of(changes, delta.key())
              .add(new Units(commit.name(), delta.count(), commit.beganAt(), commit.endedAt()));
        }
      }
    }
  }

  private void noteReservations(Submission by, long until) {
    if (by.input().contains("\"reserve\":true")) {
      wantsOf(by)
          .forEach(
              (item, count) ->
                  of(reservations, item).add(new Units(by.workflow(), count, by.beganAt(), until)));
    }
  }

  private boolean explain(Submission by, Outcome abort) {
    long from = by.beganAt() - limits.inFlightMicros() - limits.clockErrorMicros();
    long until = abort.seenAt() + limits.clockErrorMicros();
    return wantsOf(by).entrySet().stream()
        .anyMatch(it -> mayLack(it.getKey(), new Units(by.workflow(), it.getValue(), from, until)));
  }

  private boolean mayLack(String item, Units wanted) {
    long mostReserved =
        of(reservations, item).stream()
            .filter(it -> !it.workflow.equals(wanted.workflow))
            .filter(it -> it.from <= wanted.until && it.until >= wanted.from - RELEASE_MICROS)
            .mapToLong(Units::count)
            .sum();
    long leastStock =
        of(changes, item).stream()
            .filter(it -> it.count > 0 ? it.until < wanted.from : it.from <= wanted.until)
            .mapToLong(Units::count)
            .sum();
    return mostReserved > 0 && leastStock - mostReserved < wanted.count;
  }

  private static Map<String, Long> wantsOf(Submission submission) {
    var input = Json.parse(submission.input());
    var wants = new HashMap<String, Long>();
    for (var line : input.path("lines")) {
      wants.merge(line.path("item").asText(), line.path("quantity").asLong(), Long::sum);
    }
    for (var take : input.path("take")) {
      if (take.path("channel").asText().equals("stock")) {
        wants.merge(take.path("key").asText(), take.path("count").asLong(1), Long::sum);
      }
    }
    return wants;
  }

  private static List<Units> of(Map<String, List<Units>> table, String item) {
    return table.computeIfAbsent(item, _ -> new ArrayList<>());
  }
}
