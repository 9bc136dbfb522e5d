package dev.fermata.core.home.tables;

import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Blocked;
import dev.fermata.core.schema.Conflict;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.WorkflowRecord;
import org.jspecify.annotations.Nullable;

/**
 * Where a workflow stands. Its home keeps the durable phase, and its worker the one that its last
 * accepted append has led to, by the same rule.
 *
 * <pre>
 * Running, Parked   an append    any, by {@link #after}
 * Running, Parked   a pause      Held
 * Held              a resume     Running
 * Committing        a conflict   Running
 * Committing        its commit   Ended
 * any               a cancel     Ended
 * </pre>
 *
 * <p>Invariant: each change raises the workflow's revision. So a worker and a home that agree on
 * the revision agree on the phase.
 */
public sealed interface Phase {
  /** The reason of the pause with which a child starts if another request has its id. */
  String ID_TAKEN = "id-taken";

  Paused MIGRATING =
      Paused.newBuilder()
          .setReason("migrating")
          .setDetail("It is being migrated. If that was interrupted, migrate or resume it.")
          .build();

  /**
   * A worker has more to do.
   *
   * @param conflict what the last attempt to commit has met, until the next append
   */
  record Running(@Nullable Conflict conflict) implements Phase {}

  /**
   * Every branch waits.
   *
   * @param blocked set if one waits for the space
   */
  record Parked(@Nullable Blocked blocked) implements Phase {}

  /** Only the home knows the attempt's id. */
  record Committing(AttemptId attempt, Ending proposed) implements Phase {}

  /** It waits for an operator. Its calls are still sent, answered and timed out. */
  record Held(Paused paused) implements Phase {}

  record Ended(Ending ending) implements Phase {}

  /** Whether a worker may append. */
  default boolean isOpen() {
    return this instanceof Running || this instanceof Parked;
  }

  /**
   * A migration holds the workflow until it has all the pieces of its new checkpoint. It ends a
   * pause, since a run that meets the trouble again is paused again. But no run meets a taken id.
   */
  default Phase after(MigrationVerdict verdict) {
    if (this instanceof Held(var paused) && paused.getReason().equals(ID_TAKEN)) {
      return this;
    } else if (verdict.getCheckpoint().getPiece() + 1 < verdict.getCheckpoint().getPieces()) {
      return new Held(MIGRATING);
    }
    return verdict.getIdle() && equals(new Parked(null)) ? this : new Running(null);
  }

  static Phase after(Append append) {
    if (append.getPartsCount() > 0 || append.hasAttempt()) {
      return new Committing(append.getAttempt(), append.getEnding());
    } else if (append.hasEnding()) {
      return new Ended(append.getEnding());
    } else if (append.hasPaused()) {
      return new Held(append.getPaused());
    } else if (append.hasBlocked()) {
      return new Parked(append.getBlocked());
    }
    return append.getParked() ? new Parked(null) : new Running(null);
  }

  static Phase of(WorkflowRecord record) {
    if (record.getStatus().hasEnding()) {
      return new Ended(record.getStatus().getEnding());
    } else if (record.hasAttempt()) {
      return new Committing(record.getAttempt(), record.getProposed());
    } else if (record.getStatus().hasPaused()) {
      return new Held(record.getStatus().getPaused());
    } else if (record.hasBlocked()) {
      return new Parked(record.getBlocked());
    } else if (record.hasConflict()) {
      return new Running(record.getConflict());
    }
    return record.getParked() ? new Parked(null) : new Running(null);
  }

  /** Writes what the record's status does not say. */
  default void writeTo(WorkflowRecord.Builder record) {
    switch (this) {
      case Running(var conflict) when conflict != null -> record.setConflict(conflict);
      case Parked(var blocked) when blocked != null -> record.setParked(true).setBlocked(blocked);
      case Parked _ -> record.setParked(true);
      case Committing(var attempt, var proposed) ->
          record.setAttempt(attempt).setProposed(proposed);
      case Running _, Held _, Ended _ -> {}
    }
  }
}
