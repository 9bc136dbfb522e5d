package dev.fermata.client.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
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
  private static final Map<Key, JsonNode> STORED = new ConcurrentHashMap<>();
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  private Spellings() {}

  /** Reads a stored tuple as this type. */
  public static <T> T read(JsonNode stored, Class<T> type) {
    T value = JsonValues.fromJson(stored, type);
    for (var gone = COLLECTED.poll(); gone != null; gone = COLLECTED.poll()) {
      STORED.remove((Key) gone);
    }
    if (value instanceof Record && !isFoundAsWritten(value, stored)) {
      STORED.put(new Key(value, COLLECTED), stored.deepCopy());
    }
    return value;
  }

  /** The tuple from which this very record was read, or null if its own JSON finds that. */
  public static @Nullable JsonNode storedFormOf(Record record) {
    return STORED.get(new Key(record, null));
  }

  private static boolean isFoundAsWritten(Object record, JsonNode stored) {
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
    return stored != null
        && CanonicalText.of(written, false).equals(CanonicalText.of(stored, false));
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
