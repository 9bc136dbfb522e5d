package dev.fermata.core.shard;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.CopyProgress;
import dev.fermata.core.schema.CopyStep;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** The replicated state of a new shard while a {@link CopySource} fills its store. */
final class CopyTarget {
  /** The first key that is copied. Earlier keys are local to the shard, such as its clock. */
  static final byte[] FIRST_KEY = {0x10};

  static final byte[] END_OF_KEYS = {(byte) 0xff};

  /**
   * An empty store, on which the space and the home are built during a copy or a restore, since a
   * partial copy is inconsistent.
   */
  static final Store EMPTY =
      new Store() {
        @Override
        public byte @Nullable [] get(byte[] key) {
          return null;
        }

        @Override
        public void put(byte[] key, byte[] value) {}

        @Override
        public void delete(byte[] key) {}

        @Override
        public void scan(byte[] from, byte[] to, Visitor visitor) {}
      };

  private static final byte[] PROGRESS = {0x0c};
  private static final int CLEARED_AT_ONCE = 256;

  private final Store store;

  CopyTarget(Store store) {
    this.store = store;
  }

  boolean isLoading() {
    return store.get(PROGRESS) != null;
  }

  boolean hasLoaded(CopyProgress needed) {
    var stored = store.get(PROGRESS);
    if (stored == null) {
      return false;
    }
    var progress = Stored.parse(CopyProgress.parser(), stored);
    return progress.getCopy() >= needed.getCopy() && progress.getSteps() >= needed.getSteps();
  }

  /** Applies a step if it is the next one of the latest copy, and returns that copy's progress. */
  CopyProgress apply(CopyStep step) {
    var stored = store.get(PROGRESS);
    var progress =
        stored == null
            ? CopyProgress.newBuilder()
            : Stored.parse(CopyProgress.parser(), stored).toBuilder();
    if (step.getCopy() > progress.getCopy() && step.getSequence() == 0) {
      progress.setCopy(step.getCopy()).setSteps(0).setClearFrom(ByteString.copyFrom(FIRST_KEY));
    }
    if (step.getCopy() == progress.getCopy() && step.getSequence() == progress.getSteps()) {
      if (!progress.getClearFrom().isEmpty()) {
        progress.setClearFrom(clear(progress.getClearFrom().toByteArray()));
      } else {
        write(step);
      }
      store.put(PROGRESS, progress.setSteps(progress.getSteps() + 1).build().toByteArray());
    }
    return progress.build();
  }

  void finish() {
    store.delete(PROGRESS);
  }

  private void write(CopyStep step) {
    for (var entry : step.getEntries().getEntriesList()) {
      if (entry.hasValue()) {
        store.put(entry.getKey().toByteArray(), entry.getValue().toByteArray());
      } else {
        store.delete(entry.getKey().toByteArray());
      }
    }
  }

  /**
   * Deletes a batch of keys. Returns the key at which to continue, or an empty one if all are
   * deleted.
   */
  private ByteString clear(byte[] from) {
    var keys = new ArrayList<byte[]>();
    store.scan(from, END_OF_KEYS, (key, _) -> keys.add(key) && keys.size() < CLEARED_AT_ONCE);
    keys.forEach(store::delete);
    return keys.size() < CLEARED_AT_ONCE ? ByteString.EMPTY : ByteString.copyFrom(keys.getLast());
  }
}
