package dev.fermata.core.space.leader;

import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.space.channel.ExtraIndex;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the places of {@link ExtraIndex extra indexes}. The choice is logged, so replicas agree.
 *
 * <p>A request may be judged some time after it was let in, and would then scan the channel for
 * each claim whose index has gone. So it leases its extra indexes, and none is replaced meanwhile.
 *
 * <p>A field that finds all places leased is promised one, whose lease is then not renewed. So
 * requests that keep using their indexes cannot keep it out.
 */
final class ExtraPlaces {
  private final Channels channels;
  private final DeadlineQueue deadlines;

  /** When each field's lease ends. */
  private final Map<ExtendIndex, Long> leases = new HashMap<>();

  /** For each index that is to give up its place, the field that gets it. */
  private final Map<ExtendIndex, ExtendIndex> heirs = new HashMap<>();

  ExtraPlaces(Channels channels, DeadlineQueue deadlines) {
    this.channels = channels;
    this.deadlines = deadlines;
  }

  boolean isIndexed(ExtendIndex field) {
    return !heirs.containsKey(field)
        && channels.extraIndexes(field.getChannel()).contains(new ExtraIndex(field, true));
  }

  /**
   * Leases an index for twice as long as a check can wait for a hold.
   *
   * @param queuedMillis how long the request may also wait among the contenders
   */
  void lease(ExtendIndex field, long queuedMillis) {
    var timings = deadlines.timings();
    long millis =
        2 * timings.shard().heldUpReadMillis
            + Math.clamp(queuedMillis, 0, timings.commit().maxQueueWaitMillis);
    boolean isNew = !leases.containsKey(field);
    leases.merge(field, deadlines.millis() + millis, Math::max);
    if (isNew) {
      expire(field);
    }
  }

  /**
   * Returns the step that builds the field's index, or null if it must be asked for again.
   *
   * @param kept the fields that the request needs too
   */
  @Nullable ExtendIndex stepFor(ExtendIndex field, Set<ExtendIndex> kept) {
    var fields = channels.extraIndexes(field.getChannel()).stream().map(ExtraIndex::field).toList();
    heirs
        .keySet()
        .removeIf(it -> it.getChannel().equals(field.getChannel()) && !fields.contains(it));
    if (heirs.containsKey(field)) {
      return null;
    }
    int place = fields.contains(field) ? fields.indexOf(field) : fields.size();
    if (place == ExtraIndex.PLACES) {
      var old = toReplace(fields.stream().filter(it -> !kept.contains(it)).toList(), field);
      if (old == null) {
        return null;
      } else if (leases.containsKey(old)) {
        promise(old, field);
        return null;
      }
      place = fields.indexOf(old);
    }
    return field.toBuilder().setExtraPlace(place).build();
  }

  /** Runs the task after a pause. */
  void later(Runnable task) {
    deadlines.after(deadlines.timings().shard().overloadPauseMillis, task);
  }

  /** The one that is promised to the field, or else the one whose lease ends first. */
  private @Nullable ExtendIndex toReplace(List<ExtendIndex> fields, ExtendIndex field) {
    return fields.stream()
        .filter(it -> heirs.getOrDefault(it, field).equals(field))
        .min(
            Comparator.comparingLong(it -> heirs.containsKey(it) ? Long.MIN_VALUE : leftMillis(it)))
        .orElse(null);
  }

  /** The promise lapses if its request does not come back. */
  private void promise(ExtendIndex old, ExtendIndex heir) {
    if (heirs.putIfAbsent(old, heir) == null) {
      long graceMillis = 2 * deadlines.timings().shard().heldUpReadMillis;
      deadlines.after(leftMillis(old) + graceMillis, () -> heirs.remove(old, heir));
    }
  }

  private long leftMillis(ExtendIndex field) {
    long now = deadlines.millis();
    return Math.max(0, leases.getOrDefault(field, now) - now);
  }

  private void expire(ExtendIndex field) {
    long leftMillis = leftMillis(field);
    if (leftMillis > 0) {
      deadlines.after(leftMillis, () -> expire(field));
    } else {
      leases.remove(field);
    }
  }
}
