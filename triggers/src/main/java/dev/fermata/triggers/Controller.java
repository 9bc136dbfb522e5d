package dev.fermata.triggers;

import static java.util.stream.Collectors.toSet;

import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.view.AgreedClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one revision of one trigger as a reconciliation loop: it reads the state, works out what is
 * due, commits that, and only then starts workflows.
 *
 * <p>Invariant: every workflow of a trigger is in its committed state, or set aside, from before it
 * starts until after it has ended. Each commit is a compare-and-set on the state and requires the
 * same revision of the definition. So two controllers, as after a failover, cannot exceed a limit
 * or undo a pause.
 */
final class Controller {

  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  private final Definition definition;
  private final String origin;
  private final AgreedClock clock;
  private final Loop loop;
  private final WorkflowTimings timings;
  private final Session session;
  private final RunWatcher watcher;
  private final SetAsideRuns setAside;
  private final SkippedTuples skipped;
  private final Rivals rivals;
  private final Supplier<Overview> overview;
  private @Nullable TriggerSpec spec;

  /** Null during a round. */
  private Loop.@Nullable Timer sleep;

  private boolean woken;
  private boolean stopped;
  private int conflicts;
  private String lastTrouble = "";

  Controller(
      Namespace namespace,
      Definition definition,
      Supplier<Overview> overview,
      String origin,
      AgreedClock clock,
      ClientService client,
      Loop loop) {
    this.origin = origin;
    this.clock = clock;
    this.definition = definition;
    this.loop = loop;
    this.timings = loop.timings().workflow();
    this.session = new Session(client, loop, namespace, this::onTrouble);
    this.watcher = new RunWatcher(namespace, definition.name(), client, loop, this::wake);
    this.setAside = new SetAsideRuns(definition.name(), session);
    this.skipped = new SkippedTuples(loop);
    this.overview = overview;
    this.rivals = new Rivals(definition.name(), session, () -> overview.get().consumers());
    this.sleep = loop.after(0, this::beginRound);
  }

  void stop() {
    stopped = true;
    watcher.forgetAllBut(Set.of());
  }

  private void wake() {
    woken = true;
    if (sleep != null) {
      sleep.cancel();
      sleep = loop.after(0, this::beginRound);
    }
  }

  private void beginRound() {
    sleep = null;
    woken = false;
    if (stopped) {
      watcher.forgetAllBut(Set.of());
      return;
    }
    var channel = TriggerState.channelOf(definition.name());
    var query = Query.newBuilder().setPattern(Patterns.any(channel)).build();
    var rows = new ArrayList<Row>();
    session.scan(List.of(query), 2, row -> rows.add(row) && rows.size() < 2, () -> plan(rows));
  }

  private void plan(List<Row> rows) {
    if (rows.size() != 1) {
      onTrouble("it does not have exactly one state. Unless it was just deleted, define it again");
      return;
    }
    var state = TriggerState.parse(rows.getFirst().getTuple());
    setAside.catchUpWith(state, () -> plan(state));
  }

  private void plan(TriggerState state) {
    var now = clock.millis();
    if (now.isEmpty()) {
      onTrouble("no majority of the control group has told its clocks");
      return;
    }
    var runs = Stream.concat(state.runs.stream(), setAside.all().stream());
    watcher.forgetAllBut(runs.map(Run::id).collect(toSet()));
    var round =
        new Round(
            definition,
            state,
            setAside,
            skipped,
            rivals,
            overview.get(),
            conflicts,
            now.getAsLong(),
            origin,
            session,
            watcher,
            this::onFinished);
    var parsed = spec == null ? TriggerSpec.parse(definition.spec()) : spec;
    var source = parsed.source();
    spec = parsed;
    new RunEndings(round, parsed instanceof StandingConsumer it ? it.attempts() : 1).collect();
    round.reportFailedMove();
    parsed.settleMissingRuns(round);
    if (definition.deleted()
        && state.runs.isEmpty()
        && setAside.all().isEmpty()
        && !round.isMarked()) {
      round.erase();
    } else if (definition.deleted() && parsed instanceof StandingConsumer consumer) {
      consumer.windDown(round);
    } else if (definition.paused()) {
      round.finish(timings.maxTriggerSleepMillis);
    } else if (source == null) {
      parsed.plan(round);
    } else {
      round.ifGranted(source, () -> parsed.plan(round));
    }
  }

  private void onFinished(long idleMillis) {
    lastTrouble = "";
    conflicts = idleMillis == Round.CONFLICT ? conflicts + 1 : 0;
    long pause = woken ? 0 : Math.min(idleMillis, timings.maxTriggerSleepMillis);
    long backoff = Math.min(conflicts * timings.triggerConflictMillis, timings.triggerPollMillis);
    sleep = loop.after(conflicts > 0 ? backoff : pause, this::beginRound);
  }

  private void onTrouble(String why) {
    if (!why.equals(lastTrouble) && !stopped) {
      LOG.info(
          "trigger {}: will try again, since {}",
          session.namespace().stored(definition.name()),
          why);
    }
    lastTrouble = why;
    // Nothing cuts this pause short, or a cluster in trouble would be asked more often.
    loop.after(timings.triggerPollMillis, this::beginRound);
  }
}
