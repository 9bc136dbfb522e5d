package dev.fermata.api;

import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;

/** What a {@link Match} found: the tuples for each part of the alternative that was chosen. */
public record Matched(List<Part<?>> parts) {
  public record Part<T extends Record>(Match.Want<T> want, List<Copies<T>> found) {}

  /** Whether this take or read was part of the chosen alternative. */
  public boolean has(Match.Want<?> want) {
    return parts.stream().anyMatch(part -> part.want().equals(want));
  }

  /** The tuple that it found, or the first of them. */
  public <T extends Record> T get(Match.Want<T> want) {
    var found = all(want);
    if (found.isEmpty()) {
      throw new NoSuchElementException("Another alternative was chosen. Ask has() first.");
    }
    return found.get(0).tuple();
  }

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
