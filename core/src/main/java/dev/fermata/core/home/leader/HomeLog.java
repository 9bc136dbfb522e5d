package dev.fermata.core.home.leader;

import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import java.util.function.Consumer;

/** What a home's leader can do with its shard's log, for as long as it leads. */
public interface HomeLog {
  void propose(HomeCommand command, Consumer<HomeResponse> applied);

  default void propose(HomeCommand command) {
    propose(command, _ -> {});
  }

  /**
   * Proposes what nobody is in a hurry for. It keeps its place in the order, but waits a few
   * milliseconds for another command with which to share a replicated write.
   */
  void proposeBatched(HomeCommand command, Consumer<HomeResponse> applied);

  /** Calls back once it is certain that this replica still led after the call. */
  void confirm(Runnable confirmed);

  /** Shard time, which is what deadlines are in. */
  long now();
}
