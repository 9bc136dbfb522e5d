package dev.fermata.continuations.codec;

import java.util.HashMap;
import java.util.Map;

/**
 * Translates between the Java names of the host's classes and the names that checkpoints have for
 * them. Any other name stays as it is.
 */
final class ClassTable {
  private final Map<String, String> stored = new HashMap<>();
  private final Map<String, String> inJava = new HashMap<>();

  ClassTable(Map<String, Class<?>> byStoredName) {
    byStoredName.forEach(
        (name, type) -> {
          inJava.put(name, type.getName());
          if (stored.put(type.getName(), name) != null) {
            throw new IllegalArgumentException(type + " has two stored names");
          }
        });
  }

  String storedName(String javaName) {
    return translate(javaName, stored);
  }

  String javaName(String storedName) {
    return translate(storedName, inJava);
  }

  /** An array's name, such as {@code [[La.B;}, holds that of its elements. */
  private static String translate(String name, Map<String, String> names) {
    if (!name.endsWith(";")) {
      return names.getOrDefault(name, name);
    }
    int from = name.indexOf('L') + 1;
    return name.substring(0, from)
        + translate(name.substring(from, name.length() - 1), names)
        + ";";
  }
}
