package dev.fermata.triggers;

import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.SentKeys;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.TimedIds;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts a workflow for each tuple that matches. The workflow's first step is the take of that
 * tuple, so the tuple stays in its channel until the workflow commits, and is consumed exactly
 * once.
 *
 * <p>Invariant: while a tuple with deeds exists, it keeps its {@link Run}, even if the consumer no
 * longer looks at it or has been deleted.
 *
 * @param limit how many tuples may be running or waiting for a retry, beside the {@link
 *     SetAsideRuns}
 * @param deadLetters the channel to which a tuple is moved after its last failed attempt
 * @param keyField the field of the input that is given the tuple's key, if any
 */
record StandingConsumer(
    String type,
    TupleSource source,
    int limit,
    int attempts,
    String deadLetters,
    @Nullable String keyField,
    Backlog backlog)
    implements TriggerSpec {

  /** No run is added once their keys take this much of the state, which must fit in a tuple. */
  private static final int MAX_KEY_BYTES = 512 << 10;

  static StandingConsumer parse(JsonObject spec) {
    spec.allowOnly(
        "kind",
        "type",
        "channel",
        "namespace",
        "key",
        "match",
        "limit",
        "attempts",
        "deadLetters",
        "keyField");
    var source = TupleSource.parse(spec);
    var deadLetters =
        spec.has("deadLetters") ? spec.text("deadLetters") : source.channel() + ".dead";
    var _ = source.destination(deadLetters);
    return new StandingConsumer(
        Namespace.checkLocal(spec.text("type")),
        source,
        (int) spec.number("limit", 16, 1, MAX_RUNS),
        (int) spec.number("attempts", 5, 1, 1_000),
        deadLetters,
        spec.optionalText("keyField"),
        new Backlog(source));
  }

  @Override
  public void settleMissingRuns(Round round) {
    // Only the controller that recorded such a run had its tuple. The tuple will be found again.
    round.missingRuns().forEach(round::abandon);
  }

  @Override
  public void plan(Round round) {
    round.setHeldUpRunsAside();
    for (var run : List.copyOf(round.state.runs)) {
      if (!run.isOpen() && cannotBeMoved(round, run) && round.setAside.hasRoomFor(run)) {
        round.state.runs.remove(run);
        round.setAsideIfRoom(run);
      }
    }
    var due = nextDue(round);
    if (hasPlace(round) && (due.isEmpty() || backlog.isOverdue(round))) {
      round.rivals.read(
          source,
          claimed ->
              backlog.look(round, new FreePlaces(this, round, claimed), limit, due.isPresent()));
    } else if (due.isPresent()) {
      backlog.giveWayToRetry();
      retry(round, due.get());
    } else {
      round.finish(round.pollMillis());
    }
  }

  /** Takes the place of {@link #plan} once it is deleted. */
  void windDown(Round round) {
    var due = nextDue(round);
    if (due.isPresent()) {
      retry(round, due.get());

    } else {
      round.finish(round.pollMillis());
    }
  }

  private Optional<Run> nextDue(Round round) {
    boolean hasPlace = hasPlace(round);
    long deedBytesLeft = TriggerState.MAX_DEED_BYTES - Run.deedBytes(round.state.runs);
    var aside =
        round.setAside.all().stream()
            .filter(
                run ->
                    run.failures() >= attempts
                        || round.definition.deleted()
                        || (hasPlace && run.deeds().getSerializedSize() <= deedBytesLeft));
    return Stream.concat(round.state.runs.stream(), aside)
        .filter(run -> !run.isOpen() && isDue(round, run))
        .findFirst();
  }

  private boolean hasPlace(Round round) {
    return round.state.runs.size() < limit && keyBytes(round) < MAX_KEY_BYTES;
  }

  private boolean isDue(Round round, Run run) {
    if (round.skipped.contains(run.series().name())) {
      return false;
    }
    return covers(round, run)
        ? run.isDueAt(round.nowMillis) && !cannotBeMoved(round, run)
        : run.isDueAt(round.nowMillis) || !run.hasDeeds();
  }

  private boolean cannotBeMoved(Round round, Run run) {
    return run.failures() >= attempts
        && (round.skipped.contains(run.digest()) || round.holdsMovesTo(deadLetters));
  }

  /** The definition may have changed since a tuple failed. */
  private boolean covers(Round round, Run run) {
    return !round.definition.deleted() && source.mayHave(run, source, round.namespace());
  }

  private static long keyBytes(Round round) {
    return round.state.runs.stream().mapToLong(Run::keyBytes).sum();
  }

  private void retry(Round round, Run failed) {
    if (!round.state.runs.remove(failed)) {
      round.takeBack(failed);
    }
    if (!covers(round, failed)) {
      forgetOnceGone(round, failed);
      return;
    }
    round.find(
        source,
        failed,
        limit,
        row -> {
          if (row == null) {
            forgetOnceGone(round, failed);
            return;
          }
          if (failed.failures() < attempts) {
            var _ =
                start(
                    round,
                    row,
                    failed.series().name().isEmpty() ? null : failed,
                    failed.failures());
          } else {
            round.move(source, row, 1, deadLetters);
            round.state.removed++;
            round.logAfterCommit(
                "a tuple of key '%s' is moved to '%s' after %d attempts"
                    .formatted(row.getKey(), deadLetters, failed.failures()));
          }
          round.finish(0);
        });
  }

  /** A later definition may match the tuple again, and must then know of its deeds. */
  private void forgetOnceGone(Round round, Run run) {
    if (!run.hasDeeds()) {
      round.finish(0);
      return;
    }
    Consumer<Boolean> finish =
        mayExist -> {
          if (mayExist) {
            round.setAsideIfRoom(run);
            // Only this revision skips it, so the next one looks at once.
            round.afterCommit(() -> round.skipped.add(run.series().name()));
          }
          round.finish(0);
        };
    var all = TupleSource.allOf(source.channelOf(run, round.namespace()));
    round.ifGranted(
        all,
        () -> round.find(all, run, limit, row -> finish.accept(row != null)),
        () -> finish.accept(true));
  }

  /** The read begins after the finished runs have ended, so none of their tuples is seen again. */
  private static final class FreePlaces implements Backlog.Places {
    private final StandingConsumer consumer;
    private final Round round;
    private final Rivals.Claimed claimed;
    private final Map<String, Long> assigned = new HashMap<>();
    private long keyBytes;
    private boolean hasReported;

    FreePlaces(StandingConsumer consumer, Round round, Rivals.Claimed claimed) {
      this.claimed = claimed;
      this.consumer = consumer;
      this.round = round;
      this.keyBytes = keyBytes(round);
      Stream.concat(round.state.runs.stream(), round.setAside.all().stream())
          .filter(run -> consumer.covers(round, run))
          .forEach(run -> assigned.merge(run.digest(), 1L, Long::sum));
    }

    @Override
    public boolean hasRoom() {
      return round.state.runs.size() < consumer.limit
          && keyBytes < MAX_KEY_BYTES
          && round.hasRoom();
    }

    @Override
    public boolean wants(Row row, String digest) {
      return claimed.copiesLeft(row, digest) > assigned.getOrDefault(digest, 0L)
          && !round.skipped.contains(digest);
    }

    @Override
    public void serve(Row row, String digest) {
      var leftBy = claimed.leftBy(row, digest);
      if (leftBy != null && !hasReported) {
        hasReported = true;
        round.report(
            "a tuple of key '%s' waits, since %s has made calls with side effects for it. Define that one so that it matches the tuple, or take the tuple."
                .formatted(row.getKey(), leftBy));
      }
      while (wants(row, digest) && hasRoom()) {
        keyBytes += consumer.start(round, row, null, 0).keyBytes();
        assigned.merge(digest, 1L, Long::sum);
      }
    }
  }

  /**
   * @param earlier the attempt whose series it goes on with, if any
   */
  private Run start(Round round, Row row, @Nullable Run earlier, int failures) {
    var own = TimedIds.of(round.nowMillis, 0, HexFormat.fromHexDigitsToLong(round.randomId()));
    var id = round.name() + "#" + own;
    var channel =
        source.ownerFor(round.namespace()).stored(Limits.channel(source.channel(), row.getKey()));
    var series =
        new Run.Series(
            earlier == null ? own : earlier.series().name(),
            row.getKey(),
            TupleSource.digest(row),
            channel.getName(),
            earlier == null ? round.definition.trustedIn() : earlier.series().trustedIn());
    var run =
        earlier == null
            ? new Run(id, series, failures, dueMillis(round), 0, SentKeys.getDefaultInstance())
            : new Run(id, series, failures, earlier.scheduledMillis(), 0, earlier.deeds());
    round.state.runs.add(run);
    var input =
        keyField == null
            ? row.getTuple()
            : JsonObject.of(Json.parse(row.getTuple()))
                .with(keyField, row.getKey())
                .json()
                .withScale();
    round.startAfterCommit(run, type, input, Patterns.exactly(channel, row.getTuple()));
    return run;
  }

  /**
   * A restore by an earlier release marks the runs that were due before it. Those of a consumer
   * that had not caught up by the upgrade count as such, until an operator has resumed it.
   */
  private static long dueMillis(Round round) {
    boolean isBehind =
        round.definition.trustedIn().isEmpty() && !round.state.caughtUpWith.equals(round.origin);
    return isBehind ? round.state.caughtUpMillis : round.nowMillis;
  }
}
