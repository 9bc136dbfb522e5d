package dev.fermata.core.home.task;

import dev.fermata.core.schema.Position;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a home about triggers. Each method calls back with what was so at some moment after its
 * call, or with nothing if that cannot be read now. All names are stored names.
 */
public interface TriggerRuns {
  /**
   * The ids on a list, and the position of the read if the list is in the space.
   *
   * @param open whether it is that of a parent which has not ended, and so may yet list any
   */
  record Listed(Set<String> ids, @Nullable Position at, boolean open) {
    public Listed(Set<String> ids, @Nullable Position at) {
      this(ids, at, false);
    }
  }

  /** The runs on a trigger's list, which are the only ones that may start. */
  void read(String trigger, Consumer<Optional<Listed>> then);

  /** Those of these runs that it has taken off that list, and whose endings it still awaits. */
  void readSetAside(String trigger, List<String> runs, Consumer<Optional<Set<String>>> then);

  /** The channels from which any consumer or expiry takes. */
  void readSources(Consumer<Optional<Set<String>>> then);
}
