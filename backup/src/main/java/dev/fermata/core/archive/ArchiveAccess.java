package dev.fermata.core.archive;

import dev.fermata.core.port.ObjectStores;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * How one leader uses an archive from its loop. Nothing calls back once it is closed.
 *
 * <p>Invariant: work counts as done only if the cluster's archive is still there after it. A bucket
 * that was emptied, or a folder whose volume is not mounted, takes writes like any other.
 */
final class ArchiveAccess {
  private final ObjectStores stores;
  private final Supplier<String> cluster;

  /** Where the last work found the archive, or "". Anywhere else it is also looked for first. */
  private String foundAt = "";

  private boolean closed;

  ArchiveAccess(ObjectStores stores, Supplier<String> cluster) {
    this.stores = stores;
    this.cluster = cluster;
  }

  <T> void use(String url, Function<Archive, T> work, Consumer<T> then, Consumer<String> failed) {
    var owner = cluster.get();
    boolean looksFirst = !url.equals(foundAt);
    stores.use(
        url,
        store -> {
          var archive = new Archive(store);
          if (looksFirst) {
            archive.requireOwner(owner);
          }
          T result = work.apply(archive);
          archive.requireOwner(owner);
          return result;
        },
        whileOpen(
            result -> {
              foundAt = url;
              then.accept(result);
            }),
        whileOpen(
            why -> {
              foundAt = "";
              failed.accept(why);
            }));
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
