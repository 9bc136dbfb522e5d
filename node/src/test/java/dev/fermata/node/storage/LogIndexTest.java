package dev.fermata.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.node.storage.LogSegment.Location;
import dev.fermata.replication.disk.Change;
import dev.fermata.replication.store.Keys;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the index with a plain sorted map, under appends, rewrites, trims and losses. */
class LogIndexTest {
  private static final int GROUPS = 5;

  private record Place(LogSegment segment, long frameAt, int change, int bytes) {}

  private final LogIndex index = new LogIndex();
  private final NavigableMap<byte[], Place> model = new TreeMap<>(Arrays::compareUnsigned);
  private final List<LogSegment> segments = new ArrayList<>();
  private final long[] lastIndexes = new long[GROUPS];

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void itAgreesWithASortedMap(long seed) {
    var random = new SplittableRandom(seed);
    int mostKeys = 0;
    for (int frame = 0; frame < 6_000; frame++) {
      if (frame % 500 == 0) {
        segments.add(LogSegment.create(Path.of("log"), segments.size()));
        index.add(segments.getLast());
        checkAll();
      }
      var changes = new ArrayList<Change>();
      for (int left = random.nextInt(1, 6); left > 0; left--) {
        changes.add(someChange(random));
      }
      apply(frame, changes);
      if (random.nextInt(100) == 0) {
        lose(segments.getLast(), frame - random.nextInt(3));
      }
      var key = someKey(random);
      assertThat(placeOf(index.get(key))).isEqualTo(model.get(key));
      var ceiling = model.ceilingEntry(key);
      assertThat(placeOf(index.ceiling(key)))
          .isEqualTo(ceiling == null ? null : ceiling.getValue());
      mostKeys = Math.max(mostKeys, model.size());
    }
    checkAll();
    assertThat(mostKeys).as("enough for many leaves").isGreaterThan(1_000);

    apply(6_000, List.of(new Change.DeleteRange(new byte[0], Keys.head(GROUPS))));
    assertThat(index.ceiling(new byte[0])).isNull();
    checkAll();
  }

  private Change someChange(SplittableRandom random) {
    int kind = random.nextInt(1_000);
    int group = random.nextInt(GROUPS);
    var value = new byte[random.nextInt(20)];
    if (kind < 700) {
      return new Change.Put(Keys.of(group, ++lastIndexes[group]), value);
    } else if (kind < 900) {
      return new Change.Put(someKey(random), value);
    } else if (kind < 992) {
      return new Change.Delete(someKey(random));
    } else if (kind < 999) {
      long upTo = random.nextLong(lastIndexes[group] + 1);
      return new Change.DeleteRange(Keys.of(group, 1), Keys.of(group, upTo));
    }
    return new Change.DeleteRange(someKey(random), someKey(random));
  }

  private byte[] someKey(SplittableRandom random) {
    int group = random.nextInt(GROUPS);
    var key = Keys.of(group, random.nextLong(lastIndexes[group] + 2));
    return random.nextInt(8) == 0 ? Arrays.copyOf(key, random.nextInt(key.length + 3)) : key;
  }

  private void apply(long frameAt, List<Change> changes) {
    index.apply(segments.getLast(), frameAt, changes);
    for (int i = 0; i < changes.size(); i++) {
      switch (changes.get(i)) {
        case Change.Put put ->
            model.put(put.key(), new Place(segments.getLast(), frameAt, i, LogFrame.bytesOf(put)));
        case Change.Delete(var key) -> model.remove(key);
        case Change.DeleteRange(var from, var to) -> {
          if (Arrays.compareUnsigned(from, to) < 0) {
            model.subMap(from, to).clear();
          }
        }
      }
    }
  }

  private void lose(LogSegment segment, long frameAt) {
    var lost =
        model.entrySet().stream()
            .filter(it -> it.getValue().segment().equals(segment))
            .filter(it -> it.getValue().frameAt() == frameAt)
            .map(it -> it.getKey())
            .toList();
    assertThat(index.lose(segment, frameAt)).containsExactlyInAnyOrderElementsOf(lost);
    lost.forEach(model::remove);
  }

  private void checkAll() {
    var keys = new ArrayList<byte[]>();
    for (var at = index.ceiling(new byte[0]);
        at != null;
        at = index.ceiling(EmptyRanges.after(at.key))) {
      keys.add(at.key);
    }
    assertThat(Arrays.deepEquals(keys.toArray(), model.keySet().toArray())).isTrue();
    for (var segment : segments) {
      long liveBytes = 0;
      Location at;
      for (int i = 0; (at = index.locationIn(segment, i)) != null; i++) {
        boolean isCurrent = Objects.equals(placeOf(at), model.get(at.key));
        assertThat(index.isLive(at)).isEqualTo(isCurrent);
        liveBytes += isCurrent ? at.bytes : 0;
      }
      assertThat(index.liveBytes(segment)).isEqualTo(liveBytes);
    }
  }

  private static @Nullable Place placeOf(@Nullable Location at) {
    return at == null ? null : new Place(at.segment, at.frameAt, at.change, at.bytes);
  }
}
