package dev.fermata.triggers;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Query;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A consumer's runs that wait for something other than a backoff: those that were paused or met a
 * reservation, and tuples that cannot be served now. They keep their tuples and their deeds, but
 * take no place under the consumer's limit. Each is a tuple of its own, so that a crowd of them
 * does not make the trigger's state large. This is a controller's copy of those tuples.
 *
 * <p>Invariant: they change only in a transaction that gives the state a new {@link
 * TriggerState#setAsideVersion}. So the copy is right if it has the state's version.
 */
final class SetAsideRuns {
  /** Further runs keep their places. */
  private static final int MAX_RUNS = 10_000;

  private static final int MAX_KEY_BYTES = 2 << 20;
  private static final int MAX_DEED_BYTES = 2 << 20;
  private static final int PAGE_ROWS = 1_000;

  private final ChannelId channel;
  private final Session session;
  private List<Run> runs = new ArrayList<>();
  private long keyBytes;
  private String version = "";

  SetAsideRuns(String trigger, Session session) {
    this.channel = channelOf(trigger);
    this.session = session;
  }

  static ChannelId channelOf(String trigger) {
    return Limits.channel(Definition.CHANNEL + ".aside", trigger);
  }

  /** If the state changes meanwhile, the round that follows cannot commit, and reads again. */
  void catchUpWith(TriggerState state, Runnable then) {
    if (agreesWith(state)) {
      then.run();
      return;
    }
    var stored = new ArrayList<Run>();
    session.scan(
        List.of(Query.newBuilder().setPattern(Patterns.any(channel)).build()),
        PAGE_ROWS,
        row -> {
          var run = Run.parse(Json.parse(row.getTuple()));
          stored.addAll(Collections.nCopies((int) row.getCount(), run));
          return true;
        },
        () -> {
          runs = stored;
          keyBytes = stored.stream().mapToLong(Run::keyBytes).sum();
          version = state.setAsideVersion;
          then.run();
        });
  }

  boolean agreesWith(TriggerState state) {
    return version.equals(state.setAsideVersion);
  }

  List<Run> all() {
    return Collections.unmodifiableList(runs);
  }

  boolean hasRoomFor(Run run) {
    return runs.size() < MAX_RUNS && keyBytes + run.keyBytes() <= MAX_KEY_BYTES;
  }

  void add(Run run, TriggerState state, TransactionBody body) {
    var fitted = run.hasDeeds() ? run.fittedAmong(runs, MAX_DEED_BYTES) : run;
    runs.add(fitted);
    keyBytes += run.keyBytes();
    body.put(channel, fitted.json(), 1);
    changed(state);
  }

  void remove(Run run, TriggerState state, TransactionBody body) {
    runs.remove(run);
    keyBytes -= run.keyBytes();
    body.remove(channel, run.json());
    changed(state);
  }

  private void changed(TriggerState state) {
    version = session.randomId();
    state.setAsideVersion = version;
    state.setAside = runs.size();
  }
}
