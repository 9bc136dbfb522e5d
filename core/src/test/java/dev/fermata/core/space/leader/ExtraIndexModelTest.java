package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Position;
import dev.fermata.core.space.channel.Channels;
import dev.fermata.core.space.channel.ExtraIndex;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Extra indexes replace each other at random, also halfway, while tuples come and go. The second
 * replica is loaded from its store before every step.
 */
class ExtraIndexModelTest {
  private static final ChannelId JOBS = Messages.pattern("jobs", "*").getChannel();

  private final CountingStore firstStore = new CountingStore();
  private final CountingStore secondStore = new CountingStore();
  private final Channels first = new Channels(firstStore, 2);
  private final List<Integer> jobs = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void countsStayRightAndReplicasStoreTheSameEntries(long seed) {
    var random = new Random(seed);
    int next = 0;
    while (next < 100) {
      put(next++);
    }
    for (int field = 0; field < 24; field++) {
      extend(step("taken" + field));
    }
    var step = step("f2").setExtraPlace(0);
    int timesComplete = 0;
    for (int i = 0; i < 2_000; i++) {
      switch (random.nextInt(8)) {
        case 0 -> step = step("f" + random.nextInt(2, 6)).setExtraPlace(random.nextInt(2));
        case 1, 2 -> {
          change(jobs.remove(random.nextInt(jobs.size())), -1);
          put(next++);
        }
        default -> extend(step.setMaxTuples(random.nextInt(1, 80)).setMaxBytes(1 << 20));
      }
      int divisor = random.nextInt(2, 6);
      assertThat(first.count(Messages.pattern("jobs", "~{'f%d':1}".formatted(divisor))))
          .isEqualTo(jobs.stream().filter(n -> n % divisor == 1).count());
      timesComplete += first.extraIndexes(JOBS).stream().anyMatch(ExtraIndex::isComplete) ? 1 : 0;
    }
    assertThat(timesComplete).isGreaterThan(200);
    assertThat(entries(firstStore)).isNotEmpty().isEqualTo(entries(secondStore));

    jobs.forEach(n -> change(n, -1));
    assertThat(entries(firstStore)).isEmpty();
  }

  private static ExtendIndex.Builder step(String field) {
    return ExtendIndex.newBuilder().setChannel(JOBS).addPath(field);
  }

  private void put(int n) {
    jobs.add(n);
    change(n, 1);
  }

  private void change(int n, long change) {
    ByteString job =
        Messages.json(
            "{'n':%d,'f2':%d,'f3':%d,'f4':%d,'f5':%d}".formatted(n, n % 2, n % 3, n % 4, n % 5));
    first.change(JOBS, job, change, Position.getDefaultInstance());
    var second = new Channels(secondStore, 2);
    second.change(JOBS, job, change, Position.getDefaultInstance());
    second.save();
  }

  private void extend(ExtendIndex.Builder step) {
    first.extend(step.build());
    var second = new Channels(secondStore, 2);
    second.extend(step.build());
    second.save();
  }

  private static List<String> entries(CountingStore store) {
    var keys = new ArrayList<String>();
    store.scan(
        new byte[] {0x13}, new byte[] {0x14}, (key, _) -> keys.add(HexFormat.of().formatHex(key)));
    return keys;
  }
}
