package dev.fermata.triggers;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a controller knows of all triggers, from the latest look at their definitions.
 *
 * @param isMarked see {@link RestoreMarks}
 * @param unguarded the stored names of the channels that a trigger without that mark reads
 */
record Overview(
    List<Rivals.Rival> consumers, Predicate<Definition> isMarked, Set<String> unguarded) {
  static Overview of(List<Directory.Entry> all, Predicate<Definition> isMarked) {
    var unguarded = new HashSet<String>();
    for (var it : all) {
      var source = it.source();
      if (source != null && !it.definition().deleted() && !isMarked.test(it.definition())) {
        unguarded.add(source.storedChannel(it.namespace()));
      }
    }
    var consumers = all.stream().map(Rivals.Rival::of).filter(Objects::nonNull).toList();
    return new Overview(consumers, isMarked, unguarded);
  }
}
