package dev.fermata.core.space.channel;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.StoredChannel;
import dev.fermata.core.schema.StoredMany;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.MultisetHash;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.TupleName;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The committed tuples of all of a shard's channels. The records of recently used channels are
 * cached, and are written back at {@link #save} or on eviction. A visitor returns whether to
 * continue, and must not call back into this object.
 */
public final class Channels {
  /** The bytes of heap that a shard's cached channels may take: about 14,000 of stock or money. */
  public static final int USUAL_CAPACITY = 8 << 20;

  /** The heap of a cached channel, besides the text of its id and its contents. */
  private static final int CHANNEL_BYTES = 384;

  /** The size of an index step whose command gives no size, as in older logs. */
  private static final int USUAL_STEP_TUPLES = 256;

  private static final class Channel {
    final ChannelId id;
    final int ownBytes;
    Contents contents = new InlineContents(List.of());
    long total;
    long tickets;
    @Nullable ReservedRuns reservedRuns;
    boolean hasRecord;

    /** The heap that it took when it was last weighed. */
    long heapBytes;

    Channel(ChannelId id) {
      this.id = id;
      this.ownBytes = CHANNEL_BYTES + id.getName().length() + id.getKey().length();
    }
  }

  public final SortedTuples sorted;
  private final Store store;
  private final int maxCapacity;
  private LongSupplier share = () -> Long.MAX_VALUE;
  private final LinkedHashMap<ChannelId, Channel> cached = new LinkedHashMap<>(16, 0.75f, true);
  private final Set<Channel> changed = new LinkedHashSet<>();
  private @Nullable Channel lastUsed;
  private @Nullable ChannelId lastId;
  private long heapBytes;
  private long lastAge;
  private long savedAge;

  /** Caches {@code capacity} bytes of channels, besides the one in use. */
  public Channels(Store store, int capacity) {
    this.store = store;
    this.maxCapacity = capacity;
    var record = store.get(Tables.LAST_AGE.bytes());
    this.lastAge = record == null ? 0 : ByteBuffer.wrap(record).getLong();
    this.savedAge = lastAge;
    this.sorted = new SortedTuples(store, this);
  }

  /** Keeps the cache within this many bytes too. */
  public void limitCache(LongSupplier maxBytes) {
    share = maxBytes;
  }

  long capacity() {
    return Math.min(maxCapacity, share.getAsLong());
  }

  /** The number of copies of all the channel's tuples. */
  public long total(ChannelId id) {
    return channel(id).total;
  }

  public boolean hasTickets(ChannelId id) {
    return channel(id).tickets > 0;
  }

  void countTickets(ChannelId id, int change) {
    var channel = channel(id);
    channel.tickets += change;
    changed.add(channel);
  }

  ReservedRuns reservedRuns(ChannelId id) {
    var channel = channel(id);
    if (channel.reservedRuns == null) {
      channel.reservedRuns = new ReservedRuns();
    }
    return channel.reservedRuns;
  }

  /** Must follow whatever gives a tuple more free copies. */
  void freed(ChannelId id, ByteString tuple) {
    var runs = channel(id).reservedRuns;
    if (runs != null) {
      runs.freed(ageOf(id, tuple));
    }
  }

  /** Returns -1 if there is no such tuple. */
  long ageOf(ChannelId id, ByteString tuple) {
    var stored = channel(id).contents.find(tuple);
    return stored == null ? -1 : stored.getAge();
  }

  Contents contentsOf(ChannelId id) {
    return channel(id).contents;
  }

  public long distinct(ChannelId id) {
    return channel(id).contents.distinct();
  }

  /**
   * Counts the copies that match. A pattern with conditions and no counter examines every
   * candidate, so a leader first calls {@link #lackingCounter}.
   */
  public long count(Pattern pattern) {
    var channel = channel(pattern.getChannel());
    if (Patterns.isExact(pattern)) {
      var stored = channel.contents.find(pattern.getExact());
      return stored == null ? 0 : stored.getCount();
    }
    if (Patterns.isWildcard(pattern)) {
      return channel.total;
    }
    return pattern.hasUnlessHash()
        ? hash(pattern).countFor(pattern)
        : channel.contents.count(pattern);
  }

  /** The hash of the copies that match. It costs as much as their {@link #count}. */
  public MultisetHash hash(Pattern pattern) {
    return channel(pattern.getChannel()).contents.hash(pattern);
  }

  /**
   * Visits the matching tuples, oldest first. If the slice runs out, returns the age at which to
   * continue.
   */
  public OptionalLong oldestFirst(
      Pattern pattern, long fromAge, Slice slice, Predicate<StoredTuple> visitor) {
    return channel(pattern.getChannel()).contents.oldestFirst(pattern, fromAge, slice, visitor);
  }

  /**
   * Visits a superset of the matching tuples in the order of their names. The visitor filters them,
   * and so can bound the work.
   *
   * @param maxSorted an index is used only if it yields fewer tuples than this, since they must be
   *     sorted
   */
  public void candidatesByName(
      Pattern pattern, TupleName from, int maxSorted, BiPredicate<TupleName, StoredTuple> visitor) {
    channel(pattern.getChannel()).contents.candidatesByName(pattern, from, maxSorted, visitor);
  }

  /**
   * Returns the first keys, from {@code fromKey} on in code point order, under which this name has
   * tuples.
   */
  public List<String> keys(String name, String fromKey, int most) {
    writeBack();
    var named = Tables.CHANNELS.and(name);
    var keys = new ArrayList<String>();
    store.scan(
        named.and(fromKey).bytes(),
        named.end(),
        (key, _) -> keys.add(named.partsAfter(key).text()) && keys.size() < most);
    return keys;
  }

  public void change(ChannelId id, ByteString tuple, long change, Position at) {
    var channel = channel(id);
    long distinct = channel.contents.distinct();
    channel.contents.change(tuple, change, at, () -> ++lastAge);
    if (channel.contents.distinct() != distinct) {
      sorted.changed(id, tuple, change > 0);
    }
    channel.total += change;
    changed.add(channel);
    if (change > 0) {
      freed(id, tuple);
    }
    if (channel.total == 0) {
      channel.contents = new InlineContents(List.of());
    } else if (channel.contents instanceof InlineContents inlineContents
        && inlineContents.isOverLimit()) {
      var empty =
          StoredMany.newBuilder()
              .setRemoved(0)
              .setHead(inlineContents.all().getFirst().getAge())
              .build();
      var indexedContents = new IndexedContents(store, id, empty);
      indexedContents.adopt(inlineContents.all());
      channel.contents = indexedContents;
    }
  }

  /**
   * Returns the next step in building an index for this pattern, or null if no more indexes are
   * needed or allowed.
   *
   * @param forRead the pattern is from a client's read, which may create fewer indexes than a
   *     workflow
   */
  public @Nullable ExtendIndex lackingIndex(Pattern pattern, boolean forRead) {
    var indexedContents = indexedContentsFor(pattern);
    return indexedContents == null ? null : indexedContents.lackingIndex(pattern, forRead);
  }

  /**
   * Returns the fields of the pattern that only an {@link ExtraIndex} can serve, since the
   * channel's other indexes are all taken.
   */
  public List<ExtendIndex> fieldsWithoutRoom(Pattern pattern) {
    var indexedContents = indexedContentsFor(pattern);
    return indexedContents == null ? List.of() : indexedContents.fieldsWithoutRoom(pattern);
  }

  /** Returns the channel's extra indexes, in the order of their places. */
  public List<ExtraIndex> extraIndexes(ChannelId id) {
    return channel(id).contents instanceof IndexedContents indexedContents
        ? indexedContents.extraIndexes()
        : List.of();
  }

  /** Whether this step, which names an extra place, has yet to be repeated. */
  public boolean lacksExtraIndex(ExtendIndex step) {
    return channel(step.getChannel()).contents instanceof IndexedContents indexedContents
        && indexedContents.lacksExtraIndex(step);
  }

  /**
   * Returns the next step in building a counter for this pattern, or null if the counter is
   * complete or the channel is too small to need one.
   */
  public @Nullable ExtendIndex lackingCounter(Pattern pattern) {
    var indexedContents = indexedContentsFor(pattern);
    return indexedContents == null || indexedContents.hasCounter(pattern)
        ? null
        : ExtendIndex.newBuilder()
            .setChannel(pattern.getChannel())
            .addAllCounted(pattern.getConditionsList())
            .setCountsAll(pattern.getConditionsCount() == 0)
            .build();
  }

  /** Whether a complete counter makes {@link #count} of this pattern cost nothing. */
  public boolean hasCounter(Pattern pattern) {
    var indexedContents = indexedContentsFor(pattern);
    return indexedContents != null && indexedContents.hasCounter(pattern);
  }

  /**
   * Estimates the cost of counting the pattern without a counter, in fetches of a small tuple. The
   * result is empty if the count would examine more than {@code maxTuples} or {@code maxBytes}.
   */
  public OptionalLong scanCost(Pattern pattern, int maxTuples, int maxBytes) {
    var indexedContents = indexedContentsFor(pattern);
    return indexedContents == null
        ? OptionalLong.of(1)
        : indexedContents.scanCost(pattern, maxTuples, maxBytes);
  }

  public void extend(ExtendIndex step) {
    var slice =
        step.getMaxTuples() == 0
            ? new Slice(USUAL_STEP_TUPLES, Long.MAX_VALUE)
            : new Slice(step.getMaxTuples(), step.getMaxBytes());
    if (step.getSorted().getEveryKey()) {
      sorted.extendAcrossKeys(step, slice);
      return;
    }
    var channel = channel(step.getChannel());
    if (channel.contents instanceof IndexedContents indexedContents) {
      if (step.getCountedCount() > 0 || step.getCountsAll()) {
        indexedContents.extendCounter(
            Pattern.newBuilder().addAllConditions(step.getCountedList()).build(), slice);
      } else {
        indexedContents.extendIndex(step, slice);
      }
      changed.add(channel);
    }
  }

  private @Nullable IndexedContents indexedContentsFor(Pattern pattern) {
    return Patterns.needsScan(pattern)
            && channel(pattern.getChannel()).contents instanceof IndexedContents indexedContents
        ? indexedContents
        : null;
  }

  /** See {@link Store#audit}. */
  public void audit(Runnable check) {
    store.audit(check);
  }

  public void save() {
    writeBack();
    if (savedAge != lastAge) {
      savedAge = lastAge;
      store.put(Tables.LAST_AGE.bytes(), ByteBuffer.allocate(Long.BYTES).putLong(lastAge).array());
    }
  }

  @SuppressWarnings("ReferenceEquality") // One request uses one id several times in a row.
  private Channel channel(ChannelId id) {
    if (id == lastId && lastUsed != null) {
      return lastUsed;
    }
    var channel = cached.get(id);
    if (channel == null) {
      channel = load(id);
      cached.put(id, channel);
    }
    lastId = id;
    if (channel != lastUsed) {
      // Even a read can make a channel grow, so each is weighed after its use.
      if (lastUsed != null) {
        weigh(lastUsed);
      }
      lastUsed = channel;
      while (cached.size() > 1 && heapBytes - channel.heapBytes > capacity()) {
        evict(cached.pollFirstEntry().getValue());
      }
    }
    return channel;
  }

  private void weigh(Channel channel) {
    heapBytes -= channel.heapBytes;
    var runs = channel.reservedRuns;
    channel.heapBytes =
        channel.ownBytes + channel.contents.heapBytes() + (runs == null ? 0 : runs.heapBytes());
    heapBytes += channel.heapBytes;
  }

  private void evict(Channel channel) {
    heapBytes -= channel.heapBytes;
    if (changed.remove(channel)) {
      write(channel);
    }
  }

  private Channel load(ChannelId id) {
    var channel = new Channel(id);
    var bytes = store.get(Tables.within(Tables.CHANNELS, id).bytes());
    if (bytes != null) {
      var record = Stored.parse(StoredChannel.parser(), bytes);
      channel.hasRecord = true;
      channel.total = record.getTotal();
      channel.tickets = record.getTickets();
      channel.contents =
          record.hasMany()
              ? new IndexedContents(store, id, record.getMany())
              : new InlineContents(record.getFewList());
    }
    return channel;
  }

  private void writeBack() {
    changed.forEach(this::write);
    changed.clear();
  }

  private void write(Channel channel) {
    var key = Tables.within(Tables.CHANNELS, channel.id).bytes();
    invariant(
        channel.total > 0 || channel.tickets == 0, "%s has tickets, and no tuple", channel.id);
    if (channel.total > 0) {
      var record = StoredChannel.newBuilder().setTotal(channel.total).setTickets(channel.tickets);
      channel.contents.describeIn(record);
      store.put(key, record.build().toByteArray());
    } else if (channel.hasRecord) {
      store.delete(key);
    }
    channel.hasRecord = channel.total > 0;
  }
}
