package dev.fermata.core.home.state;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Agenda;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Blocked;
import dev.fermata.core.schema.Conflict;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Incident;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.LogLine;
import dev.fermata.core.schema.Migrate;
import dev.fermata.core.schema.MigrationFacts;
import dev.fermata.core.schema.PauseWorkflow;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Segment;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.core.workflow.binding.Encoder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of one workflow at its home. A workflow is first running, possibly paused or with an
 * attempt open. Then it has <i>ended</i>, by a commit or an abort. Once its children are started
 * and its detached calls are delivered it is <i>finished</i>, and only waits to be purged.
 */
public final class WorkflowState {
  private static final int REVISION_COUNT_BITS = 16;

  private static final int MAX_INCIDENTS = 32;

  /** What the record keeps of a program's log, for the console. The node's log has all of it. */
  private static final int MAX_LOG_LINES = 20;

  private static final int MAX_LOG_CHARS = 200;

  /** Half a SHA-256 is enough to tell inputs apart. Older records have the whole digest. */
  private static final int DIGEST_BYTES = 16;

  /**
   * The approximate bytes of an outcome's key, digest and entry in a batch of finished workflows.
   */
  private static final int OUTCOME_OVERHEAD_BYTES = 64;

  private final String id;

  /**
   * The record without its calls, segments, checkpoints and tail. Its status is out of date; see
   * {@link #status}.
   */
  private final WorkflowRecord.Builder record;

  private final Status.Builder status;
  private final Journal journal;
  private long firstAttemptWallMillis;
  private final LargeFields largeFields;
  private final CallTable calls;

  /** What the store holds as its agenda. */
  @Nullable Agenda storedAgenda;

  /**
   * Whether the history has been moved to {@link HistorySegments}. An archived workflow never
   * changes again.
   */
  boolean archived;

  /** What the store holds as its entry in the {@link StartIndex}. */
  StartIndex.@Nullable Entry storedIndexEntry;

  /** The number of the save after which it was last used. */
  long usedAt;

  /** The number of the save after which it was last written. */
  long writtenAt = -1;

  WorkflowState(Store store, CallQueue queue, WorkflowRecord head) {
    id = head.getStatus().getWorkflow();
    largeFields = new LargeFields(store, id);
    var stored = largeFields.read(head);
    record =
        stored.toBuilder()
            .clearCalls()
            .clearSegments()
            .clearCheckpointRefs()
            .clearTail()
            .clearOldJournals()
            .clearAgenda();
    status = stored.getStatus().toBuilder();
    journal = new Journal(store, id, stored);
    calls = new CallTable(new CallPages(store, id), queue, stored);
    storedAgenda = stored.hasAgenda() ? stored.getAgenda() : null;
  }

  static WorkflowState started(Store store, CallQueue queue, Start start, long time) {
    var status =
        Status.newBuilder()
            .setWorkflow(start.getWorkflow())
            .setType(start.getType())
            .setStartedWallMillis(start.getWallMillis());
    if (start.getRun().hasSentKeys()) {
      status.setSentKeys(start.getRun().getSentKeys());
    }
    var record = WorkflowRecord.newBuilder().setStart(start).setStatus(status);
    return new WorkflowState(store, queue, record.setRevision(firstRevision(time)).build());
  }

  /**
   * The revision of a workflow that starts at this shard time. A late append for a purged workflow
   * with the same id matches none from then on.
   */
  public static long firstRevision(long time) {
    return (time << REVISION_COUNT_BITS) + 1;
  }

  /** How many revisions a workflow has had up to this one. The count wraps at 65,536. */
  public static long revisionCount(long revision) {
    return revision & ((1 << REVISION_COUNT_BITS) - 1);
  }

  public String id() {
    return id;
  }

  public Start start() {
    return record.getStart();
  }

  public Status status() {
    var afterCommit = calls.afterCommit();
    if (afterCommit == null) {
      status.clearAfterCommit();
    } else {
      status.setAfterCommit(afterCommit);
    }
    if (hasCommitted()) {
      status.clearSentKeys();
    } else if (calls.keyAges != null) {
      status.setSentKeys(calls.keyAges.stored());
    }
    return status.setEvents(journal.length()).build();
  }

  public long revision() {
    return record.getRevision();
  }

  public CallTable calls() {
    return calls;
  }

  public boolean hasEnded() {
    return status.hasEnding();
  }

  public boolean hasCommitted() {
    return status.getEnding().getCommitted();
  }

  /** Whether nothing has been appended yet, so that a worker needs only the start. */
  public boolean isNew() {
    return record.getLastNonce() == 0;
  }

  public boolean isPaused() {
    return status.hasPaused();
  }

  /** Whether a worker may append to the workflow. */
  public boolean isOpen() {
    return !hasEnded() && !record.hasAttempt() && !isPaused();
  }

  public boolean isRunnable() {
    return isOpen() && (!record.getParked() || calls.hasUnseen());
  }

  /**
   * Whether the leader has more to do for the workflow than wait for a deadline, an answer or a
   * tuple.
   */
  public boolean isActive() {
    return hasEnded() || isRunnable() || !calls.owners().isEmpty();
  }

  /** Whether the workflow has not ended or been paused, and is active or is committing. */
  public boolean isUnderWay() {
    return !hasEnded() && !isPaused() && (record.hasAttempt() || isActive());
  }

  /** Whether nothing is left to do for the workflow, so that it may be purged. */
  public boolean isFinished() {
    return isDormant() && !calls.hasUndelivered();
  }

  /**
   * Whether the workflow has ended and needs no work from its leader. Any undelivered calls wait in
   * the queue.
   */
  public boolean isDormant() {
    return hasEnded() && children().isEmpty() && calls.owners().isEmpty();
  }

  /**
   * The shard time at which the workflow last became finished. It is set only if there are detached
   * calls, which can make that happen more than once.
   */
  long deliveredAt() {
    return record.getDeliveredAt();
  }

  void noteFinished(long time) {
    if (calls.hasDetached()) {
      record.setDeliveredAt(time);
    }
  }

  public @Nullable Blocked blocked() {
    return isOpen() && record.hasBlocked() ? record.getBlocked() : null;
  }

  public @Nullable AttemptId attempt() {
    return record.hasAttempt() ? record.getAttempt() : null;
  }

  public @Nullable Conflict conflict() {
    return record.hasConflict() ? record.getConflict() : null;
  }

  /** The flow in which its answers and wakes are queued. */
  public int flow() {
    return record.getFlow();
  }

  /**
   * The wall time of the first commit attempt, or 0 if there was none. It is not stored, so it is
   * known only just after the workflow's end.
   */
  public long firstAttemptWallMillis() {
    return firstAttemptWallMillis;
  }

  public Contender contender() {
    return record.getContender();
  }

  public List<Start> children() {
    return record.getChildrenList();
  }

  /** Visits its own program, and those of the children that it has promised or is about to. */
  void visitPrograms(Consumer<ByteString> visitor) {
    visitor.accept(start().getProgram());
    Stream.concat(
            children().stream(),
            record.getProposed().getCommitActions().getWorkflowsList().stream())
        .forEach(child -> visitor.accept(child.getProgram()));
  }

  /** Whether a start with this workflow's id asks for the same thing. */
  public boolean isSameAs(Start other) {
    return other.getType().equals(status.getType())
        && (isPurged()
            ? Digests.sha256(Json.withoutScale(other.getInput())).startsWith(record.getDigest())
            : Json.withoutScale(other.getInput()).equals(Json.withoutScale(start().getInput())));
  }

  public boolean isPurged() {
    return !record.getDigest().isEmpty();
  }

  /** Notes which proposal started the workflow, for a worker that got it ahead of the log. */
  public void startedBy(long nonce) {
    record.setStartNonce(nonce);
  }

  public boolean isRepeat(Append append) {
    return append.getNonce() == record.getLastNonce();
  }

  /**
   * Whether an append passes its compare-and-set. This fences a worker that was replaced, and one
   * that acted on a start or an answer which the log did not record.
   */
  public boolean accepts(Append append) {
    if (!isOpen() || append.getRevision() != revision()) {
      return false;
    }
    // A proposal that is not in the log before this append never will be, so this refusal is final.
    // So is the one that the append gets if there is no such workflow yet.
    if (append.getStartNonce() != 0 && append.getStartNonce() != record.getStartNonce()) {
      return false;
    }
    if (append.getProgress().getSegment().getFrom() > journal.length()) {
      return false;
    }
    for (var seen : append.getSeenList()) {
      if (!calls.isRecorded(seen)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Makes the refusal of an append final, by raising the revision. A duplicate of the append might
   * otherwise be accepted once its answers have arrived, and assign calls to a worker that no
   * longer listens.
   */
  public void refuse(Append append) {
    if (isOpen() && append.getRevision() == revision()) {
      record.setRevision(revision() + 1);
    }
  }

  public void append(Append append, long time) {
    var progress = append.getProgress();
    if (append.getResumes() > 0 || append.getRewinds() > 0) {
      noteIncident(append);
    }
    if (progress.hasSegment()) {
      journal.append(progress);
      record.setJournalBytes(record.getJournalBytes() + progress.getSegment().getEvents().size());
    }
    progress.getLogList().forEach(this::noteLogLine);
    if (append.getSeenInOrder()) {
      calls.orderAs(append.getSeenList());
    }
    calls.markSeen(append.getSeenList());
    append.getFalseClaimsList().forEach(this::noteFalseClaim);
    if (calls.intend(append, time)) {
      record.clearFalseClaims(); // It owes nothing, so they have led to no conflict.
    }
    progress.getCancelsList().forEach(call -> calls.cancel(call, time));
    record.setRevision(revision() + 1).setLastNonce(append.getNonce()).clearStartNonce();
    record.setParked(append.getParked()).clearBlocked().clearConflict();
    if (append.getParked() && !calls.hasUnseen()) {
      record.clearAnsweredWallMillis();
    }
    record.setFlow(append.getFlow());
    if (append.hasBlocked()) {
      record.setBlocked(append.getBlocked());
    }
    count(append);
    if (append.hasAttempt()) {
      record.setAttempt(append.getAttempt()).setProposed(append.getEnding());
      record.setContender(append.getContender());
    } else if (append.hasEnding()) {
      end(append.getEnding(), time);
    } else if (append.hasPaused()) {
      markPaused(Conflicts.withCauses(append.getPaused(), record.getFalseClaimsList()));
    }
  }

  /** Pauses the workflow. The new revision fences its worker, whose unappended progress is lost. */
  public void pause(PauseWorkflow pause) {
    boolean outdated =
        (pause.hasRevision() && pause.getRevision() != revision())
            || (!pause.getUnlessProgram().isEmpty()
                && pause.getUnlessProgram().equals(start().getProgram()));
    // A transaction is never paused, since its client expects a prompt outcome.
    if (isOpen() && !outdated && !start().getProgram().isEmpty()) {
      record.setRevision(revision() + 1);
      markPaused(pause.getPaused());
    }
  }

  /** Pauses the workflow if one of its deeds waits for an operator. */
  public void pauseIfWithheld() {
    var paused = isOpen() ? calls.pause() : null;
    if (paused != null) {
      pause(PauseWorkflow.newBuilder().setPaused(paused).build());
    }
  }

  long knownRestore() {
    return record.getKnownRestore();
  }

  void knowRestore(long restore) {
    record.setKnownRestore(restore);
  }

  /**
   * @param waive whether a workflow in a conflict may go on without the deeds that it owes
   */
  public void resume(boolean waive, long time) {
    if (isPaused()) {
      calls.endConflict(waive);
      calls.resume(status.getPaused().getReason(), time);
      status.clearPaused();
      record.setRevision(revision() + 1).clearAnsweredWallMillis();
    }
  }

  /**
   * Applies a migration, and returns whether it took effect. The new revision fences a worker that
   * still has the old program.
   */
  public boolean migrate(Migrate migrate, long time) {
    var verdict = migrate.getVerdict();
    if (hasEnded()
        || record.hasAttempt()
        || migrate.getRevision() != revision()
        || verdict.getUntil() > journal.length()) {
      return false;
    }
    noteIncident(
        Incident.newBuilder()
            .setAt(verdict.getUntil())
            .setUndone(journal.length() - verdict.getUntil())
            .setMigratedTo(migrate.getProgram()));
    journal.dropCheckpoints();
    var progress =
        Progress.newBuilder().setSegment(Segment.newBuilder().setFrom(verdict.getUntil()));
    journal.append(
        (verdict.hasCheckpoint() ? progress.setCheckpoint(verdict.getCheckpoint()) : progress)
            .build());
    calls.migrate(verdict, migrate.getEncoding() == Encoder.VERSION, time);
    int encoding = Math.max(start().getEncoding(), migrate.getEncoding());
    record.setStart(start().toBuilder().setProgram(migrate.getProgram()).setEncoding(encoding));
    record.setParked(record.getParked() && !record.hasBlocked() && verdict.getIdle());
    record.setRevision(revision() + 1).clearBlocked().clearConflict();
    if (isPaused()) {
      status.clearPaused();
      record.clearAnsweredWallMillis();
    }
    status.clearWarning();
    return true;
  }

  /** Whether it is one of the {@link UnindexedWorkflows}. */
  boolean isUnindexed() {
    return record.getUnindexed();
  }

  void setUnindexed(boolean unindexed) {
    record.setUnindexed(unindexed);
  }

  StartIndex.Entry indexEntry() {
    return StartIndex.Entry.of(status, start().getProgram());
  }

  MigrationFacts migrationFacts() {
    return MigrationFacts.newBuilder()
        .setRevision(revision())
        .addAllCalls(calls.openCalls())
        .build();
  }

  private void markPaused(Paused paused) {
    status.setPaused(paused);
    record.setParked(false).clearBlocked().clearConflict();
  }

  public void commit(Position position, long time) {
    end(record.getProposed().toBuilder().setPosition(position).build(), time);
  }

  public void recordConflict(Conflict conflict) {
    record.clearAttempt().clearProposed().setConflict(conflict).setRevision(revision() + 1);
  }

  public void end(Ending ending, long time) {
    invariant(!hasEnded(), "%s ends twice", id);
    status.clearSetbacks();
    status.setEnding(
        ending.hasCommitActions() ? ending.toBuilder().clearCommitActions().build() : ending);
    firstAttemptWallMillis = record.getContender().getSince();
    record.clearAttempt().clearProposed().clearBlocked().clearConflict().clearContender();
    status.clearPaused();
    record.clearFalseClaims();
    journal.dropCheckpoints();
    calls.cancelAll(time);
    if (ending.getCommitted()) {
      for (var child : ending.getCommitActions().getWorkflowsList()) {
        record.addChildren(child.toBuilder().setPromisedAt(ending.getPosition()));
      }
      ending.getCommitActions().getCallsList().forEach(intent -> calls.detach(intent, time));
    }
  }

  /** Lets a repeat of this answer be acknowledged for as long as the outcome is kept. */
  public void keepReceipt(Answer answer) {
    keepReceipt(Answers.receipt(answer));
  }

  void keepReceipt(long receipt) {
    if (!record.getReceiptsList().contains(receipt)) {
      record.addReceipts(receipt);
    }
  }

  /**
   * The receipt that is still missing for a post which has repeated its call's response. A detached
   * call that is closed acknowledges any post, so one receipt stands for them all.
   */
  OptionalLong missingReceipt(Answer repeat) {
    if (isPurged() || !calls.isRecorded(repeat) || hasReceipt(repeat)) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        calls.hasAnswer(repeat) ? Answers.receipt(repeat) : Answers.receipt(repeat.getCall()));
  }

  private boolean hasReceipt(Answer answer) {
    var receipts = record.getReceiptsList();
    return receipts.contains(Answers.receipt(answer))
        || receipts.contains(Answers.receipt(answer.getCall()));
  }

  public Receipt receiptAfterPurge(Answer answer) {
    return hasReceipt(answer) ? Receipt.REPEATED : Receipt.TOO_LATE;
  }

  public Receipt record(Answer answer, long time) {
    if (isPurged()) {
      return receiptAfterPurge(answer);
    }
    var receipt = calls.record(answer, time);
    // After the workflow's end, only a repeat of the recorded answer is acknowledged. Any other
    // answer is too late.
    boolean late = receipt == Receipt.REPEATED && hasEnded() && !calls.isRecorded(answer);
    return late ? Receipt.TOO_LATE : receipt;
  }

  public boolean hasAnswer(Answer answer) {
    return !isPurged() && calls.hasAnswer(answer);
  }

  /** Notes that a service's answer to this call was refused, if the call was cancelled. */
  public void withdraw(ByteString call) {
    if (!hasEnded()) {
      calls.withdraw(call);
    }
  }

  /** Notes when a recorded answer reached the cluster, so that any leader can time the ack. */
  public void answeredAt(long wallMillis) {
    if (!hasEnded()) {
      record.setAnsweredWallMillis(Math.max(answeredWallMillis(), wallMillis));
    }
  }

  /**
   * The wall time at which the last answer reached the cluster, or 0 if the workflow has parked
   * since.
   */
  public long answeredWallMillis() {
    return record.getAnsweredWallMillis();
  }

  public void expire(long time) {
    calls.expire(time);
  }

  public int handovers() {
    return record.getHandovers();
  }

  /** Applies a reclaim, and returns the calls that the new sender must send. */
  public List<Intent> reclaim(Reclaim reclaim, long time, boolean restored) {
    var grant = Grant.of(reclaim, time, restored);
    if (reclaim.getDueCount() > 0) {
      if (calls.claim(reclaim, grant)) {
        // The new sender is alive, so invalidate any reclaim that reported it as lost before this.
        record.setHandovers(handovers() + 1);
      }
    } else if (!reclaim.getCall().isEmpty()) {
      calls.handBack(reclaim, grant);
    } else if (reclaim.getHandovers() == handovers()) {
      record.setHandovers(handovers() + 1);
      calls.handOver(reclaim, grant);
    }
    return calls.givenBy(reclaim.getNonce());
  }

  /** Resends or discards undelivered calls, and returns whether there were any. */
  public boolean resolve(ResolveCalls resolve, long time) {
    return calls.resolve(resolve, time);
  }

  /** The stamp of the last operator's request about it. */
  public Position stamp() {
    return record.getStamp();
  }

  public boolean isStampedBy(ByteString commandDigest) {
    return record.getStampedCommand().equals(commandDigest);
  }

  /** Whether that request was about undelivered calls, and found none. */
  public boolean isStampedInVain() {
    return record.getStampedInVain();
  }

  public void setStamp(Position stamp, ByteString commandDigest, boolean inVain) {
    record.setStamp(stamp).setStampedCommand(commandDigest).setStampedInVain(inVain);
  }

  /** Shuts out migrations up to this stamp. Returns false if it no longer runs this program. */
  public boolean refuseMigrations(ByteString program, Position stamp) {
    if (hasEnded() || !start().getProgram().equals(program)) {
      return false;
    }
    record.setMigrationRefused(SerialOrder.later(record.getMigrationRefused(), stamp));
    return true;
  }

  public boolean isMigrationRefused(Stamp stamp) {
    return record.hasMigrationRefused()
        && (stamp.getUndated()
            || !SerialOrder.isBefore(record.getMigrationRefused(), stamp.getPosition()));
  }

  public void childrenStarted() {
    record.clearChildren();
  }

  Journal journal() {
    return journal;
  }

  List<LogLine> log() {
    return record.getLogList();
  }

  private void noteFalseClaim(String claim) {
    var latest = new LinkedHashSet<>(record.getFalseClaimsList());
    latest.addLast(claim);
    if (latest.size() > Conflicts.MAX_CAUSES) {
      latest.removeFirst();
    }
    record.clearFalseClaims().addAllFalseClaims(latest);
  }

  private void noteLogLine(LogLine line) {
    if (record.getLogCount() == MAX_LOG_LINES) {
      record.removeLog(0);
    }
    var text = line.getText();
    boolean fits = text.codePointCount(0, text.length()) <= MAX_LOG_CHARS;
    record.addLog(
        fits
            ? line
            : line.toBuilder()
                .setText(text.substring(0, text.offsetByCodePoints(0, MAX_LOG_CHARS)) + "...")
                .build());
  }

  List<Incident> incidents() {
    return record.getIncidentsList();
  }

  boolean isArchived() {
    return archived;
  }

  ByteString inputDigest() {
    return Digests.sha256(Json.withoutScale(start().getInput())).substring(0, DIGEST_BYTES);
  }

  /** The approximate bytes that remain once the journal is purged. */
  long outcomeBytes() {
    return OUTCOME_OVERHEAD_BYTES
        + status().getSerializedSize()
        + (long) Long.BYTES * record.getReceiptsCount();
  }

  /** The approximate bytes in the store besides the record that was last written. */
  long separateBytes() {
    long segmentBytes = journal.hasSegments() ? Math.max(1, record.getJournalBytes()) : 0;
    return segmentBytes + calls.separateBytes() + largeFields.storedBytes();
  }

  /** About how many bytes a worker needs to run the workflow. */
  public long historyBytes() {
    return Math.max(start().getInput().size() + calls.answerBytes(), separateBytes());
  }

  /** About how many bytes this object holds beyond its record, as of its last read or write. */
  long loadedBytes() {
    return Math.max(start().getInput().size(), largeFields.storedBytes() + calls.separateBytes())
        + calls.entryBytes();
  }

  /** Keeps only what a repeated start or a question about its outcome needs. */
  void purge() {
    journal.purge();
    calls.purge();
    record.setDigest(inputDigest()).clearStart().clearIncidents().clearLog();
  }

  /** What a new leader must know of the workflow, or null if it is dormant. */
  @Nullable Agenda agenda() {
    if (isDormant()) {
      return null;
    }
    return Agenda.newBuilder().setDeadline(calls.deadline()).setActive(isActive()).build();
  }

  /** Writes what has changed under keys of its own, and returns the record that refers to it. */
  WorkflowRecord write() {
    var stored = record.clone().setStatus(status());
    journal.outline(stored);
    calls.write(stored);
    if (storedAgenda != null) {
      stored.setAgenda(storedAgenda);
    }
    largeFields.write(stored);
    return stored.build();
  }

  /** Deletes what a purged workflow still has under keys of its own. */
  void delete() {
    largeFields.delete();
  }

  private void count(Append append) {
    status.setWorker(append.getWorker().getNode());
    status.setRewinds(status.getRewinds() + append.getRewinds());
    status.setResumes(status.getResumes() + append.getResumes());
    status.setMostReplayed(Math.max(status.getMostReplayed(), append.getMostReplayed()));
    if (append.hasSetbacks()) {
      status.setSetbacks(Starvation.after(status.getSetbacks(), append.getSetbacks()));
    }
    if (append.getProgress().hasMalformed()) {
      var more = append.getProgress().getMalformed();
      status.setMalformed(
          more.toBuilder().setCount(status.getMalformed().getCount() + more.getCount()));
    }
    if (append.getProgress().hasFailedBranches()) {
      var more = append.getProgress().getFailedBranches();
      status.setFailedBranches(
          more.toBuilder().setCount(status.getFailedBranches().getCount() + more.getCount()));
    }
    if (!append.getProgress().getWarning().isEmpty()) {
      status.setWarning(append.getProgress().getWarning());
    }
  }

  private void noteIncident(Append append) {
    var progress = append.getProgress();
    long at = progress.hasSegment() ? progress.getSegment().getFrom() : journal.length();
    noteIncident(
        Incident.newBuilder()
            .setAt(at)
            .setResumes(append.getResumes())
            .setRewinds(append.getRewinds())
            .setUndone(journal.length() - at)
            .setWorker(append.getWorker().getNode()));
  }

  private void noteIncident(Incident.Builder incident) {
    if (record.getIncidentsCount() == MAX_INCIDENTS) {
      record.removeIncidents(0);
    }
    record.addIncidents(incident);
  }
}
