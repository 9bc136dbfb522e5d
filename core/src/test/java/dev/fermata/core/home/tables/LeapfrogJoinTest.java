package dev.fermata.core.home.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LeapfrogJoinTest {
  private static final class CountingStore implements Store {
    final TreeMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    int read;

    @Override
    public byte @Nullable [] get(byte[] key) {
      return entries.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      entries.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      entries.remove(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
      for (var entry : entries.subMap(from, to).entrySet()) {
        read++;
        if (!visitor.visit(entry.getKey(), entry.getValue())) {
          return;
        }
      }
    }
  }

  /** Checks the join of such lists, and returns how many entries each of its pages has read. */
  private static List<Integer> join(int lists, int numbers, BiPredicate<Integer, Long> has) {
    var store = new CountingStore();
    var keys = IntStream.range(0, lists).mapToObj(i -> Key.of(1).and("list" + i)).toList();
    var inAll = new ArrayList<Long>();
    for (long number = 0; number < numbers; number++) {
      int before = store.entries.size();
      for (int list = 0; list < lists; list++) {
        if (has.test(list, number)) {
          store.put(keys.get(list).and(number).bytes(), new byte[0]);
        }
      }
      if (store.entries.size() == before + lists) {
        inAll.add(number);
      }
    }

    var first = keys.getFirst();
    var found = new ArrayList<Long>();
    var costs = new ArrayList<Integer>();
    for (var from = first.bytes(); from != null; store.read = 0) {
      var last =
          LeapfrogJoin.scan(
              store,
              keys,
              from,
              first.and(Long.MAX_VALUE).end(),
              (key, _) -> found.add(first.partsAfter(key).number()));
      from = last == null ? null : Arrays.copyOf(last, last.length + 1);
      costs.add(store.read);
    }
    assertThat(found).isEqualTo(inAll);
    return costs;
  }

  @Test
  void itsPagesHaveExactlyWhatIsInAllLists() {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      var densities = random.doubles(random.nextInt(1, 5)).toArray();
      var _ =
          join(
              densities.length,
              random.nextInt(2_000),
              (list, _) -> random.nextDouble() < densities[list]);
    }
  }

  @Test
  void theShortestListSetsTheCostWhereverItStands() {
    assertThat(join(2, 50_000, (list, number) -> list == 0 || number % 5_000 == 0))
        .singleElement()
        .matches(read -> read < 200);
    assertThat(join(2, 50_000, (list, number) -> list == 1 || number % 5_000 == 0))
        .singleElement()
        .matches(read -> read < 200);
  }

  @Test
  void longListsWithNothingInCommonAreReadInBoundedPages() {
    assertThat(join(2, 50_000, (list, number) -> number % 2 == list))
        .allMatch(read -> read < 1_000);
  }
}
