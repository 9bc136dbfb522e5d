package dev.fermata.core.snapshot;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.KeyRange;
import dev.fermata.core.schema.Page;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One query on one shard. A query of every key visits the shards of the map with which its read
 * began. If one of them has been split since, its parts are read one after another, each from the
 * row that the whole had reached.
 */
final class ShardQuery {
  final int query;

  /**
   * For a query of every key, the number that this shard, or its ancestor, had in the read's first
   * map.
   */
  final int firstMapShard;

  /** The key range that is being read, and the cursor within it. */
  KeyRange range;

  /** The ranges that were split off from the same shard, and are read after this one. */
  List<KeyRange> laterParts;

  @Nullable Page answer;

  /** The latest request of a query that all shards answer together. */
  @Nullable MergedPage merge;

  int askedRows;
  boolean ended;

  ShardQuery(int query, int firstMapShard, List<KeyRange> parts) {
    this.query = query;
    this.firstMapShard = firstMapShard;
    this.range = parts.getFirst();
    this.laterParts = parts.subList(1, parts.size());
  }

  static ShardQuery whole(int query, int shard, int shards) {
    return new ShardQuery(
        query, shard, List.of(KeyRange.newBuilder().setShard(shard).setShards(shards).build()));
  }

  void goOnAfter(ByteString cursor) {
    range = range.toBuilder().setAfter(cursor).build();
  }

  /** The ranges that a newer shard map splits off from this one. */
  List<KeyRange> splitOffBy(ShardMap map) {
    var before = map.withCount(range.getShards());
    var parts = new ArrayList<KeyRange>();
    for (int shard = before.count(); shard < map.count(); shard++) {
      if (before.ancestorOf(shard) == range.getShard()) {
        parts.add(range.toBuilder().setShard(shard).setShards(map.count()).build());
      }
    }
    return parts;
  }

  /** Divides the range according to a newer shard map. */
  void follow(ShardMap map) {
    var parts = splitOffBy(map);
    if (parts.isEmpty()) {
      return;
    }
    range = range.toBuilder().setShards(map.count()).build();
    parts.addAll(laterParts);
    laterParts = parts;
  }
}
