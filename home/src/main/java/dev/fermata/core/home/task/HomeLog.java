package dev.fermata.core.home.task;

import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import java.util.function.Consumer;

/** The shard's log, as a home's leader uses it during one term. */
public interface HomeLog {
  void propose(HomeCommand command, Consumer<HomeResponse> applied);

  default void propose(HomeCommand command) {
    propose(command, _ -> {});
  }

  /**
   * Proposes a command that is not urgent. The command keeps its place in the order, but waits a
   * few milliseconds to share a replicated write with others.
   *
   * @return the shard time at which the command will be applied
   */
  long proposeBatched(HomeCommand command, Consumer<HomeResponse> applied);

  /** Proposes a command at once, unless an urgent one whose write it can share is likely soon. */
  default void proposeLazily(HomeCommand command, Consumer<HomeResponse> applied) {
    propose(command, applied);
  }

  /**
   * Calls back once a quorum has confirmed that this replica still led after the call, as in Raft's
   * read index.
   */
  void confirm(Runnable confirmed);

  /** The current shard time, in which all deadlines are expressed. */
  long now();

  /** The shard time at which the last applied command was proposed. */
  long lastAppliedStamp();
}
