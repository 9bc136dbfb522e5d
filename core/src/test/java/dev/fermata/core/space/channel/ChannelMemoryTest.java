package dev.fermata.core.space.channel;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.StoredChannel;
import dev.fermata.core.space.leader.CountingStore;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What patterns can make a shard keep, in its channels' records and in its cache of them. */
class ChannelMemoryTest {
  private static final ChannelId ORDERS = Limits.channel("orders", "k");
  private static final String LONG_NAME = "x".repeat(100_000);

  private final CountingStore store = new CountingStore();
  private Channels channels = new Channels(store, Channels.USUAL_CAPACITY);

  @Test
  void aLongNameGetsNoIndexButTheFieldsBesideItDo() {
    fill(ORDERS);
    assertThat(channels.lackingIndex(where(ORDERS, LONG_NAME, 1), true)).isNull();
    assertThat(channels.lackingIndex(where(ORDERS, LONG_NAME, 1), false)).isNull();

    var both = where(ORDERS, LONG_NAME, 1).toBuilder().mergeFrom(where(ORDERS, "b", 1)).build();
    assertThat(channels.lackingIndex(both, true).getPathList()).containsExactly("b");
  }

  @Test
  void aLongNameInAnOldLogIsNotStoredAndTakesOnePlace() {
    fill(ORDERS);
    index(LONG_NAME);
    index(LONG_NAME);
    channels.save();
    assertThat(record().getMany().getIndexesCount()).isOne();
    assertThat(record().getSerializedSize()).isLessThan(1_000);
  }

  @Test
  void anOldIndexOfALongNameIsDroppedAndTheOthersStayRight() {
    fill(ORDERS);
    index("a");
    index("b");
    channels.save();
    var old = record().toBuilder();
    old.getManyBuilder().getIndexesBuilder(0).setPath(0, LONG_NAME);
    store.put(Tables.within(Tables.CHANNELS, ORDERS).bytes(), old.build().toByteArray());
    channels = new Channels(store, Channels.USUAL_CAPACITY);

    channels.change(ORDERS, tuple(0), -1, Position.getDefaultInstance());
    channels.save();
    assertThat(record().getSerializedSize()).isLessThan(1_000);
    assertThat(channels.lackingIndex(where(ORDERS, "b", -7), false)).isNull();
    assertThat(channels.count(where(ORDERS, "b", -7))).isOne();
    for (int n = 1; n < 40; n++) {
      channels.change(ORDERS, tuple(n), -1, Position.getDefaultInstance());
    }
    assertThat(entriesOf(Tables.INDEXES)).isEmpty();
  }

  @Test
  void theIndexesAcrossKeysAreLoadedOnDemandAndLeaveTheirCache() {
    var queries = new ArrayList<Query>();
    for (int name = 0; name < 50; name++) {
      var pattern = where(Limits.channel("orders" + name, "k"), "a", 1).toBuilder();
      pattern.getConditionsBuilder(0).addAllPath(Collections.nCopies(5_000, "a"));
      queries.add(Query.newBuilder().setPattern(pattern).setEveryKey(true).build());
      channels.extend(SortedTuples.stepFor(queries.getLast()));
    }
    channels = new Channels(store, Channels.USUAL_CAPACITY);

    for (int round = 0; round < 2; round++) {
      for (var query : queries) {
        long before = store.work();
        assertThat(channels.sorted.canList(query)).isTrue();
        assertThat(channels.sorted.canList(query)).isTrue();
        assertThat(store.work() - before).isOne();
      }
    }
  }

  @Test
  void theCacheKeepsWithinItsPartOfTheNodesShare() {
    channels.limitCache(() -> 1);
    fill(ORDERS);
    fill(Limits.channel("orders", "other"));
    assertThat(entriesOf(Tables.CHANNELS)).hasSize(1);
  }

  /** A changed channel reaches the store before a save only if it has left the cache. */
  @Test
  void channelsWithLargeCountersLeaveTheCacheLongBeforeItIsFull() {
    for (int key = 0; key < 100; key++) {
      var channel = Limits.channel("orders", "k" + key);
      fill(channel);
      channels.extend(channels.lackingCounter(where(channel, LONG_NAME.repeat(10), 1)));
    }
    assertThat(entriesOf(Tables.CHANNELS).size()).isGreaterThan(90);
    assertThat(channels.total(Limits.channel("orders", "k0"))).isEqualTo(40);
  }

  @Test
  void soDoChannelsInWhichManyValuesWereLookedUp() {
    for (int key = 0; key < 200; key++) {
      var channel = Limits.channel("orders", "k".repeat(1_000) + key);
      fill(channel);
      channels.extend(channels.lackingIndex(where(channel, "a", 1), true));
      for (int value = 0; value < 64; value++) {
        assertThat(channels.count(where(channel, "a", value))).isEqualTo(value < 40 ? 1 : 0);
      }
    }
    assertThat(entriesOf(Tables.CHANNELS).size()).isGreaterThan(100);
  }

  @Test
  void tenThousandChannelsOfStockStayCachedAndAHundredThousandDoNot() {
    var unit = ByteString.copyFromUtf8("{}");
    for (int key = 0; key < 100_000; key++) {
      channels.change(Limits.channel("stock", "k" + key), unit, 1, Position.getDefaultInstance());
      if (key == 10_000) {
        assertThat(entriesOf(Tables.CHANNELS)).isEmpty();
      }
    }
    assertThat(entriesOf(Tables.CHANNELS).size()).isGreaterThan(80_000);
  }

  private void fill(ChannelId channel) {
    for (int n = 0; n < 40; n++) {
      channels.change(channel, tuple(n), 1, Position.getDefaultInstance());
    }
  }

  private void index(String field) {
    channels.extend(ExtendIndex.newBuilder().setChannel(ORDERS).addPath(field).build());
  }

  private StoredChannel record() {
    var bytes = store.get(Tables.within(Tables.CHANNELS, ORDERS).bytes());
    return Stored.parse(StoredChannel.parser(), bytes);
  }

  private List<byte[]> entriesOf(Key table) {
    var keys = new ArrayList<byte[]>();
    store.scan(table.bytes(), table.end(), (key, _) -> keys.add(key));
    return keys;
  }

  private static ByteString tuple(int n) {
    return ByteString.copyFromUtf8("{\"a\":" + n + ",\"b\":" + -n + "}");
  }

  private static Pattern where(ChannelId channel, String field, int value) {
    var match = ByteString.copyFromUtf8("{\"" + field + "\":" + value + "}");
    return Patterns.ofMatch(channel, Json.parse(match));
  }
}
