package dev.fermata.core.space;

import dev.fermata.core.schema.Pattern;
import dev.fermata.core.space.channel.Channels;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The running sums for one pattern: how far the holds could move its count, and how far their
 * claims allow it to move.
 *
 * <p>A claim must stay true whichever of the other holds commit. With {@code loss} summed over all
 * holds, that is {@code count + loss - ownLoss >= min}. Moving {@code ownLoss} to the right-hand
 * side gives each claim a constant <i>floor</i> for the same sum, so only the highest floor need be
 * tested. Ceilings work the same way.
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

  /** The range of counts that are possible, depending on which holds commit. */
  Bounds possible(Channels channels) {
    if (count == UNCOUNTED) {
      count = channels.count(pattern);
    }
    return swing().plus(count);
  }

  /** Whether the committed count is known to be outside these bounds. It reads nothing. */
  boolean contradicts(Bounds claimed) {
    return count != UNCOUNTED && (count < claimed.min() || count > claimed.max());
  }

  /** Whether the existing claims stay true if one more hold changes the count by {@code net}. */
  boolean tolerates(long net, Channels channels) {
    if (net < 0) {
      return floors.isEmpty() || possible(channels).min() + net >= floors.lastKey();
    }
    return ceilings.isEmpty() || possible(channels).max() + net <= ceilings.firstKey();
  }

  /** Adds a hold's change to the sums if {@code sign} is 1, or removes it if -1. */
  void move(long net, int sign) {
    loss += sign * Math.min(net, 0);
    gain += sign * Math.max(net, 0);
  }

  /** Adds a hold's claim to the floors and ceilings if {@code sign} is 1, or removes it if -1. */
  void claim(Bounds bounds, long ownNet, int sign) {
    if (bounds.hasFloor()) {
      floors.merge(bounds.min() + Math.min(ownNet, 0), sign, PatternSums::sumUnlessZero);
    }
    if (bounds.hasCeiling()) {
      ceilings.merge(bounds.max() + Math.max(ownNet, 0), sign, PatternSums::sumUnlessZero);
    }
  }

  void committed(long net) {
    if (pattern.hasUnlessHash()) {
      count = UNCOUNTED;
    } else if (count != UNCOUNTED) {
      count += net;
    }
  }

  void retain() {
    users++;
  }

  /** Decrements the reference count, and returns whether it has reached zero. */
  boolean release() {
    return --users == 0;
  }

  private static @Nullable Integer sumUnlessZero(int a, int b) {
    return a + b == 0 ? null : a + b;
  }
}
