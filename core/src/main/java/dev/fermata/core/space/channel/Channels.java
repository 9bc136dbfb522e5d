package dev.fermata.core.space.channel;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.StoredChannel;
import dev.fermata.core.schema.StoredMany;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.Patterns;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The committed tuples of all of a shard's channels. The records of those lately used are cached,
 * and written back at {@link #save} or when they drop out. Visitors say whether to go on, and must
 * not use the channels themselves.
 */
public final class Channels {
  public static final int USUAL_CAPACITY = 4_096;

  /** For a step of an index that names no size, as none did in older logs. */
  private static final int USUAL_STEP_TUPLES = 256;

  private static final class Channel {
    final ChannelId id;
    Contents contents = new InlineContents(List.of());
    long total;
    boolean hasRecord;

    Channel(ChannelId id) {
      this.id = id;
    }
  }

  private final Store store;
  private final int capacity;
  private final LinkedHashMap<ChannelId, Channel> cached = new LinkedHashMap<>(16, 0.75f, true);
  private final Set<Channel> changed = new LinkedHashSet<>();
  private long lastAge;
  private long savedAge;

  /** Caches at most {@code capacity} channels. */
  public Channels(Store store, int capacity) {
    this.store = store;
    this.capacity = capacity;
    var record = store.get(Tables.LAST_AGE.bytes());
    this.lastAge = record == null ? 0 : ByteBuffer.wrap(record).getLong();
    this.savedAge = lastAge;
  }

  /** The copies of all of a channel's tuples. */
  public long total(ChannelId id) {
    return channel(id).total;
  }

  public long distinct(ChannelId id) {
    return channel(id).contents.distinct();
  }

  /**
   * The copies that match. A pattern with conditions and no counter costs a step for each
   * candidate, so a leader first asks for {@link #lackingCounter}.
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
    return channel.contents.count(pattern);
  }

  /** Visits the tuples that match. If the slice runs out first, returns the age to go on from. */
  public OptionalLong oldestFirst(
      Pattern pattern, long fromAge, Slice slice, Predicate<StoredTuple> visitor) {
    return channel(pattern.getChannel()).contents.oldestFirst(pattern, fromAge, slice, visitor);
  }

  /**
   * Visits the tuples that match and perhaps others, so that the visitor can bound the work.
   *
   * @param maxSorted an index is used only if it names fewer tuples, since they must be sorted
   */
  public void candidatesByName(
      Pattern pattern, TupleName from, int maxSorted, BiPredicate<TupleName, StoredTuple> visitor) {
    channel(pattern.getChannel()).contents.candidatesByName(pattern, from, maxSorted, visitor);
  }

  /** The first keys, from this one on and by code point, under which this name has tuples. */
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

  public void change(ChannelId id, ByteString tuple, long change) {
    var channel = channel(id);
    channel.contents.change(tuple, change, () -> ++lastAge);
    channel.total += change;
    changed.add(channel);
    if (channel.total == 0) {
      channel.contents = new InlineContents(List.of());
    } else if (channel.contents instanceof InlineContents inlineContents
        && inlineContents.isOverLimit()) {
      var empty = StoredMany.newBuilder().setHead(inlineContents.all().getFirst().getAge()).build();
      var indexedContents = new IndexedContents(store, id, empty);
      inlineContents.all().forEach(indexedContents::adopt);
      channel.contents = indexedContents;
    }
  }

  /**
   * The next step towards an index for this pattern, unless it has all that it needs or can get.
   *
   * @param forRead a client's read asks, which may use up only some of a channel's indexes
   */
  public @Nullable ExtendIndex lackingIndex(Pattern pattern, boolean forRead) {
    var indexedContents = indexedContentsFor(pattern);
    return indexedContents == null ? null : indexedContents.lackingIndex(pattern, forRead);
  }

  /** The next step towards a counter, unless it is complete or the channel is too small for one. */
  public @Nullable ExtendIndex lackingCounter(Pattern pattern) {
    var indexedContents = indexedContentsFor(pattern);
    return indexedContents == null || indexedContents.hasCounter(pattern)
        ? null
        : ExtendIndex.newBuilder()
            .setChannel(pattern.getChannel())
            .addAllCounted(pattern.getConditionsList())
            .build();
  }

  /** Whether a complete counter makes {@link #count} of this pattern cost nothing. */
  public boolean hasCounter(Pattern pattern) {
    var indexedContents = indexedContentsFor(pattern);
    return indexedContents != null && indexedContents.hasCounter(pattern);
  }

  /**
   * What counting the pattern without a counter costs, in fetches of a small tuple. It is empty if
   * that would examine more than so many tuples or bytes.
   */
  public OptionalLong scanCost(Pattern pattern, int maxTuples, int maxBytes) {
    var indexedContents = indexedContentsFor(pattern);
    return indexedContents == null
        ? OptionalLong.of(1)
        : indexedContents.scanCost(pattern, maxTuples, maxBytes);
  }

  public void extend(ExtendIndex step) {
    var channel = channel(step.getChannel());
    if (channel.contents instanceof IndexedContents indexedContents) {
      var slice =
          step.getMaxTuples() == 0
              ? new Slice(USUAL_STEP_TUPLES, Long.MAX_VALUE)
              : new Slice(step.getMaxTuples(), step.getMaxBytes());
      if (step.getCountedCount() > 0) {
        indexedContents.extendCounter(
            Pattern.newBuilder().addAllConditions(step.getCountedList()).build(), slice);
      } else {
        indexedContents.extendIndex(step, slice);
      }
      changed.add(channel);
    }
  }

  private @Nullable IndexedContents indexedContentsFor(Pattern pattern) {
    boolean hasConditions = !Patterns.isExact(pattern) && !Patterns.isWildcard(pattern);
    return hasConditions
            && channel(pattern.getChannel()).contents instanceof IndexedContents indexedContents
        ? indexedContents
        : null;
  }

  public void save() {
    writeBack();
    if (savedAge != lastAge) {
      savedAge = lastAge;
      store.put(Tables.LAST_AGE.bytes(), ByteBuffer.allocate(Long.BYTES).putLong(lastAge).array());
    }
  }

  private Channel channel(ChannelId id) {
    var channel = cached.get(id);
    if (channel == null) {
      if (cached.size() >= capacity) {
        evict(cached.pollFirstEntry().getValue());
      }
      channel = load(id);
      cached.put(id, channel);
    }
    return channel;
  }

  private void evict(Channel channel) {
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
    if (channel.total > 0) {
      var record = StoredChannel.newBuilder().setTotal(channel.total);
      channel.contents.describeIn(record);
      store.put(key, record.build().toByteArray());
    } else if (channel.hasRecord) {
      store.delete(key);
    }
    channel.hasRecord = channel.total > 0;
  }
}
