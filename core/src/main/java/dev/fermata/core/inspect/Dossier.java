package dev.fermata.core.inspect;

import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Incident;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Portrait;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.Reenactment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One workflow as its home has it, with the program that can make sense of that.
 *
 * @param history null once it is purged. It holds the secret from which reply tokens are made
 */
public record Dossier(
    Status status,
    boolean committing,
    List<Incident> incidents,
    List<CallReport> calls,
    @Nullable History history,
    Program program) {

  private static final int MOST_ENTRIES = 1_000;

  /** Runs the program, so this is no work for a lane. Null once the history is purged. */
  public @Nullable Portrait portray() {
    return history == null ? null : Reenactment.of(program, history, MOST_ENTRIES).portrait();
  }
}
