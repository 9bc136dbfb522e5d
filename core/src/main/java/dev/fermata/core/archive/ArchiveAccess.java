package dev.fermata.core.archive;

import dev.fermata.core.port.ObjectStores;
import java.util.function.Consumer;
import java.util.function.Function;

/** How one leader uses an archive from its loop. Nothing calls back once it is closed. */
final class ArchiveAccess {
  private final ObjectStores stores;
  private boolean closed;

  ArchiveAccess(ObjectStores stores) {
    this.stores = stores;
  }

  <T> void use(String url, Function<Archive, T> work, Consumer<T> then, Consumer<String> failed) {
    stores.use(url, store -> work.apply(new Archive(store)), whileOpen(then), whileOpen(failed));
  }

  <T> Consumer<T> whileOpen(Consumer<T> callback) {
    return value -> {
      if (!closed) {
        callback.accept(value);
      }
    };
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
  }
}
