package dev.fermata.core.worker;

import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Position;
import dev.fermata.core.workflow.Program;

/** The endings that a worker, and not a program, gives a workflow. */
final class Endings {
  static final String FORBIDDEN = "forbidden";

  static final Ending OVERFLOW =
      failure("overflow", "A tuple would be counted more than 2^53 times.");

  static final Ending RESERVED =
      failure(Program.RESERVED, "Others have reserved what it takes.").toBuilder()
          .setCause(Ending.Cause.COPIES_RESERVED)
          .build();

  static final Ending TOO_LARGE =
      failure("too-large", "What it staged or asked in one step is over 14 MiB.");
  static final Ending TOO_COSTLY =
      failure(
          "too-costly",
          "Judging what it took, counted and put would hold up a shard. Split it up, or use fewer"
              + " patterns with conditions.");

  static final Ending SNAPSHOT_TOO_OLD =
      failure(
          "snapshot-too-old",
          "This read-only workflow looked at the space after the changes since its snapshot had been"
              + " dropped. Read before you wait, or raise --change-retention.");

  private Endings() {}

  static Ending forbidden(String why) {
    return failure(FORBIDDEN, why + ".");
  }

  static Ending ofBug(RuntimeException bug) {
    return failure("internal-error", "A bug in Fermata stopped this workflow: " + bug);
  }

  static Ending at(Position position, Ending ending) {
    return ending.toBuilder().setPosition(position).build();
  }

  private static Ending failure(String reason, String detail) {
    return Ending.newBuilder()
        .setReason(reason)
        .setDetail(detail + " Nothing was committed.")
        .build();
  }
}
