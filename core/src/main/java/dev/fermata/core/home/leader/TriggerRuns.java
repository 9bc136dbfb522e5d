package dev.fermata.core.home.leader;

import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Tells a home which runs a trigger has on its list. */
public interface TriggerRuns {
  /**
   * Calls back with their ids, as of some moment after this call, or with nothing if they cannot be
   * read now.
   */
  void read(String trigger, Consumer<Optional<Set<String>>> then);
}
