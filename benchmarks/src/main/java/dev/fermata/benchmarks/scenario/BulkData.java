package dev.fermata.benchmarks.scenario;

import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.client.Transaction;
import java.util.Base64;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Large tuples that do not compress, one to a key, whose right content is always known. */
final class BulkData {
  static final int TUPLE_BYTES = 256_000;

  private record Tuple(int version, String text) {}

  private final Client client;
  private final String channel;
  private final AtomicInteger keys = new AtomicInteger();

  /** For each key that has a tuple and is not being rewritten. */
  private final Map<Integer, Integer> versions = new ConcurrentHashMap<>();

  BulkData(Client client, String channel) {
    this.client = client;
    this.channel = channel;
  }

  int size() {
    return keys.get();
  }

  void add() {
    write(keys.getAndIncrement(), 1, new Transaction());
  }

  /** Replaces a key's tuple by its next version, unless another thread is doing that. */
  void rewrite(int key) {
    var old = versions.remove(key);
    if (old != null) {
      write(key, old + 1, new Transaction().take(channel, "k" + key, Map.of(), 1));
    }
  }

  boolean readsBack(int key) {
    var rows = client.read(Query.of(channel, "k" + key)).results().getFirst();
    return rows.size() == 1
        && rows.getFirst().count() == 1
        && rows.getFirst()
            .tuple()
            .path("text")
            .asText()
            .equals(text(key, versions.getOrDefault(key, 0)));
  }

  private void write(int key, int version, Transaction change) {
    var id = "%s-%d-%d".formatted(channel, key, version);
    var status =
        client.transact(
            id, change.put(channel, "k" + key, new Tuple(version, text(key, version)), 1));
    if (!status.committed()) {
      throw new IllegalStateException(id + " did not commit: " + status);
    }
    versions.put(key, version);
  }

  private static String text(int key, int version) {
    byte[] bytes = new byte[TUPLE_BYTES / 4 * 3];
    new SplittableRandom(((long) key << Integer.SIZE) + version).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
