package dev.fermata.triggers;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.SentKeys;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass of a {@link Controller}: the changes that it makes to a trigger's state, which commit in
 * one transaction, and the workflows that it starts after that commit.
 */
final class Round {
  /** What {@link #finish} reports when the transaction has met another's change. */
  static final long CONFLICT = -1;

  private static final Logger LOG = LoggerFactory.getLogger(Round.class);

  /** No further tuple is added to a round that has this many bytes of them. */
  private static final int MAX_BYTES = 256 << 10;

  /** An idle trigger spends at most this fraction of its time on reading, however slow that is. */
  private static final int PAUSE_FOR_EACH_MILLI_OF_READING = 10;

  final Definition definition;
  final TriggerState state;
  final SetAsideRuns setAside;
  final SkippedTuples skipped;
  final Rivals rivals;

  /** The wall time that a majority of clocks has reached. */
  final long nowMillis;

  /** The backup that this cluster was restored from, or empty. */
  final String origin;

  /** How many rounds in a row have ended in a conflict before this one. */
  final int conflicts;

  private final Overview overview;
  private final Session session;
  private final RunWatcher watcher;
  private final LongConsumer finished;
  private final Json before;
  final long beganMillis;
  private final TransactionBody body = new TransactionBody();
  private final List<Runnable> afterCommit = new ArrayList<>();
  private final List<Row> moved = new ArrayList<>();
  private long bytes;

  /**
   * @param finished is told how many milliseconds the next round can wait, or {@link #CONFLICT}
   */
  Round(
      Definition definition,
      TriggerState state,
      SetAsideRuns setAside,
      SkippedTuples skipped,
      Rivals rivals,
      Overview overview,
      int conflicts,
      long nowMillis,
      String origin,
      Session session,
      RunWatcher watcher,
      LongConsumer finished) {
    this.definition = definition;
    this.state = state;
    this.setAside = setAside;
    this.skipped = skipped;
    this.rivals = rivals;
    this.overview = overview;
    this.conflicts = conflicts;
    this.origin = origin;

    this.session = session;
    this.watcher = watcher;
    this.finished = finished;
    this.nowMillis = nowMillis;
    this.beganMillis = session.loop().millis();
    this.before = state.tuple();
  }

  String name() {
    return definition.name();
  }

  Namespace namespace() {
    return session.namespace();
  }

  /**
   * Runs the plan if the trigger may take from this source. Otherwise it shows why not, and ends
   * the round.
   */
  void ifGranted(TupleSource source, Runnable plan) {
    session.ifGranted(
        source,
        plan,
        why -> {
          report(why);
          finish(pollMillis());
        });
  }

  void ifGranted(TupleSource source, Runnable plan, Runnable otherwise) {
    session.ifGranted(source, plan, _ -> otherwise.run());
  }

  boolean isMarked() {
    return overview.isMarked().test(definition);
  }

  /**
   * Whether moves to this channel must wait for an operator, which it then shows. The cluster that
   * was backed up may have made them, and the trigger that reads them here would not pause.
   */
  boolean holdsMovesTo(@Nullable String channel) {
    boolean holds =
        channel != null && isMarked() && overview.unguarded().contains(namespace().stored(channel));
    if (holds) {
      report(
          ("it moves nothing to '%s', since the cluster that was backed up may have, and a trigger acts on that."
                  + " Take what that cluster has moved, and run 'fermata triggers --resume %s --reason restored'.")
              .formatted(channel, name()));
    }
    return holds;
  }

  String randomId() {
    return session.randomId();
  }

  RunWatcher.RunStatus statusOf(Run run) {
    return watcher.latest(run.id());
  }

  /** Frees the places of the runs that wait for an operator or a reservation, and shows that. */
  void setHeldUpRunsAside() {
    for (var run : state.runs.stream().filter(Run::isOpen).toList()) {
      if (statusOf(run).isHeldUp() && setAside.hasRoomFor(run)) {
        state.runs.remove(run);
        // Its ending will have its deeds.
        setAside.add(run.withDeeds(SentKeys.getDefaultInstance()), state, body);
        reportIfHeldUp(run);
      }
    }
  }

  void reportIfHeldUp(Run run) {
    if (statusOf(run) instanceof RunWatcher.Running running && running.isHeldUp()) {
      report(run.id() + ": " + running.heldUpBy());
    }
  }

  /** Gives a tuple that awaits a retry a place under its consumer's limit. */
  void place(Run run) {
    state.runs.add(run.fittedAmong(state.runs, TriggerState.MAX_DEED_BYTES));
  }

  void setAsideIfRoom(Run run) {
    if (setAside.hasRoomFor(run)) {
      setAside.add(run, state, body);
    } else {
      place(run);
    }
  }

  /** Takes a run from those that are set aside. */
  void takeBack(Run run) {
    setAside.remove(run, state, body);
  }

  /** Removes what is left of a deleted trigger, in place of finishing the round. */
  void erase() {
    body.take(Definition.ALL, definition.match());
    body.take(TriggerState.channelOf(name()), new JsonObject().with("version", state.version));
    session.transact(body, erased -> finished.accept(erased ? Long.MAX_VALUE : CONFLICT));
  }

  void reportFailedMove() {
    if (skipped.unreported != null) {
      report(skipped.unreported);
      afterCommit.add(() -> skipped.unreported = null);
    }
  }

  /** Shows an error in the trigger's state, and logs it if it is new. */
  void report(String error) {
    var shown = state.lastError;
    state.noteError(error);
    if (!Objects.equals(state.lastError, shown)) {
      logAfterCommit(error);
    }
  }

  void afterCommit(Runnable action) {
    afterCommit.add(action);
  }

  /** The runs that an earlier round recorded, and that have not been started. */
  List<Run> missingRuns() {
    return state.runs.stream()
        .filter(run -> run.isOpen() && watcher.latest(run.id()) instanceof RunWatcher.Missing)
        .toList();
  }

  boolean isKnownToRun(Run run) {
    return watcher.latest(run.id()) instanceof RunWatcher.Running;
  }

  void abandon(Run run) {
    watcher.abandon(run.id());
  }

  void startAfterCommit(Run run, String type, ByteString input, @Nullable Pattern take) {
    bytes += input.size();
    afterCommit.add(() -> watcher.start(run, type, input, take));
  }

  void logAfterCommit(String line) {
    afterCommit.add(() -> LOG.info("trigger {}: {}", namespace().stored(name()), line));
  }

  /**
   * Takes copies of a tuple, and puts them under the same key of another channel, if one is named.
   */
  void move(TupleSource from, Row row, long copies, @Nullable String to) {
    var tuple = Json.parse(row.getTuple());
    body.takeExactly(from, row.getKey(), tuple, copies);
    if (to != null) {
      body.put(Limits.channel(to, row.getKey()), tuple, copies);
    }
    moved.add(row);
    bytes += row.getTuple().size();
  }

  boolean hasRoom() {
    return bytes < MAX_BYTES;
  }

  /** Calls back with the row of a run's tuple, or with null if the source does not have it. */
  void find(TupleSource source, Run run, int pageRows, Consumer<@Nullable Row> then) {
    var found = new ArrayList<Row>();
    session
        .reading(source)
        .scan(
            List.of(source.queryAt(run.key())),
            pageRows,
            row -> !(TupleSource.digest(row).equals(run.digest()) && found.add(row)),
            () -> then.accept(found.isEmpty() ? null : found.getFirst()));
  }

  void readPage(
      TupleSource source,
      List<Query> queries,
      int rows,
      @Nullable String after,
      Consumer<Snapshots.Reading> then) {
    session.reading(source).readPage(queries, rows, after, then);
  }

  long elapsedMillis() {
    return session.loop().millis() - beganMillis;
  }

  /** How long a trigger that has found nothing to do sleeps, after reading for so long. */
  long pauseAfter(long readingMillis) {
    return Math.max(pollMillis(), PAUSE_FOR_EACH_MILLI_OF_READING * readingMillis);
  }

  /**
   * Commits the changes, if there are any.
   *
   * @param idleMillis how long the next round can wait if there are none
   */
  void finish(long idleMillis) {
    if (moved.isEmpty() && state.tuple().equals(before)) {
      afterCommit.forEach(Runnable::run);
      finished.accept(idleMillis);
      return;
    }
    session.transact(
        writing(state, body),
        committed -> {
          if (committed) {
            afterCommit.forEach(Runnable::run);
          }
          finished.accept(committed ? 0 : CONFLICT);
        },
        this::onRejected);
  }

  /** Adds the compare-and-set of the state to a transaction. */
  private TransactionBody writing(TriggerState next, TransactionBody transaction) {
    var channel = TriggerState.channelOf(name());
    transaction.requirePresent(Definition.ALL, definition.match());
    transaction.take(channel, new JsonObject().with("version", next.version));
    next.version = randomId();
    return transaction.put(channel, next.tuple(), 1);
  }

  /** Stores why this round's changes were rejected, and nothing else. */
  private void showRejection(String why) {
    var shown = TriggerState.parse(before.withScale());
    shown.noteError("its state could not be written: " + why);
    Consumer<Object> giveUp = _ -> session.failed().accept(why);
    if (shown.tuple().equals(before)) {
      giveUp.accept(why);
    } else {
      session.transact(writing(shown, new TransactionBody()), giveUp::accept, giveUp::accept);
    }
  }

  /** A batch of moves is retried in smaller batches, until the tuple at fault is alone. */
  private void onRejected(String why) {
    if (moved.isEmpty()) {
      showRejection(why);
      return;
    }
    if (moved.size() == 1) {
      skipped.addFailedMove(moved.getFirst(), why);
    }
    finished.accept(CONFLICT);
  }

  /** How long an idle trigger sleeps. */
  long pollMillis() {
    return session.loop().timings().workflow().triggerPollMillis;
  }
}
