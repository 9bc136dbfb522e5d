package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.codec.DamagedCheckpointException;
import dev.fermata.continuations.codec.UnsavableException;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Halt;
import dev.fermata.core.schema.Checkpoint;
import dev.fermata.core.schema.Progress;
import org.jspecify.annotations.Nullable;

/** Bounds one run's replay: takes its checkpoints, and has it paused if none can be taken. */
final class Checkpointer {
  /** A slice ends, and a checkpoint is due, after at most this many events. */
  static final int EVENTS = 1_000;

  static final int MAX_UNSAVED_EVENTS = 9 * EVENTS;

  /**
   * In a journal this long, each checkpoint is restored once before it is kept. One that can be
   * saved but not restored would replace a good one, and leave the replay without a bound.
   */
  private static final int TRIED_FROM_EVENTS = 2 * EVENTS;

  /** How often the last attempts come. A prime, so that they meet different waits of a loop. */
  private static final int LAST_ATTEMPTS_EVENTS = 37;

  final int maxBytes;
  private final JournalTail journal;
  private final int interval;
  private Checkpoint last;

  /** The {@link #effort} at which the next one is due. */
  private long due;

  /** Why the last checkpoint could not be taken, if that may pause the workflow. */
  private @Nullable String whyUnsaved;

  /**
   * The events since the checkpoint at which it is then paused: the next multiple of the most. So a
   * workflow that is resumed, or is already long at an upgrade, goes on until the next one.
   */
  private long pauseAt;

  private boolean hadLastChance;

  /** Set once a save has changed the program's objects. This run must not take another step. */
  private @Nullable Stop spoiled;

  /**
   * @param restored is in the state of the last checkpoint
   */
  Checkpointer(Interpreter restored, JournalTail journal, Checkpoint last, int maxBytes) {
    this.journal = journal;
    this.last = last;
    this.maxBytes = maxBytes;
    interval = restored.program().resumesAtEveryWait() ? 1 : EVENTS;
    due = restored.computeUnits() + interval;
    pauseAt = (journal.sinceCheckpoint() / MAX_UNSAVED_EVENTS + 1) * MAX_UNSAVED_EVENTS;
  }

  Checkpoint last() {
    return last;
  }

  /** Returns events plus computation on one scale, since both take time to run and to replay. */
  long effort(Interpreter interpreter) {
    return journal.effort() + interpreter.computeUnits();
  }

  boolean isDue(Interpreter interpreter) {
    return effort(interpreter) >= due;
  }

  void makeDue() {
    due = 0;
  }

  /** The effort at which a new slice ends. A worker that does not drain gets a whole one. */
  long endOfSlice(Interpreter interpreter) {
    return isDue(interpreter) ? effort(interpreter) + interval : due;
  }

  /**
   * Makes a checkpoint due, once, if a pause is near. A run that was just loaded must learn whether
   * it can be saved before it gets there.
   */
  boolean takesLastChance() {
    if (hadLastChance || !isCloseToPause()) {
      return false;
    }
    hadLastChance = true;
    makeDue();
    return true;
  }

  /**
   * The pause of a workflow whose replay would grow without bound, if the time for it has come. Or
   * that of one whose objects a save has changed.
   */
  @Nullable Stop pause() {
    if (spoiled != null) {
      return spoiled;
    }
    if (whyUnsaved == null || journal.sinceCheckpoint() < pauseAt) {
      return null;
    }
    return new Stop(
        Stop.UNSAVABLE,
        ("No checkpoint could be taken in %d events. %s\nNothing was committed or lost. Migrate the"
                + " workflow to a program that does not hold this across its waits, or resume it"
                + " to let it go on for %d more events.")
            .formatted(journal.sinceCheckpoint(), whyUnsaved, MAX_UNSAVED_EVENTS));
  }

  /** Returns whether it took one. Failing only makes a replay longer, since the journal is kept. */
  boolean take(Interpreter interpreter, Progress.Builder progress) {
    due = effort(interpreter) + interval;
    // A checkpoint is known by its position. A transaction has no frames, and a bounded journal.
    // And no checkpoint says that the root has returned.
    if (journal.sinceCheckpoint() == 0
        || !interpreter.program().hasCode()
        || interpreter.returnedRoot() != null
        || spoiled != null) {
      return false;
    }
    whyUnsaved = null;
    try {
      var state = Frames.metered(() -> Checkpoints.save(interpreter));
      if (state.size() > maxBytes) {
        progress.setWarning(
            ("No checkpoint was taken, since the branches hold %d bytes, and this node has room for"
                    + " %d. Keep less across waits, or give the nodes more heap.")
                .formatted(state.size(), maxBytes));
        // A migration has less room than the worker that will run the workflow.
        whyUnsaved = interpreter.ledger().isOnTrial() ? null : progress.getWarning();
        return false;
      }
      if (!isWorthStoring(state)) {
        return false;
      }
      if (journal.length() >= TRIED_FROM_EVENTS) {
        Checkpoints.tryRestoring(interpreter, state);
      }
      last = Checkpoint.newBuilder().setAt(journal.length()).setState(state).build();
    } catch (UnsavableException e) {
      progress.setWarning(String.valueOf(e.getMessage()));
      whyUnsaved = progress.getWarning();
      if (e.hasChangedObjects()) {
        spoiled =
            new Stop(
                Stop.UNSAVABLE,
                whyUnsaved
                    + "\nNothing was committed or lost. Deploy that change, and migrate the workflow.");
      } else if (!e.isTooLarge() && isCloseToPause()) {
        due = Math.min(due, effort(interpreter) + LAST_ATTEMPTS_EVENTS);
      }
      return false;
    } catch (DamagedCheckpointException | Halt e) {
      whyUnsaved = String.valueOf(e.getMessage());
      progress.setWarning(whyUnsaved);
      return false;
    }
    progress.setCheckpoint(last);
    journal.checkpointed();
    pauseAt = MAX_UNSAVED_EVENTS;
    return true;
  }

  /** Spaces out checkpoints in pieces, so that they add no more to the log than whole ones. */
  private boolean isWorthStoring(ByteString state) {
    long intervals = Math.ceilDiv(state.size(), Checkpoints.MAX_BYTES);
    return intervals <= 1 || journal.sinceCheckpoint() >= intervals * interval;
  }

  private boolean isCloseToPause() {
    return journal.sinceCheckpoint() >= pauseAt - EVENTS;
  }
}
