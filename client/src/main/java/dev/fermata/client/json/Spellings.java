package dev.fermata.client.json;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.api.Channel;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the stored JSON of each record that was read from a tuple which Java would spell
 * otherwise, such as a time with {@code .000}. A transaction compares JSON, so only that finds it.
 *
 * <p>An entry lasts as long as its record. Equal records may stand for different tuples, so they
 * are told apart by identity.
 */
public final class Spellings {
  private record Origin(Optional<String> namespace, String channel, String key, JsonNode tuple) {}

  private static final Map<Key, Origin> STORED = new ConcurrentHashMap<>();
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  private Spellings() {}

  /** Reads a stored tuple as its channel's record. */
  public static <T extends Record> T read(Channel<T> channel, JsonNode stored) {
    T value = JsonValues.fromJson(stored, channel.type());
    for (var gone = COLLECTED.poll(); gone != null; gone = COLLECTED.poll()) {
      STORED.remove((Key) gone);
    }
    if (!isFoundAsWritten(value, stored)) {
      STORED.put(
          new Key(value, COLLECTED),
          new Origin(channel.namespace(), channel.name(), channel.key(), stored));
    }
    return value;
  }

  /** The tuple of this channel from which this very record was read, if its own JSON misses it. */
  public static @Nullable JsonNode storedFormOf(Channel<?> channel, Record record) {
    var origin = STORED.get(new Key(record, null));
    return origin != null
            && origin.namespace.equals(channel.namespace())
            && origin.channel.equals(channel.name())
            && origin.key.equals(channel.key())
        ? origin.tuple
        : null;
  }

  /** Whether a match of the record's own JSON finds the tuple. */
  static boolean isFoundAsWritten(Object record, JsonNode stored) {
    try {
      var written = JsonValues.toJson(record).properties();
      return written.isEmpty()
          ? stored.isEmpty()
          : written.stream().allMatch(it -> areEqual(it.getValue(), stored.get(it.getKey())));
    } catch (IllegalArgumentException e) {
      return false; // It can be read, but not written.
    }
  }

  private static boolean areEqual(JsonNode written, @Nullable JsonNode stored) {
    return stored != null && ValueWriter.canonical(written).equals(ValueWriter.canonical(stored));
  }

  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object record, @Nullable ReferenceQueue<Object> queue) {
      super(record, queue);
      hash = System.identityHashCode(record);
    }

    @Override
    public boolean equals(Object other) {
      var record = get();
      return other == this || (record != null && other instanceof Key key && key.refersTo(record));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
