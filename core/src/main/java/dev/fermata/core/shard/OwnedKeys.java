package dev.fermata.core.shard;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.CopiedEntry;
import dev.fermata.core.schema.CopyProgress;
import dev.fermata.core.schema.Ownership;
import dev.fermata.core.schema.SplitImage;
import dev.fermata.core.tuple.Namespace;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The replicated record of which keys a shard owns. A shard that has never taken part in a split
 * has no record, since every shard map routes the same keys to it.
 */
final class OwnedKeys {
  private static final byte[] KEY = {0x6f};

  private final Store store;
  private final int shard;
  private @Nullable Ownership ownership;

  OwnedKeys(Store store, int shard) {
    this.store = store;
    this.shard = shard;
    this.ownership = read(store::get, shard);
  }

  static @Nullable Ownership read(Function<byte[], byte @Nullable []> store, int shard) {
    var bytes = store.apply(KEY);
    var stored = bytes == null ? null : Stored.parse(Ownership.parser(), bytes);
    // Ignore the parent's record, which is copied with the rest of its store.
    return stored != null && stored.getShard() == shard ? stored : null;
  }

  /** The number of shards just after this shard's last split, or 0 if it has had none. */
  int shards() {
    return ownership == null ? 0 : ownership.getShards();
  }

  /** What the new shard of its last split had loaded by then. */
  CopyProgress copied() {
    return ownership == null ? CopyProgress.getDefaultInstance() : ownership.getCopied();
  }

  /** The archive's image of the new shard of its last split, or the default instance. */
  SplitImage imageOfChild() {
    return ownership == null ? SplitImage.getDefaultInstance() : ownership.getImageOfChild();
  }

  /** What {@link #split} stores. */
  static CopiedEntry entryAfterSplit(Ownership half) {
    var value = half.toBuilder().setSweepFrom(SplitCleaner.FIRST_KEY).build().toByteString();
    return CopiedEntry.newBuilder().setKey(ByteString.copyFrom(KEY)).setValue(value).build();
  }

  boolean owns(String key) {
    return ownership == null || ownsHash(Groups.hash(key));
  }

  boolean ownsHash(long hash) {
    return ownership == null
        || new ShardMap(ownership.getInitialShards(), ownership.getShards()).shardOfHash(hash)
            == shard;
  }

  boolean isHomeOf(String workflow) {
    return owns(Namespace.localName(workflow));
  }

  /**
   * Whether a workflow that is found in the store belongs to this shard. Once the sweep is over,
   * all do.
   */
  boolean ownsStored(String workflow) {
    return sweepFrom().isEmpty() || isHomeOf(workflow);
  }

  /**
   * The key at which the sweep continues. It is empty if the store has none of the other half's
   * data.
   */
  ByteString sweepFrom() {
    return ownership == null ? ByteString.EMPTY : ownership.getSweepFrom();
  }

  void split(Ownership half) {
    write(half.toBuilder().setSweepFrom(SplitCleaner.FIRST_KEY));
  }

  void sweptUpTo(ByteString next) {
    if (ownership != null) {
      write(ownership.toBuilder().setSweepFrom(next));
    }
  }

  private void write(Ownership.Builder next) {
    ownership = next.build();
    store.put(KEY, ownership.toByteArray());
  }
}
