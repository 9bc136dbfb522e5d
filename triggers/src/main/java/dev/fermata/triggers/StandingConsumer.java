package dev.fermata.triggers;

import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.SentKeys;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.triggers.TriggerState.Run;
import java.util.HashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts a workflow for each tuple that matches. The workflow's first step is the take of that
 * tuple, so the tuple stays in its channel until the workflow commits, and is consumed exactly
 * once.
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
    @Nullable String keyField)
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
        spec.optionalText("keyField"));
  }

  @Override
  public void settleMissingRuns(Round round) {
    // Only the controller that recorded such a run had its tuple. The tuple will be found again.
    round.missingRuns().forEach(round::abandon);
  }

  @Override
  public void plan(Round round) {
    round.setPausedRunsAside();
    // The definition may have changed since a tuple failed.
    round.state.runs.removeIf(run -> !run.isOpen() && !source.covers(run.key()));
    var due =
        round.state.runs.stream()
            .filter(run -> !run.isOpen())
            .filter(run -> run.failures() >= attempts || run.isDueAt(round.nowMillis))
            .filter(run -> !round.failedMoves.contains(run.digest()))
            .findFirst();
    if (due.isPresent()) {
      retry(round, due.get());
      return;
    }
    round.collectEndingsSetAside(() -> hasPlaceToReturnTo(round));
    if (round.state.runs.size() < limit) {
      startMore(round);
    } else {
      round.finish(round.pollMillis());
    }
  }

  /** A crowd of cancelled runs leaves half of the places to new tuples. */
  private boolean hasPlaceToReturnTo(Round round) {
    return round.state.runs.size() < Math.ceilDiv(limit, 2) && keyBytes(round) < MAX_KEY_BYTES;
  }

  private static long keyBytes(Round round) {
    return round.state.runs.stream().mapToLong(Run::keyBytes).sum();
  }

  /** Looks for the tuple under its key. If it has gone, so has the run. */
  private void retry(Round round, Run failed) {
    round.state.runs.remove(failed);
    round.scan(
        source,
        List.of(source.queryAt(failed.key())),
        limit,
        row -> {
          if (!TupleSource.digest(row).equals(failed.digest())) {
            return true;
          }
          if (failed.failures() < attempts) {
            start(round, row, failed);
          } else {
            round.move(source, row, 1, deadLetters);
            round.state.removed++;
            round.logAfterCommit(
                "a tuple of key '%s' is moved to '%s' after %d attempts"
                    .formatted(row.getKey(), deadLetters, failed.failures()));
          }
          return false;
        });
  }

  /** The read began after the finished runs had ended, so none of their tuples is seen again. */
  private void startMore(Round round) {
    var runs = round.state.runs;
    var assigned = new HashMap<String, Long>();
    runs.forEach(run -> assigned.merge(run.digest(), 1L, Long::sum));
    round.setAside.all().forEach(run -> assigned.merge(run.digest(), 1L, Long::sum));
    long[] keyBytes = {keyBytes(round)};
    BooleanSupplier hasRoom =
        () -> runs.size() < limit && keyBytes[0] < MAX_KEY_BYTES && round.hasRoom();
    round.scan(
        source,
        List.of(source.query()),
        limit,
        row -> {
          var digest = TupleSource.digest(row);
          long free =
              round.failedMoves.contains(digest)
                  ? 0
                  : row.getCount() - assigned.getOrDefault(digest, 0L);
          for (; free > 0 && hasRoom.getAsBoolean(); free--) {
            keyBytes[0] += TriggerState.keyBytes(row.getKey());
            start(round, row, null);
          }
          return hasRoom.getAsBoolean();
        },
        () -> {
          if (hasRoom.getAsBoolean() && !isCaughtUp(round)) {
            round.state.caughtUpWith = round.origin;
            round.state.caughtUpMillis = round.nowMillis;
          }
        });
  }

  /**
   * After a restore, a tuple may come from the backup until the consumer has once caught up. Its
   * run then counts as due before the restore, so it pauses before its first deed.
   */
  private static long dueMillis(Round round) {
    return isCaughtUp(round) ? round.nowMillis : round.state.caughtUpMillis;
  }

  private static boolean isCaughtUp(Round round) {
    return round.state.caughtUpWith.equals(round.origin);
  }

  private void start(Round round, Row row, @Nullable Run earlier) {
    var random = round.randomId();
    var continued = earlier == null || earlier.series().isEmpty() ? null : earlier;
    var run =
        new Run(
            round.name() + "#" + random,
            row.getKey(),
            TupleSource.digest(row),
            continued == null ? random : continued.series(),
            earlier == null ? 0 : earlier.failures(),
            continued == null ? dueMillis(round) : continued.scheduledMillis(),
            0,
            continued == null ? SentKeys.getDefaultInstance() : continued.sentKeys());
    round.state.runs.add(run);
    var input =
        keyField == null
            ? row.getTuple()
            : JsonObject.of(Json.parse(row.getTuple()))
                .with(keyField, row.getKey())
                .json()
                .withScale();
    var channel =
        source.ownerFor(round.namespace()).stored(Limits.channel(source.channel(), row.getKey()));
    var take = Patterns.exactly(channel, row.getTuple());
    round.startAfterCommit(run, type, input, take);
  }
}
