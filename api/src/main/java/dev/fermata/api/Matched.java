package dev.fermata.api;

import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;

/** What a {@link Match} found: the tuples for each part of the alternative that was chosen. */
public record Matched(List<Part<?>> parts) {
  /** One take or read of the chosen alternative, and the tuples that it found. */
  public record Part<T extends Record>(Match.Want<T> want, List<Copies<T>> found) {}

  /** Whether this take or read was part of the chosen alternative. */
  public boolean has(Match.Want<?> want) {
    for (var part : parts) {
      if (part.want().equals(want)) {
        return true;
      }
    }
    return false;
  }

  /** The tuple that it found, or the first of them. */
  public <T extends Record> T get(Match.Want<T> want) {
    var found = all(want);
    if (found.isEmpty()) {
      throw new NoSuchElementException("Another alternative was chosen. Ask has() first.");
    }
    return found.get(0).tuple();
  }

  /** All tuples that this take or read found. It is empty if another alternative was chosen. */
  public <T extends Record> List<Copies<T>> all(Match.Want<T> want) {
    var type = want.pattern().channel().type();
    var all = new ArrayList<Copies<T>>();
    for (var part : parts) {
      if (part.want().equals(want)) {
        part.found().forEach(them -> all.add(new Copies<>(type.cast(them.tuple()), them.count())));
      }
    }
    return all;
  }
}
