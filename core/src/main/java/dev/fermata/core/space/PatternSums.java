package dev.fermata.core.space;

import dev.fermata.core.schema.Pattern;
import dev.fermata.core.space.channel.Channels;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The running sums for one pattern: how far the holds could move its count, and how far their
 * claims let it move.
 *
 * <p>A claim must survive every hold but its own. With {@code loss} summed over all holds, that is
 * {@code count + loss - ownLoss >= min}. Moving the own loss to the right gives each claim a fixed
 * <i>floor</i> under the same sum, so only the highest floor need be tested. Likewise for ceilings.
 */
public final class PatternSums {
  private static final long UNCOUNTED = -1;

  private final Pattern pattern;
  private final NavigableMap<Long, Integer> floors = new TreeMap<>();
  private final NavigableMap<Long, Integer> ceilings = new TreeMap<>();
  private long count = UNCOUNTED;
  private long loss;
  private long gain;
  private int users;

  PatternSums(Pattern pattern) {
    this.pattern = pattern;
  }

  /** The most that the holds could take away, as a negative number, and the most they could add. */
  public Bounds swing() {
    return new Bounds(loss, gain);
  }

  /** The counts that may come true, depending on which holds commit. */
  Bounds possible(Channels channels) {
    return swing().plus(count(channels));
  }

  /** How many committed tuples match. */
  long count(Channels channels) {
    if (count == UNCOUNTED) {
      count = channels.count(pattern);
    }
    return count;
  }

  /** Whether the claims stay true beside one more hold, which changes the count by this much. */
  boolean tolerates(long net, Channels channels) {
    if (net < 0) {
      return floors.isEmpty() || possible(channels).min() + net >= floors.lastKey();
    }
    return ceilings.isEmpty() || possible(channels).max() + net <= ceilings.firstKey();
  }

  /** Counts a hold's change in, with a sign of 1, or out, with -1. */
  void move(long net, int sign) {
    loss += sign * Math.min(net, 0);
    gain += sign * Math.max(net, 0);
  }

  /** Counts a hold's claim in or out. */
  void claim(Bounds bounds, long ownNet, int sign) {
    if (bounds.hasFloor()) {
      floors.merge(bounds.min() + Math.min(ownNet, 0), sign, PatternSums::sumUnlessZero);
    }
    if (bounds.hasCeiling()) {
      ceilings.merge(bounds.max() + Math.max(ownNet, 0), sign, PatternSums::sumUnlessZero);
    }
  }

  void committed(long net) {
    if (count != UNCOUNTED) {
      count += net;
    }
  }

  void retain() {
    users++;
  }

  /** Says whether that was the last user. */
  boolean release() {
    return --users == 0;
  }

  private static @Nullable Integer sumUnlessZero(int a, int b) {
    return a + b == 0 ? null : a + b;
  }
}
