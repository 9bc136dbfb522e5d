package dev.fermata.continuations.codec;

import dev.fermata.continuations.codec.Shape.Kind;
import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.Live;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Takes apart the {@link Live} entries of one copy. Each is first copied without its map. If the
 * walk reaches that map too, an {@link Attachment} follows. So the entries of a map do not each
 * take the whole map along to their branches.
 */
@SuppressWarnings({"unchecked", "rawtypes"}) // Keys and values are of any type here.
final class LiveEntries {
  record Attachment(Live entry, Map map) {
    void apply() {
      entry.attach(map);
    }
  }

  static final Shape ATTACHMENT =
      Shape.built(
          Attachment.class,
          Kind.MUTABLE,
          it -> Parts.of(it.entry, it.map),
          p -> new Attachment(p.get(0), p.get(1)));

  static final Shape ALONE =
      Shape.built(
          Live.class,
          Kind.MUTABLE,
          it -> Parts.of(it.getKey(), it.getValue()),
          p -> new Live(new LinkedHashMap<>(), p.get(0), p.get(1)));

  private final List<Live> alone = new ArrayList<>(0);

  /** Whether the value is an entry that is to have the shape {@link #ALONE}. */
  boolean takes(Object value) {
    if (value instanceof Live entry
        && (entry.viewed().getClass() == LinkedHashMap.class
            || entry.viewed().getClass() == TreeMap.class)) {
      alone.add(entry);
      return true;
    }
    return false;
  }

  /** Returns what must follow the walk, given which maps it has reached. */
  List<Attachment> attachments(Predicate<Object> isReached) {
    return alone.stream()
        .filter(entry -> isReached.test(entry.viewed()))
        .map(entry -> new Attachment(entry, entry.viewed()))
        .toList();
  }
}
