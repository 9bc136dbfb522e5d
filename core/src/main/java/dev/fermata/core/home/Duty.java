package dev.fermata.core.home;

import dev.fermata.core.journal.Workflow;

/** Something that a home's leader does for its workflows. */
interface Duty {
  /** The workflow has changed, or was found active by a new leader. */
  void attend(Workflow workflow);

  /** Called about ten times a second. */
  default void tick() {}

  /** This replica no longer leads. */
  default void close() {}
}
