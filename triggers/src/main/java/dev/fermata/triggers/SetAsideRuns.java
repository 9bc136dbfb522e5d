package dev.fermata.triggers;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Query;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.triggers.TriggerState.Run;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A consumer's runs that were paused, from then until they end. They keep their tuples, but take no
 * place under the consumer's limit. Each is a tuple of its own, so that a crowd of them does not
 * make the trigger's state large. This is a controller's copy of those tuples.
 *
 * <p>Invariant: they change only in a transaction that gives the state a new {@link
 * TriggerState#setAsideVersion}. So the copy is right if it has the state's version.
 */
final class SetAsideRuns {
  /** Both bounds let one transaction delete them all. Further paused runs keep their places. */
  private static final int MAX_RUNS = 10_000;

  private static final int MAX_KEY_BYTES = 1 << 20;
  private static final int PAGE_ROWS = 1_000;

  private final ChannelId channel;
  private final Session session;
  private Map<String, Run> runs = new LinkedHashMap<>();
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
    if (version.equals(state.setAsideVersion)) {
      then.run();
      return;
    }
    var stored = new LinkedHashMap<String, Run>();
    session.scan(
        List.of(Query.newBuilder().setPattern(Patterns.any(channel)).build()),
        PAGE_ROWS,
        row -> {
          var run = Run.parse(Json.parse(row.getTuple()));
          stored.put(run.id(), run);
          return true;
        },
        () -> {
          runs = stored;
          keyBytes = stored.values().stream().mapToLong(Run::keyBytes).sum();
          version = state.setAsideVersion;
          then.run();
        });
  }

  Collection<Run> all() {
    return runs.values();
  }

  boolean hasRoomFor(Run run) {
    return runs.size() < MAX_RUNS && keyBytes + run.keyBytes() <= MAX_KEY_BYTES;
  }

  void add(Run run, TriggerState state, TransactionBody body) {
    runs.put(run.id(), run);
    keyBytes += run.keyBytes();
    body.put(channel, run.json(), 1);
    changed(state);
  }

  void remove(Run run, TriggerState state, TransactionBody body) {
    runs.remove(run.id());
    keyBytes -= run.keyBytes();
    body.takeExactly(channel, run.json(), 1);
    changed(state);
  }

  private void changed(TriggerState state) {
    version = session.randomId();
    state.setAsideVersion = version;
    state.setAside = runs.size();
  }
}
