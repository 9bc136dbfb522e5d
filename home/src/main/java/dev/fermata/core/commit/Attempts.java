package dev.fermata.core.commit;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Attempt;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Decide;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Part;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's replicated state: a home's commit attempts, oldest first, from when each is
 * logged until every shard has settled it. Most are gone before the replica saves, and never reach
 * the store. Of one that has reached it, only an outline stays in memory, so that no backlog has to
 * fit the heap.
 */
public final class Attempts {
  private static final byte TABLE = 0x60;

  private final Store store;
  private final Map<AttemptId, Attempt> attempts = new LinkedHashMap<>();
  private final Set<AttemptId> changed = new LinkedHashSet<>();
  private final Set<AttemptId> stored = new HashSet<>();

  public Attempts(Store store) {
    this.store = store;
    store.scan(
        new byte[] {TABLE},
        new byte[] {TABLE + 1},
        (_, value) -> {
          var attempt = Stored.parse(Attempt.parser(), value);
          attempts.put(attempt.getId(), outlineOf(attempt).build());
          return stored.add(attempt.getId());
        });
  }

  public void intend(Attempt attempt) {
    attempts.put(attempt.getId(), attempt);
    changed.add(attempt.getId());
  }

  /**
   * Like {@link #decide(Decision)}. The leader proposes a chain's commits together, but a cancel or
   * a refused append may come first in the log, so the condition is judged here.
   */
  public @Nullable Attempt decide(Decide proposed) {
    var decision = proposed.getDecision();
    if (proposed.hasIfCommitted()) {
      var predecessor = attempts.get(proposed.getIfCommitted());
      if (predecessor == null || !predecessor.hasPosition()) {
        return decide(decision.toBuilder().clearPosition().build());
      }
    }
    return decide(decision);
  }

  /**
   * Records a decision. Only an attempt's first decision counts. Returns the decided attempt, or
   * null if it was unknown or already decided.
   */
  public @Nullable Attempt decide(Decision decision) {
    var open = attempts.get(decision.getAttempt());
    if (open == null || open.getDecided()) {
      return null;
    }
    var decided = outlineOf(open).setDecided(true);
    if (decision.hasPosition()) {
      decided.setPosition(decision.getPosition());
    }
    var attempt = decided.build();
    intend(attempt);
    return attempt;
  }

  /** Drops an attempt that every shard has settled. It is absent if its append was refused. */
  public void forget(AttemptId id) {
    var attempt = attempts.get(id);
    invariant(attempt == null || attempt.getDecided(), "attempt %s is forgotten undecided", id);
    remove(id);
  }

  private void remove(AttemptId id) {
    attempts.remove(id);
    changed.remove(id);
    if (stored.remove(id)) {
      store.delete(key(id));
    }
  }

  public void save() {
    for (var id : changed) {
      var attempt = Objects.requireNonNull(attempts.get(id));
      store.put(key(id), attempt.toByteArray());
      attempts.put(id, outlineOf(attempt).build());
    }
    stored.addAll(changed);
    changed.clear();
  }

  public boolean isEmpty() {
    return attempts.isEmpty();
  }

  public List<AttemptId> undecided() {
    return all().stream().filter(attempt -> !attempt.getDecided()).map(Attempt::getId).toList();
  }

  /**
   * Forgets all attempts. A restore needs this, since the new cluster's shards have no holds for
   * them.
   */
  public void forgetAll() {
    List.copyOf(attempts.keySet()).forEach(this::remove);
  }

  public boolean contains(AttemptId id) {
    return attempts.containsKey(id);
  }

  /** Each attempt, or its outline. */
  Collection<Attempt> all() {
    return attempts.values();
  }

  /** An attempt with its claims and deltas, unless it is decided. */
  Attempt whole(AttemptId id) {
    return changed.contains(id)
        ? Objects.requireNonNull(attempts.get(id))
        : Stored.parse(Attempt.parser(), Objects.requireNonNull(store.get(key(id))));
  }

  /** An attempt whose parts name only their shards. */
  static Attempt.Builder outlineOf(Attempt attempt) {
    var outline = attempt.toBuilder().clearParts();
    attempt
        .getPartsList()
        .forEach(part -> outline.addParts(Part.newBuilder().setShard(part.getShard())));
    return outline;
  }

  private static byte[] key(AttemptId id) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES)
        .put(TABLE)
        .putLong(id.getTerm())
        .putLong(id.getCounter())
        .array();
  }
}
