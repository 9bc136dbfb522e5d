package dev.fermata.core.workflow;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Ruling;
import java.util.List;

/** Why an execution stopped running. */
public sealed interface Pause {
  /**
   * The workflow needs these pages of the space, and does nothing else until it has them. It may be
   * given any number of them, in order, and then asks for the rest.
   */
  record Reading(List<Find> finds) implements Pause {
    public Find find() {
      return finds.getFirst();
    }
  }

  /** The slice is used up. The workflow can continue once its progress is drained. */
  record Yielded() implements Pause {}

  /** The workflow was asked to yield in the middle of a slice. It only needs to be run again. */
  record Preempted() implements Pause {}

  /**
   * Every branch waits.
   *
   * @param blockedOn claims of which one becomes false when a branch blocked on the space can
   *     continue
   */
  record Waiting(List<Claim> blockedOn) implements Pause {}

  /** The run holds a yes that has been released, and must be rewound to before this event. */
  record Rewinding(long event) implements Pause {}

  /** A {@link Review} has come to its decision. */
  record Ruled(Ruling ruling) implements Pause {}

  /** The program returned: these deltas are to be committed, if its claims hold. */
  record Returned(Ending ending, List<Delta> deltas) implements Pause {}

  /** The program aborted or was stopped. The abort is final if its claims hold. */
  record Aborted(Ending ending) implements Pause {}
}
