package dev.fermata.core.port;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Named objects that outlive the cluster, such as those of an S3 bucket. A name is made of letters,
 * digits, '-' and '.', in parts with '/' between them.
 *
 * <p>Each operation is atomic and linearizable, and a write is durable when it returns. Each
 * blocks, so a loop uses a store through {@link ObjectStores}. Any thread may call it, and any call
 * may throw {@link Unavailable}.
 */
public interface ObjectStore {
  /** The store did not answer, or refused. A write may have taken effect, or may do so later. */
  final class Unavailable extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Unavailable(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  /** An object that must be there is missing, or is not what was written. */
  final class Damaged extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public Damaged(String message) {
      super(message);
    }
  }

  /**
   * What a store itself knows of an object.
   *
   * @param writtenAtMillis by the store's clock
   * @param identity differs in a copy or a replica of the store
   */
  record Stat(long writtenAtMillis, String identity) {}

  byte @Nullable [] get(String name);

  /** Null if there is no such object. It does not judge the content. */
  @Nullable Stat stat(String name);

  /** Writes an object unless there is one of that name, and returns whether it did. */
  boolean create(String name, byte[] content);

  /** Replaces an object if it has the expected content, and returns whether it did. */
  boolean compareAndSet(String name, byte[] expected, byte[] content);

  /**
   * The first names in a folder that sort after the given one, in order, and without the folder's
   * own name. Those of its subfolders are left out.
   */
  List<String> list(String folder, String after, int limit);

  /** Does nothing if there is no such object. */
  void delete(String name);
}
