package dev.fermata.values;

import java.util.Map;
import java.util.function.Function;

/** The rule for reading the fields of a JSON object as the keys of a map. */
public final class MapKeys {
  private MapKeys() {}

  /**
   * Refuses a key that the map has already. Two names can be read as one key, as "1" and "1.0" are,
   * and one of their values would then be lost.
   *
   * @param refusal makes the caller's exception from the rest of a sentence about the field
   */
  public static void requireNew(
      Map<?, ?> map, Object key, Function<String, ? extends RuntimeException> refusal) {
    if (map.containsKey(key)) {
      throw refusal.apply("is a second spelling of a key");
    }
  }
}
