package dev.fermata.core.workflow;

import dev.fermata.core.workflow.matching.Want;
import java.util.Map;

/**
 * The names under which checkpoints store the interpreter's records and enums. A class may be
 * renamed or moved, as long as its name here stays.
 *
 * <p>Give each new class that a checkpoint can hold a line. Never change or remove a name that a
 * release has stored, or its checkpoints count as damaged. The API's classes need no line, since
 * deployed programs depend on their Java names anyway.
 */
final class StoredNames {
  static final Map<String, Class<?>> ALL =
      Map.ofEntries(
          named("Branch$Saved", Branch.Saved.class),
          named("ChannelTypes", ChannelTypes.class),
          named("Handles$Many", Handles.Many.class),
          named("Handles$One", Handles.One.class),
          named("Inputs$Saved", Inputs.Saved.class),
          named("Interpreter$Bookkeeping", Interpreter.Bookkeeping.class),
          named("Interpreter$Saved", Interpreter.Saved.class),
          named("JoinedFailure$HandedOut", JoinedFailure.HandedOut.class),
          named("Mailroom$Saved", Mailroom.Saved.class),
          named("Outputs$Saved", Outputs.Saved.class),
          named("Past", Past.class),
          named("Pasts$OfChannel", Pasts.OfChannel.class),
          named("Pasts$Renewed", Pasts.Renewed.class),
          named("Pasts$Saved", Pasts.Saved.class),
          named("Queues$Saved", Queues.Saved.class),
          named("Queues$Signal$ChildEnded", Queues.Signal.ChildEnded.class),
          named("Queues$Signal$PrivatePut", Queues.Signal.PrivatePut.class),
          named("Queues$Signal$Staged", Queues.Signal.Staged.class),
          named("RecentDraws", RecentDraws.class),
          named("Reply$Cancelled", Reply.Cancelled.class),
          named("Reply$Failure", Reply.Failure.class),
          named("Reply$Value", Reply.Value.class),
          named("Reporter$Held", Reporter.Held.class),
          named("Reporter$Saved", Reporter.Saved.class),
          named("ReservationChanges$Change", ReservationChanges.Change.class),
          named("ReservationChanges$Saved", ReservationChanges.Saved.class),
          named("ReservedCopies", ReservedCopies.class),
          named("Reservations$Open", Reservations.Open.class),
          named("Reservations$Read", Reservations.Read.class),
          named("Reservations$Saved", Reservations.Saved.class),
          named("Routine$Code", Routine.Code.class),
          named("Routine$TakeFirst", Routine.TakeFirst.class),
          named("RunningFlow", RunningFlow.class),
          named("Tree$Saved", Tree.Saved.class),
          named("Wait$Calling", Wait.Calling.class),
          named("Wait$Closing", Wait.Closing.class),
          named("Wait$Form", Wait.Form.class),
          named("Wait$Joining", Wait.Joining.class),
          named("Wait$Joining$Quorum", Wait.Joining.Quorum.class),
          named("Wait$Matching", Wait.Matching.class),
          named("Wait$Peeking", Wait.Peeking.class),
          named("Wait$ReadingClock", Wait.ReadingClock.class),
          named("Wait$Sleeping", Wait.Sleeping.class),
          named("matching.Want", Want.class),
          named("matching.Want$Verb", Want.Verb.class));

  private StoredNames() {}

  /** Checkpoints once stored Java names. The prefix is part of those, and no longer a package. */
  private static Map.Entry<String, Class<?>> named(String name, Class<?> type) {
    return Map.entry("dev.fermata.core.workflow." + name, type);
  }
}
