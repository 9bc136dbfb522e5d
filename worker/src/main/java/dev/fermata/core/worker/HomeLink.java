package dev.fermata.core.worker;

import dev.fermata.core.home.tables.Phase;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Wake;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * What a run's home knows of it, and the append that takes it further.
 *
 * <p>Invariant: {@link #revision} is one that the home has had, unless it is that of a start which
 * is only proposed. The home accepts an append only at that very revision.
 */
final class HomeLink {
  private static final Logger PROGRAM_LOG = LoggerFactory.getLogger("dev.fermata.Workflow");

  final PendingAppend pending = new PendingAppend();

  private final String workflow;
  private final Worker worker;
  private String trace = "";
  private long revision;
  private Phase phase = new Phase.Running(null);

  /**
   * That of a start that came ahead of the log, until an append or a load shows what the log has.
   */
  private long startNonce;

  private int appendingBytes;
  private boolean abandoned;

  HomeLink(String workflow, Worker worker) {
    this.workflow = workflow;
    this.worker = worker;
  }

  long revision() {
    return revision;
  }

  Phase phase() {
    return phase;
  }

  /** Whether the run came with its start, and has appended nothing yet. */
  boolean isAtItsStart() {
    return startNonce != 0;
  }

  /** The size of the append that is not answered yet, or 0. */
  int appendingBytes() {
    return appendingBytes;
  }

  /** Goes on from a start or a load. Neither says whether it is parked, so the program runs. */
  void openAt(long newRevision, long newStartNonce, Start start) {
    revision = newRevision;
    startNonce = newStartNonce;
    trace = start.getTrace();
    phase = new Phase.Running(null);
  }

  /** Returns whether the wake reports the conflict that has ended this run's attempt. */
  boolean meetsConflict(Wake wake) {
    if (!(phase instanceof Phase.Committing)
        || wake.getRevision() != revision + 1
        || !wake.hasConflict()) {
      return false;
    }
    revision++;
    phase = new Phase.Running(wake.getConflict());
    return true;
  }

  /** Sends an append and the calls that it is given, and says whether it was accepted. */
  void append(Append piece, Consumer<Boolean> then) {
    var builder = piece.toBuilder().setWorkflow(workflow).setRevision(revision);
    builder.setWorker(worker.router.self()).setStartNonce(startNonce).setSeenInOrder(true);
    builder.setKeepsLogOrder(true);
    pending.moveTo(builder);
    var append = builder.setNonce(worker.loop.random().nextLong() | 1).build();
    appendingBytes = append.getSerializedSize();
    worker.caller.appendAndSend(
        append,
        trace,
        appended -> {
          if (abandoned) {
            worker.chargeOrphan(-appendingBytes);
          }
          appendingBytes = 0;
          if (appended.getAccepted()) {
            accepted(append);
          }
          then.accept(appended.getAccepted());
        });
  }

  /** An append cannot be cancelled, so it stays charged after its run has stopped. */
  void abandon() {
    if (!abandoned && appendingBytes > 0) {
      worker.chargeOrphan(appendingBytes);
      abandoned = true;
    }
  }

  /** This also follows a run's stop, since the order to forget it precedes its last response. */
  private void accepted(Append append) {
    revision++;
    startNonce = 0;
    phase = Phase.after(append);
    for (var line : append.getProgress().getLogList()) {
      PROGRAM_LOG.atLevel(Level.valueOf(line.getLevel())).log("{}: {}", workflow, line.getText());
    }
  }
}
