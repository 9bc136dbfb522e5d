package dev.fermata.core.space.leader;

import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.space.channel.ExtraIndex;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the places of {@link ExtraIndex extra indexes}. The choice is logged, so replicas agree.
 *
 * <p>A request may be judged some time after it was let in, and would then scan the channel for
 * each claim whose index has gone. So it leases its extra indexes, and none is replaced meanwhile.
 */
final class ExtraPlaces {
  private final Channels channels;
  private final DeadlineQueue deadlines;

  /** When each field's lease ends. */
  private final Map<ExtendIndex, Long> leases = new HashMap<>();

  ExtraPlaces(Channels channels, DeadlineQueue deadlines) {
    this.channels = channels;
    this.deadlines = deadlines;
  }

  boolean isIndexed(ExtendIndex field) {
    return channels.extraIndexes(field.getChannel()).contains(new ExtraIndex(field, true));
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
   * Returns the step that builds the field's index, or null if every place is kept or leased.
   *
   * @param kept the fields that the request needs too
   */
  @Nullable ExtendIndex stepFor(ExtendIndex field, Set<ExtendIndex> kept) {
    var fields = channels.extraIndexes(field.getChannel()).stream().map(ExtraIndex::field).toList();
    int place = fields.contains(field) ? fields.indexOf(field) : fields.size();
    if (place == ExtraIndex.PLACES) {
      place =
          IntStream.range(0, place)
              .filter(it -> !kept.contains(fields.get(it)) && !leases.containsKey(fields.get(it)))
              .findFirst()
              .orElse(-1);
    }
    return place < 0 ? null : field.toBuilder().setExtraPlace(place).build();
  }

  /** Runs the task after a pause. */
  void later(Runnable task) {
    deadlines.after(deadlines.timings().shard().overloadPauseMillis, task);
  }

  private void expire(ExtendIndex field) {
    long leftMillis = leases.getOrDefault(field, 0L) - deadlines.millis();
    if (leftMillis > 0) {
      deadlines.after(leftMillis, () -> expire(field));
    } else {
      leases.remove(field);
    }
  }
}
