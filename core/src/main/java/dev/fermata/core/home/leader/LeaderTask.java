package dev.fermata.core.home.leader;

import dev.fermata.core.home.state.WorkflowState;

/** Something that a home's leader does for its workflows. */
interface LeaderTask {
  /** The workflow has changed, or was found active by a new leader. */
  void onChange(WorkflowState workflow);

  /** Called about ten times a second. */
  default void tick() {}

  /** This replica no longer leads. */
  default void close() {}
}
