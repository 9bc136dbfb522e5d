package dev.fermata.core.workflow;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Find;
import java.util.List;

/** Why an execution stopped running. */
public sealed interface Pause {
  /** It needs this page of the space, and does nothing else until it has it. */
  record Looking(Find find) implements Pause {}

  /** Its slice is used up. It can go on once its progress is drained. */
  record Yielded() implements Pause {}

  /** It was asked to let go of the thread in the middle of a slice. Just run it again. */
  record Preempted() implements Pause {}

  /**
   * Every branch waits.
   *
   * @param blockedOn one of these turns false when a branch that is blocked on the space could go
   *     on
   */
  record Waiting(List<Claim> blockedOn) implements Pause {}

  /** The program returned: these deltas are to be committed, if its claims hold. */
  record Returned(Ending ending, List<Delta> deltas) implements Pause {}

  /** The program gave up or was stopped. That stands, if its claims hold. */
  record Aborted(Ending ending) implements Pause {}
}
