package dev.fermata.core.home.task;

import dev.fermata.core.home.state.WorkflowState;

/** One of the background jobs of a home's leader. */
public interface LeaderTask {
  /** Called when the workflow has changed, or when a new leader finds it active. */
  void onChange(WorkflowState workflow);

  /** Called about ten times a second. */
  default void tick() {}

  /** This replica no longer leads. */
  default void close() {}
}
