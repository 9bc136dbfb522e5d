package dev.fermata.core.space.leader;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.space.Bounds;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.PatternMap;
import dev.fermata.core.space.Space;
import dev.fermata.core.tuple.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Fires the watch of a blocked workflow when a commit makes one of its claims false.
 *
 * <p>To avoid a thundering herd, a commit wakes only as many takers as it added copies: those that
 * want the fewest first, and among those the oldest. A woken taker may never commit, so while the
 * tuples remain, the other takers are woken in waves. A wave is for the copies that have stayed
 * since the last one. Waves double in size only while no copy is taken.
 *
 * <p>Patterns with conditions are counted a slice at a time, and wait for a counter if they need
 * one. If a commit has too many tuples to test against its channel's patterns, all those patterns
 * are counted again instead.
 */
final class Watchers {

  /** How many watchers one task fires, and how many topics it looks at. */
  static final int SLICE = 256;

  /** How many tests of patterns a commit may cost one channel, beyond a few for each change. */
  private static final int MAX_TESTS = 64 * SLICE;

  private static final int TESTS_FOR_A_CHANGE = 4;

  /** The approximate memory of an interest, and of a topic besides its pattern. */
  private static final int INTEREST_BYTES = 256;

  private static final int TOPIC_BYTES = 512;

  /** Larger claims get only half of the memory, so that a few cannot keep the usual ones out. */
  private static final int SMALL_CLAIM_BYTES = 1 << 10;

  /** Small enough that sums of copies cannot wrap. */
  private static final long MAX_COPIES = Bounds.MAX / 4;

  /** How a claim can become false. */
  private enum Role {
    /** The count falls below its minimum. */
    FLOOR,
    /** The count rises above its maximum. */
    READER,
    /**
     * The count rises above its maximum, and the workflow will take the tuples that it waits for.
     */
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

  /**
   * A callback that is fired when one of its claims is false. Only a claim that found no room can
   * fire it twice, or after its removal.
   */
  abstract static class Watcher {
    private List<Interest> interests = List.of();

    /** These withdraw its claims from the {@link FreeCopyWaiters}. */
    private List<Runnable> withdrawals = List.of();

    abstract void fire();

    boolean isWatching() {
      return !interests.isEmpty() || !withdrawals.isEmpty();
    }
  }

  /** What has happened to a topic's copies while its next wave has been waiting. */
  private static final class Wave {
    /** How many copies' takers were woken last. */
    final long woken;

    long added;
    boolean anyTaken;
    boolean isDue;

    Wave(long woken) {
      this.woken = woken;
    }

    void note(long change) {
      added = Math.min(added + Math.clamp(change, 0, MAX_COPIES), MAX_COPIES);
      anyTaken |= change < 0;
    }

    /** For how many copies it wakes takers. The new ones have had theirs already. */
    long size(long count) {
      return anyTaken ? Math.clamp(count - added, 0, 2 * woken) : 2 * woken;
    }
  }

  /** The interests in one pattern. */
  private static final class Topic {
    final Pattern pattern;
    final NavigableSet<Interest> interests = new TreeSet<>(Interest.ORDER);
    @Nullable Wave nextWave;
    boolean awaitsCounter;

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
  private final Indexer indexer;
  private final FreeCopyWaiters freeCopyWaiters;
  private final Map<ChannelId, PatternMap<Topic>> topics = new HashMap<>();

  /**
   * The topics whose counts have changed, each with the number of copies for which it may wake
   * takers.
   */
  private final SequencedMap<Topic, Long> changed = new LinkedHashMap<>();

  /** Like {@link #changed}, for topics that are new or may have changed. They are served second. */
  private final SequencedMap<Topic, Long> uncounted = new LinkedHashMap<>();

  /**
   * Like {@link #changed}, for channels of which every topic may have changed. They are served
   * last.
   */
  private final SequencedMap<ChannelId, Long> uncountedChannels = new LinkedHashMap<>();

  private boolean sliceIsDue;
  private int firesLeft;
  private long nextNumber;

  /** What counting the claims that found no room has cost in this batch. */
  private long costOfUnwatched;

  private final UnwatchedCounts unwatchedCounts;
  private final MemoryBudget.Account memory;

  Watchers(
      Space space,
      DeadlineQueue deadlines,
      Indexer indexer,
      FreeCopyWaiters freeCopyWaiters,
      MemoryBudget budget,
      RandomGenerator random) {
    this.unwatchedCounts = new UnwatchedCounts(indexer, deadlines, random);
    this.memory = budget.open(MemoryBudget.Use.WATCHES);
    this.indexer = indexer;
    this.freeCopyWaiters = freeCopyWaiters;
    this.space = space;
    this.deadlines = deadlines;
  }

  /**
   * Fires at once if a claim without conditions is false already. The others are counted from
   * {@link #wakeUnlessDue} on. Claims for which there is no room go to {@code unwatched}, unless a
   * cheap count shows that they are false already. A costly count of them may fire it later.
   */
  void add(Watcher watcher, List<Claim> claims, Consumer<Claim> unwatched) {
    var costly = new BitSet();
    for (int i = 0; i < claims.size(); i++) {
      if (!isCountedAtOnce(claims.get(i))) {
        costly.set(i);
      } else if (fireIfFalse(watcher, claims.get(i))) {
        return;
      }
    }
    var added = new ArrayList<Interest>(claims.size());
    var withdrawals = new ArrayList<Runnable>(0);
    for (int i = 0; i < claims.size(); i++) {
      var claim = claims.get(i);
      if (lacksRoomFor(claim)) {
        unwatched.accept(claim);
        if (costly.get(i)) {
          unwatchedCounts.offer(claim.getPattern(), () -> fireIfFalse(watcher, claim));
        }
        continue;
      }
      if (claim.hasVersion()) {
        withdrawals.add(freeCopyWaiters.add(claim, () -> fire(watcher)));
        memory.add(INTEREST_BYTES);
      }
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
    watcher.withdrawals = List.copyOf(withdrawals);
  }

  private boolean lacksRoomFor(Claim claim) {
    return claim.getSerializedSize() > SMALL_CLAIM_BYTES ? memory.isHalfSpent() : memory.isSpent();
  }

  private boolean isCountedAtOnce(Claim claim) {
    if (claim.getPattern().getConditionsCount() == 0) {
      return true;
    }
    if (costOfUnwatched >= Limits.MAX_SCAN_COST || !lacksRoomFor(claim)) {
      return false;
    }
    var cost = indexer.countingCost(claim.getPattern());
    costOfUnwatched += cost.orElse(2 * SLICE);
    return cost.isPresent();
  }

  void close() {
    memory.close();
  }

  void remove(Watcher watcher) {
    watcher.interests.forEach(this::unregister);
    watcher.interests = List.of();
    watcher.withdrawals.forEach(Runnable::run);
    memory.add((long) -INTEREST_BYTES * watcher.withdrawals.size());
    watcher.withdrawals = List.of();
  }

  private void fire(Watcher watcher) {
    remove(watcher);
    watcher.fire();
  }

  boolean isEmpty() {
    return topics.isEmpty();
  }

  void committed(Hold hold) {
    for (var channelPart : hold.channelParts()) {
      var watched = topics.get(channelPart.channel());
      if (watched != null) {
        long maxTests = MAX_TESTS + (long) TESTS_FOR_A_CHANGE * channelPart.changes().size();
        var nets = watched.nets(channelPart, maxTests);
        if (nets == null) {
          addCopies(uncountedChannels, channelPart.channel(), channelPart.gains());
        } else {
          nets.forEach(this::noteCommit);
        }
      }
    }
    wakeUnlessDue();
  }

  void wakeUnlessDue() {
    costOfUnwatched = 0;
    if (!sliceIsDue) {
      wakeSlice();
    }
  }

  private void noteCommit(Topic topic, long change) {
    if (topic.nextWave != null) {
      topic.nextWave.note(change);
    }
    noteChange(topic, change);
  }

  private void noteChange(Topic topic, long newCopies) {
    addCopies(changed, topic, newCopies);
  }

  private static <K> void addCopies(Map<K, Long> queue, K key, long copies) {
    queue.merge(key, Math.clamp(copies, 0, MAX_COPIES), (a, b) -> Math.min(a + b, MAX_COPIES));
  }

  private void wakeSlice() {
    sliceIsDue = true;
    for (firesLeft = SLICE; firesLeft > 0 && hasWork(); firesLeft--) {
      var next = (changed.isEmpty() ? uncounted : changed).pollFirstEntry();
      if (next != null) {
        wake(next.getKey(), next.getValue());
      } else {
        var channel = uncountedChannels.pollFirstEntry();
        topics
            .getOrDefault(channel.getKey(), new PatternMap<>())
            .forEach(topic -> addCopies(uncounted, topic, channel.getValue()));
      }
    }
    sliceIsDue = hasWork();
    if (sliceIsDue) {
      deadlines.nextSlice(this::wakeSlice);
    }
  }

  private boolean hasWork() {
    return !changed.isEmpty() || !uncounted.isEmpty() || !uncountedChannels.isEmpty();
  }

  /**
   * Wakes the topic's watchers once its counter is built. Copies that arrive meanwhile are not
   * counted here, so later waves wake their takers.
   */
  private void wakeWhenCountable(Topic topic, long newCopies) {
    topic.awaitsCounter = true;
    indexer.whenCountable(
        topic.pattern,
        () -> {
          topic.awaitsCounter = false;
          noteChange(topic, newCopies);
          wakeUnlessDue();
        });
  }

  private void wake(Topic topic, long newCopies) {
    if (topic.interests.isEmpty() || topic.awaitsCounter) {
      return;
    }
    var cost = indexer.countingCost(topic.pattern);
    if (cost.isEmpty()) {
      firesLeft = 0; // Finding that out has used up the slice.
      wakeWhenCountable(topic, newCopies);
      return;
    }
    long count = space.channels.count(topic.pattern);
    long copies = newCopies;
    if (topic.nextWave != null && topic.nextWave.isDue) {
      copies += topic.nextWave.size(count);
      topic.nextWave = null;
    }
    fireFalse(topic, count, copies);
    firesLeft -= (int) cost.getAsLong() - 1;
  }

  private void fireFalse(Topic topic, long count, long newCopies) {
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
        fire(requireNonNull(interest.watcher));
      }
    }
    var unserved = topic.firstFalse(Role.TAKER, count);
    if (unserved != null && topic.nextWave == null) {
      long woken = Math.max(newCopies - copiesLeft, unserved.bound + 1);
      scheduleWave(topic, new Wave(Math.min(woken, MAX_COPIES)));
    }
  }

  private void scheduleWave(Topic topic, Wave wave) {
    topic.nextWave = wave;
    deadlines.after(
        deadlines.timings().shard().waveMillis,
        () -> {
          wave.isDue = true;
          noteChange(topic, 0);
          wakeUnlessDue();
        });
  }

  private boolean fireIfFalse(Watcher watcher, Claim claim) {
    boolean holds =
        claim.hasVersion()
            ? freeCopyWaiters.isCurrent(claim)
            : Bounds.of(claim)
                .includesAll(Bounds.exactly(space.channels.count(claim.getPattern())));
    if (!holds) {
      fire(watcher);
    }
    return !holds;
  }

  private Interest register(Role role, long bound, Watcher watcher, Claim claim) {
    var pattern = claim.getPattern();
    var watched = topics.computeIfAbsent(pattern.getChannel(), _ -> new PatternMap<>());
    var topic = watched.get(pattern);
    if (topic == null) {
      topic = new Topic(pattern);
      watched.put(pattern, topic);
      memory.add(TOPIC_BYTES + pattern.getSerializedSize());
    }
    var interest = new Interest(role, bound, nextNumber++, watcher, topic);
    topic.interests.add(interest);
    memory.add(INTEREST_BYTES);
    if (pattern.getConditionsCount() > 0) {
      addCopies(uncounted, topic, role == Role.TAKER ? bound + 1 : 0);
    }
    return interest;
  }

  private void unregister(Interest interest) {
    var topic = requireNonNull(interest.topic);
    topic.interests.remove(interest);
    memory.add(-INTEREST_BYTES);
    if (topic.interests.isEmpty()) {
      var watched = requireNonNull(topics.get(topic.pattern.getChannel()));
      watched.remove(topic.pattern);
      memory.add(-TOPIC_BYTES - topic.pattern.getSerializedSize());
      if (watched.isEmpty()) {
        topics.remove(topic.pattern.getChannel());
      }
    }
  }
}
