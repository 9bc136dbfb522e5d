package dev.fermata.core.workflow;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The latest draws of a branch and its ancestors at each site. A call's note lists them, since its
 * request most likely holds no others. Checkpoints hold this record from format 8.
 *
 * @param keys how the draws' keys begin, oldest first
 * @param earlier how many of them came before the branch's last call or fork
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
record RecentDraws(long[] sites, long[] keys, int earlier) {
  static final RecentDraws NONE = new RecentDraws(new long[0], new long[0], 0);

  static final int MAX_DRAWS = 12;

  /** Adds a draw, in place of the earlier ones at its site. */
  RecentDraws with(long site, long key) {
    int[] kept =
        IntStream.range(keys.length == MAX_DRAWS ? 1 : 0, keys.length)
            .filter(i -> i >= earlier || sites[i] != site)
            .toArray();
    return new RecentDraws(
        LongStream.concat(Arrays.stream(kept).mapToLong(i -> sites[i]), LongStream.of(site))
            .toArray(),
        LongStream.concat(Arrays.stream(kept).mapToLong(i -> keys[i]), LongStream.of(key))
            .toArray(),
        (int) Arrays.stream(kept).filter(i -> i < earlier).count());
  }

  RecentDraws afterACallOrFork() {
    return earlier == keys.length ? this : new RecentDraws(sites, keys, keys.length);
  }

  List<Long> asList() {
    return keys.length == 0 ? List.of() : Arrays.stream(keys).boxed().toList();
  }
}
