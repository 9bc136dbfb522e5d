package dev.fermata.core.shard;

import dev.fermata.core.port.Store;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard's store, which tells a copy in progress of each key that is written. */
final class ObservedStore implements Store {
  private final Store store;
  @Nullable Consumer<byte[]> observer;

  ObservedStore(Store store) {
    this.store = store;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return store.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    store.put(key, value);
    written(key);
  }

  @Override
  public void delete(byte[] key) {
    store.delete(key);
    written(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    store.scan(from, to, visitor);
  }

  @Override
  public void audit(Runnable check) {
    store.audit(check);
  }

  @Override
  public Frozen freeze() {
    return store.freeze();
  }

  private void written(byte[] key) {
    if (observer != null) {
      observer.accept(key);
    }
  }
}
