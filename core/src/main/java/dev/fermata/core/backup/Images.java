package dev.fermata.core.backup;

import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Command;
import org.jspecify.annotations.Nullable;

/** A shard's store, which shows a backup what changes. Without one it only passes things on. */
public final class Images implements Store {
  final Store store;
  @Nullable Sitting sitting;

  public Images(Store store) {
    this.store = store;
  }

  /** Is told of each command straight after it was applied. */
  public void applied(Command command, Object result) {
    if (sitting != null) {
      sitting.note(command, result);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return store.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    preserve(key);
    store.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    preserve(key);
    store.delete(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    store.scan(from, to, visitor);
  }

  private void preserve(byte[] key) {
    if (sitting != null) {
      sitting.preserve(key);
    }
  }
}
