package dev.fermata.core.space.leader;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.space.Bounds;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.PatternMap;
import dev.fermata.core.space.Space;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Fires the watch of a blocked workflow when a commit makes one of its claims false.
 *
 * <p>To avoid a thundering herd, a commit wakes only as many takers as it brought copies: those
 * that want fewest first, and of those the oldest. A woken taker may never commit, though, so while
 * the tuples stay, the others are woken in waves that double.
 */
final class Watchers {
  static final long WAVE_MILLIS = 250;

  /** How many watchers one task fires, and how many topics it looks at. */
  static final int SLICE = 256;

  /** The limit on watched claims, which take about a kilobyte of memory each. */
  private static final int MAX_INTERESTS = 1 << 21;

  /** Small enough that sums of copies cannot wrap. */
  private static final long MAX_COPIES = Bounds.MAX / 4;

  /** How a claim can become false. */
  private enum Role {
    /** The count falls below its minimum. */
    FLOOR,
    /** The count rises above its maximum. */
    READER,
    /** The same, for a workflow that will take what it waits for. */
    TAKER
  }

  /** One bound of one claim. Within a role, the first in this order is the first to be false. */
  private record Interest(
      Role role, long bound, long number, @Nullable Watcher watcher, @Nullable Topic topic) {
    static final Comparator<Interest> ORDER =
        Comparator.comparing(Interest::role)
            .thenComparingLong(it -> it.role == Role.FLOOR ? -it.bound : it.bound)
            .thenComparingLong(Interest::number);

    static Interest before(Role role) {
      return new Interest(
          role, role == Role.FLOOR ? Long.MAX_VALUE : Long.MIN_VALUE, -1, null, null);
    }

    boolean isFalseAt(long count) {
      return role == Role.FLOOR ? count < bound : count > bound;
    }
  }

  /** Someone who is told once that a claim is false. */
  abstract static class Watcher {
    private List<Interest> interests = List.of();

    abstract void fire();
  }

  /** The interests in one pattern. */
  private static final class Topic {
    final Pattern pattern;
    final NavigableSet<Interest> interests = new TreeSet<>(Interest.ORDER);
    boolean waveIsDue;

    Topic(Pattern pattern) {
      this.pattern = pattern;
    }

    @Nullable Interest firstFalse(Role role, long count) {
      var first = interests.ceiling(Interest.before(role));
      return first != null && first.role == role && first.isFalseAt(count) ? first : null;
    }
  }

  private final Space space;
  private final DeadlineQueue deadlines;
  private final Map<ChannelId, PatternMap<Topic>> topics = new HashMap<>();

  /** The topics that have yet to be looked at, and for how many copies each may wake takers. */
  private final SequencedMap<Topic, Long> changed = new LinkedHashMap<>();

  private boolean sliceIsDue;
  private int firesLeft;
  private long nextNumber;
  private int interests;

  Watchers(Space space, DeadlineQueue deadlines) {
    this.space = space;
    this.deadlines = deadlines;
  }

  /** Fires at once if a claim is false already. Returns false if there is no room for the watch. */
  boolean add(Watcher watcher, List<Claim> claims) {
    if (claims.stream().anyMatch(this::isFalse)) {
      watcher.fire();
      return true;
    }
    if (interests + claims.size() > MAX_INTERESTS) {
      return false;
    }
    var added = new ArrayList<Interest>(claims.size());
    for (var claim : claims) {
      var bounds = Bounds.of(claim);
      if (bounds.hasFloor()) {
        added.add(register(Role.FLOOR, bounds.min(), watcher, claim));
      }
      if (bounds.hasCeiling()) {
        added.add(
            register(claim.getForTake() ? Role.TAKER : Role.READER, bounds.max(), watcher, claim));
      }
    }
    watcher.interests = List.copyOf(added);
    return true;
  }

  void remove(Watcher watcher) {
    watcher.interests.forEach(this::unregister);
    watcher.interests = List.of();
  }

  void committed(Hold hold) {
    for (var channelPart : hold.channelParts()) {
      var watched = topics.get(channelPart.channel());
      if (watched != null) {
        watched.nets(channelPart).forEach(this::noteChange);
      }
    }
    if (!sliceIsDue) {
      wakeSlice();
    }
  }

  private void noteChange(Topic topic, long newCopies) {
    changed.merge(
        topic, Math.clamp(newCopies, 0, MAX_COPIES), (a, b) -> Math.min(a + b, MAX_COPIES));
  }

  private void wakeSlice() {
    firesLeft = SLICE;
    while (firesLeft > 0 && !changed.isEmpty()) {
      var next = changed.pollFirstEntry();
      wake(next.getKey(), next.getValue());
      firesLeft--;
    }
    sliceIsDue = !changed.isEmpty();
    if (sliceIsDue) {
      deadlines.nextSlice(this::wakeSlice);
    }
  }

  private void wake(Topic topic, long newCopies) {
    if (topic.interests.isEmpty()) {
      return;
    }
    long count = space.channels.count(topic.pattern);
    long copiesLeft = newCopies;
    for (var role : Role.values()) {
      for (var interest = topic.firstFalse(role, count);
          interest != null && (role != Role.TAKER || copiesLeft > 0);
          interest = topic.firstFalse(role, count)) {
        if (firesLeft-- <= 0) {
          noteChange(topic, copiesLeft);
          return;
        }
        copiesLeft -= role == Role.TAKER ? interest.bound + 1 : 0;
        var watcher = requireNonNull(interest.watcher);
        remove(watcher);
        watcher.fire();
      }
    }
    var unserved = topic.firstFalse(Role.TAKER, count);
    if (unserved != null && !topic.waveIsDue) {
      long woken = Math.max(newCopies - copiesLeft, unserved.bound + 1);
      scheduleWave(topic, 2 * Math.min(woken, MAX_COPIES));
    }
  }

  private void scheduleWave(Topic topic, long copies) {
    topic.waveIsDue = true;
    deadlines.after(
        WAVE_MILLIS,
        () -> {
          topic.waveIsDue = false;
          noteChange(topic, copies);
          if (!sliceIsDue) {
            wakeSlice();
          }
        });
  }

  private boolean isFalse(Claim claim) {
    return !Bounds.of(claim).includesAll(Bounds.exactly(space.channels.count(claim.getPattern())));
  }

  private Interest register(Role role, long bound, Watcher watcher, Claim claim) {
    var pattern = claim.getPattern();
    var watched = topics.computeIfAbsent(pattern.getChannel(), _ -> new PatternMap<>());
    var topic = watched.get(pattern);
    if (topic == null) {
      topic = new Topic(pattern);
      watched.put(pattern, topic);
    }
    var interest = new Interest(role, bound, nextNumber++, watcher, topic);
    topic.interests.add(interest);
    interests++;
    return interest;
  }

  private void unregister(Interest interest) {
    var topic = requireNonNull(interest.topic);
    topic.interests.remove(interest);
    interests--;
    if (topic.interests.isEmpty()) {
      var watched = requireNonNull(topics.get(topic.pattern.getChannel()));
      watched.remove(topic.pattern);
      if (watched.isEmpty()) {
        topics.remove(topic.pattern.getChannel());
      }
    }
  }
}
