package dev.fermata.core.home.machine;

import com.google.protobuf.ByteString;
import dev.fermata.core.commit.Attempts;
import dev.fermata.core.commit.Coordinator;
import dev.fermata.core.home.state.AnswerRecorder;
import dev.fermata.core.home.state.BackupFence;
import dev.fermata.core.home.state.CallRetries;
import dev.fermata.core.home.state.Leases;
import dev.fermata.core.home.state.MessageLog;
import dev.fermata.core.home.state.OldFailures;
import dev.fermata.core.home.state.Restores;
import dev.fermata.core.home.state.Retention;
import dev.fermata.core.home.state.UndeliveredCalls;
import dev.fermata.core.home.state.Withholding;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.AnnouncedChildren.Announcement;
import dev.fermata.core.home.tables.ClaimRecords;
import dev.fermata.core.home.tables.PauseIds;
import dev.fermata.core.home.tables.Phase;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.AnnounceChildren;
import dev.fermata.core.schema.Appended;
import dev.fermata.core.schema.Attempt;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Blocked;
import dev.fermata.core.schema.Conflict;
import dev.fermata.core.schema.Decide;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.HomeResponse.Refusal;
import dev.fermata.core.schema.Input;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.LeaseRenewal;
import dev.fermata.core.schema.LetGo;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.PauseWorkflow;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Sends;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.schema.WorkflowIds;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Labels;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Stamps;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of a home: applies the log's commands to the shard's workflows and their commit
 * attempts.
 */
public final class Home {
  /**
   * The leader of this replica, if any. It is notified of each change while the command is being
   * applied.
   */
  public interface Listener {
    Listener NONE = new Listener() {};

    default void started(WorkflowState workflow) {}

    default void changed(WorkflowState workflow) {}

    /** The workflow has a new revision, and was or is now blocked on the space. */
    default void waitChanged(WorkflowState workflow, @Nullable Blocked before) {}

    default void paused(WorkflowState workflow) {}

    default void migrated(WorkflowState workflow) {}

    default void resumed(WorkflowState workflow) {}

    default void ended(WorkflowState workflow) {}

    default void decided(Attempt attempt) {}
  }

  private static final HomeResponse NOTHING = HomeResponse.getDefaultInstance();
  private static final Ending CANCELLED = Ending.newBuilder().setReason("cancelled").build();

  public final WorkflowTable workflows;
  public final Attempts attempts;
  public final Retention retention;
  public final ClaimRecords claims;
  private final BackupFence fence;
  public Listener listener = Listener.NONE;
  private long time;

  public Home(Store store) {
    this(store, _ -> true);
  }

  /** After a split, the store also has workflows of the other half, which {@code isOwn} hides. */
  public Home(Store store, Predicate<String> isOwn) {
    workflows = new WorkflowTable(store, isOwn);
    attempts = new Attempts(store);
    fence = new BackupFence(store);
    retention = new Retention(store, workflows);
    claims = new ClaimRecords(store);
  }

  public HomeResponse apply(HomeCommand command, long shardTime) {
    time = shardTime;
    workflows.indexOverdue(time);
    workflows.writeIdle(time);
    return switch (command.getKindCase()) {
      case START -> start(command);
      case APPEND -> change(command.getAppend().getWorkflow(), w -> append(w, command));
      case INPUT -> change(command.getInput().getWorkflow(), w -> record(w, command.getInput()));
      case SEND ->
          change(
              command.getSend().getWorkflow(),
              w -> responseOf(new MessageLog(w).record(command.getSend(), time)));
      case RECLAIM ->
          change(command.getReclaim().getWorkflow(), w -> reclaim(w, command.getReclaim()));
      case LET_GO -> change(command.getLetGo().getWorkflow(), w -> letGo(w, command.getLetGo()));
      case CLAIM ->
          HomeResponse.newBuilder().setClaimed(claims.record(command.getClaim(), time)).build();
      case FORGET_CLAIMS -> {
        claims.forgetExpired(time);
        yield NOTHING;
      }
      case HEARTBEAT ->
          change(command.getHeartbeat().getWorkflow(), w -> renew(w, command.getHeartbeat()));
      case CANCEL -> cancel(command);
      case PAUSE -> fenced(command.getPause().getWorkflow(), command, w -> pause(w, command));
      case RESUME -> fenced(command.getResume(), command, w -> resume(w, command));
      case MIGRATE -> fenced(command.getMigrate().getWorkflow(), command, w -> migrate(w, command));
      case EXPIRE -> change(command.getExpire(), w -> expire(w, command));
      case CHILDREN_STARTED -> change(command.getChildrenStarted(), Home::childrenStarted);
      case RESOLVE_CALLS ->
          fenced(
              command.getResolveCalls().getWorkflow(),
              command,
              w -> resolve(w, command.getResolveCalls()));
      case DECIDE -> decide(command.getDecide(), command.getWallMillis());
      case FORGET -> {
        command.getForget().getAttemptsList().forEach(attempts::forget);
        yield NOTHING;
      }
      case ANNOUNCE -> announce(command.getAnnounce());
      case RETRACT -> {
        for (var name : command.getRetract().getIdsList()) {
          workflows.announced().remove(Announcement.named(name));
        }
        yield NOTHING;
      }
      case UNPIN -> {
        command.getUnpin().getIdsList().forEach(workflows.pins()::remove);
        yield NOTHING;
      }
      case FENCE -> {
        fence.raiseTo(command.getFence());
        yield NOTHING;
      }
      case JUDGE_RESTORED_CALLS -> {
        restores().beginJudging(time);
        yield NOTHING;
      }
      case PURGE -> {
        retention.purge(command.getPurge(), time);
        yield NOTHING;
      }
      case KIND_NOT_SET -> throw new IllegalStateException("a command from a newer version");
    };
  }

  /** See {@link WorkflowTable#limitCache}. */
  public void limitCache(LongSupplier maxBytes) {
    workflows.limitCache(maxBytes);
  }

  public Retention retention() {
    return retention;
  }

  public void save() {
    workflows.save();
    attempts.save();
    retention.save();
  }

  /** The program of a workflow. It is empty for a transaction, and if there is no such workflow. */
  public ByteString programOf(String id) {
    var workflow = workflows.find(id);
    return workflow == null ? ByteString.EMPTY : workflow.start().getProgram();
  }

  /** See {@link WorkflowTable#visitPrograms}. */
  public byte @Nullable [] visitPrograms(byte[] from, int records, Consumer<ByteString> visitor) {
    return workflows.visitPrograms(from, records, visitor);
  }

  public void discard(String workflow) {
    workflows.discard(workflow);
  }

  public void discardUsedId(String id) {
    workflows.usedIds().discard(id);
  }

  /** See {@link Retention#keepOnly}. */
  public void keepOnly(long batch, Predicate<String> ids) {
    retention.keepOnly(batch, ids);
  }

  public byte[] endOfBatches() {
    return retention.endOfBatches();
  }

  /** The calls that the request with this nonce gave to its sender, and that are still its own. */
  public List<Intent> callsGivenBy(String id, long nonce) {
    var workflow = workflows.find(id);
    return workflow == null ? List.of() : workflow.calls().givenBy(nonce);
  }

  public boolean hasAttempts() {
    return !attempts.isEmpty();
  }

  public List<AttemptId> undecided() {
    return attempts.undecided();
  }

  /**
   * Aborts and forgets all open attempts after a restore. Their workflows then try to commit again.
   */
  public void dropAttempts() {
    var conflict = Conflict.newBuilder().setVerdict(Verdict.UNREACHABLE);
    for (var attempt : attempts.undecided()) {
      var abort = Decision.newBuilder().setAttempt(attempt);
      decide(Decide.newBuilder().setDecision(abort).setConflict(conflict).build(), 0);
    }
    attempts.forgetAll();
  }

  public Restores restores() {
    return workflows.restores();
  }

  /** Applies the last piece of a restore. */
  public void restored(Piece last, long time) {
    workflows.restores().add(last, time);
  }

  public static HomeResponse statusOf(WorkflowState workflow) {
    var response = HomeResponse.newBuilder().setStatus(workflow.status());
    return response.setStartsChildren(!workflow.children().isEmpty()).build();
  }

  public static HomeResponse responseOf(MessageStatus message) {
    return HomeResponse.newBuilder().setMessage(message).build();
  }

  public static HomeResponse refusal(Refusal refusal) {
    return HomeResponse.newBuilder().setRefusal(refusal).build();
  }

  /** Returns the response that the log would give to an answer for an unknown call. */
  public static HomeResponse responseToUnknownCall(@Nullable WorkflowState workflow, Input input) {
    if (workflow == null) {
      return refusal(Refusal.NO_SUCH_WORKFLOW);
    }
    var receipt =
        workflow.isPurged() && input.getAnswersCount() > 0
            ? workflow.receiptAfterPurge(input.getAnswers(0))
            : Receipt.NO_SUCH_CALL;
    if (receipt == Receipt.TOO_LATE && input.getPosted()) {
      receipt = new AnswerRecorder(workflow).tooLateAfterTheEnd(input.getAnswers(0));
    }
    return HomeResponse.newBuilder().setReceipt(receipt).build();
  }

  public static HomeResponse restart(WorkflowState workflow, Start start) {
    return workflow.isSameAs(start) ? statusOf(workflow) : refusal(Refusal.ID_TAKEN);
  }

  private HomeResponse start(HomeCommand command) {
    var start = command.getStart();
    if (start.hasStarter()) {
      workflows.pins().add(start.getWorkflow(), start.getStarter());
    }
    if (start.getStarter().hasParent()) {
      var parent = start.getStarter().getParent();
      workflows.announced().remove(new Announcement(start.getWorkflow(), parent));
    }
    var existing = workflows.find(start.getWorkflow());
    if (existing != null) {
      return restart(existing, start);
    }
    // The leader that gave this start its nonce has just looked.
    boolean isKnownUnused =
        command.getStartNonce() != 0 && workflows.isExpected(start.getWorkflow());
    if (!isKnownUnused && workflows.usedIds().forbid(start)) {
      return refusal(Refusal.ID_USED);
    }
    var workflow = workflows.create(start, time);
    workflow.startedBy(command.getStartNonce());
    if (command.getDeferIndexing()) {
      workflows.deferIndexing(workflow, time);
    }
    workflows.suspendedIndex().countRunning(1);
    listener.started(workflow);
    if (!start.getTakenId().isEmpty()) {
      var pause = HomeCommand.newBuilder().setPause(pauseOf(start)).build();
      return change(workflow.id(), it -> pause(it, pause));
    }
    listener.changed(workflow);
    return statusOf(workflow);
  }

  /**
   * Applies an operator's command, unless one with a later stamp came first. A repeat does nothing,
   * since the workflow may have paused itself again, or other calls may have failed.
   */
  private HomeResponse fenced(
      String id, HomeCommand command, Function<WorkflowState, HomeResponse> change) {
    if (!command.hasStamp()) {
      return change(id, change);
    }
    var stamp = command.getStamp();
    var digest = Digests.sha256(command.toByteString()).substring(0, Long.BYTES);
    return change(
        id,
        workflow -> {
          var before = workflow.operatorFence();
          if (Stamps.mayPrecede(stamp, before.stamp())) {
            return refusal(Refusal.OVERTAKEN);
          }
          if (before.command().equals(digest)) {
            return responseToRepeat(workflow, command, before.inVain());
          }
          if (advancesAMigration(command) && before.refusesMigration(stamp)) {
            return refusal(Refusal.OVERTAKEN);
          }
          boolean records = !command.getStamp().getStep() && !workflow.isFinished();
          var response = change.apply(workflow);
          if (records || response.getMigrated()) {
            var status = response.getStatus();
            boolean inVain =
                response.hasRefusal() || (status.hasTookEffect() && !status.getTookEffect());
            workflow.setOperatorFence(
                workflow.operatorFence().after(stamp.getPosition(), digest, inVain));
          }
          return response;
        });
  }

  private static HomeResponse responseToRepeat(
      WorkflowState workflow, HomeCommand command, boolean inVain) {
    if (inVain && (command.hasRetry() || command.hasResolveCalls())) {
      return refusal(command.hasRetry() ? Refusal.NOTHING_TO_RETRY : Refusal.NO_UNDELIVERED_CALL);
    }
    return command.hasPause() || command.hasResume()
        ? effectOn(workflow, !inVain)
        : statusOf(workflow);
  }

  private static HomeResponse effectOn(WorkflowState workflow, boolean tookEffect) {
    var response = statusOf(workflow).toBuilder();
    response.getStatusBuilder().setTookEffect(tookEffect);
    return response.build();
  }

  private static boolean advancesAMigration(HomeCommand command) {
    return command.hasMigrate()
        ? !command.getMigrate().getRefused()
        : command.hasPause() && command.getStamp().getStep();
  }

  private HomeResponse change(String id, Function<WorkflowState, HomeResponse> change) {
    var workflow = workflows.find(id);
    if (workflow == null) {
      return refusal(Refusal.NO_SUCH_WORKFLOW);
    }
    boolean wasFinished = workflow.isFinished();
    boolean wasDormant = workflow.isDormant();
    boolean hadEnded = workflow.hasEnded();
    boolean wasPaused = workflow.isPaused();
    var waitedFor = workflow.blocked();
    long revision = workflow.revision();
    boolean judged = restores().judgeOpenCalls(workflow, time);
    restores().markPrepares(workflow);
    if (judged) {
      workflow.pauseIfWithheld(time);
    }
    var response = change.apply(workflow);
    workflow.pauseIfWithheld(time);
    noteWait(workflow, waitedFor, revision);
    if (!wasPaused && workflow.isPaused()) {
      workflow.calls().releaseVotes(time);
      listener.paused(workflow);
    } else if (wasPaused && !workflow.isPaused() && !workflow.hasEnded()) {
      listener.resumed(workflow);
    }
    if (!hadEnded && workflow.hasEnded()) {
      workflows.suspendedIndex().countRunning(-1);
      listener.ended(workflow);
    }
    workflow.calls().packAnswers();
    workflows.changed(workflow, time);
    if (!wasFinished && workflow.isFinished()) {
      retention.finished(workflow, time);
    }
    if (!wasDormant || !workflow.isDormant()) {
      if (workflow.isDormant()) {
        workflows.finished(workflow);
      }
      listener.changed(workflow);
    }
    return response;
  }

  private void noteWait(WorkflowState workflow, @Nullable Blocked before, long revisionBefore) {
    var blocked = workflow.blocked();
    boolean changed =
        before == null ? blocked != null : blocked == null || workflow.revision() != revisionBefore;
    if (changed) {
      workflows.suspendedIndex().setWait(workflow.id(), workflow.revision(), before, blocked);
      listener.waitChanged(workflow, before);
    }
  }

  private HomeResponse append(WorkflowState workflow, HomeCommand command) {
    var append = command.getAppend();
    var appended = Appended.newBuilder().setAccepted(workflow.isRepeat(append));
    boolean fits = workflow.accepts(append) && !fence.stops(append, workflow);
    if (fits && append.getBindsDeeds()) {
      workflow.bindDeeds();
    }
    var paused = fits ? Withholding.pauseInsteadOf(append, workflow, workflows.restores()) : null;
    if (paused != null) {
      workflow.pause(PauseWorkflow.newBuilder().setPaused(paused).build());
    } else if (fits) {
      appended.setAccepted(true);
      workflow.append(append, time, command.getWallMillis());
      if (append.hasAttempt()) {
        attempts.intend(Coordinator.attemptOf(append));
      }
    } else {
      workflow.refuse(append);
    }
    for (var intent : workflow.calls().givenBy(append.getNonce())) {
      appended.addCalls(intent.getCall());
    }
    return HomeResponse.newBuilder().setAppended(appended).build();
  }

  private HomeResponse record(WorkflowState workflow, Input input) {
    if (isOutdated(input, workflow)) {
      return HomeResponse.newBuilder().setUnchecked(true).build();
    }
    var response =
        new AnswerRecorder(workflow)
            .record(input, time, repeat -> workflows.keepReceiptOfRepeat(workflow, repeat));
    boolean same =
        input.getByHand() && workflow.calls().hasAnswer(input.getAnswersList().getLast());
    return response.setSameAnswer(same).build();
  }

  private HomeResponse reclaim(WorkflowState workflow, Reclaim reclaim) {
    var given = workflow.reclaim(reclaim, time, workflows.restores().markOf(workflow));
    if (reclaim.getNewOwner().hasLease()) {
      given = new Leases(workflow.calls()).begin(given, reclaim.getNonce(), time);
    }
    var sends = Sends.newBuilder().setTrace(workflow.start().getTrace()).addAllIntents(given);
    return HomeResponse.newBuilder().setSends(sends).build();
  }

  private HomeResponse renew(WorkflowState workflow, LeaseRenewal beat) {
    boolean lasts = new Leases(workflow.calls()).renew(beat.getCall(), beat.getLease(), time);
    return HomeResponse.newBuilder()
        .setReceipt(lasts ? Receipt.RECORDED : Receipt.TOO_LATE)
        .build();
  }

  private static HomeResponse letGo(WorkflowState workflow, LetGo grant) {
    workflow.calls().letGo(grant.getNonce());
    return NOTHING;
  }

  private HomeResponse resolve(WorkflowState workflow, ResolveCalls resolve) {
    return UndeliveredCalls.resolve(workflow.calls(), resolve, time)
        ? statusOf(workflow)
        : refusal(Refusal.NO_UNDELIVERED_CALL);
  }

  private HomeResponse migrate(WorkflowState workflow, HomeCommand command) {
    var migrate = command.getMigrate();
    if (migrate.getRefused()) {
      return workflow.refuseMigrations(migrate.getProgram(), command.getStamp().getPosition())
          ? statusOf(workflow)
          : NOTHING;
    }
    boolean migrated = workflow.migrate(migrate, time);
    if (migrated) {
      listener.migrated(workflow);
    }
    return HomeResponse.newBuilder().setMigrated(migrated).build();
  }

  private static HomeResponse pause(WorkflowState workflow, HomeCommand command) {
    boolean wasPaused = workflow.isPaused();
    if (isMeant(workflow, command)) {
      workflow.pause(command.getPause());
    }
    return effectOn(workflow, !wasPaused && workflow.isPaused());
  }

  private HomeResponse resume(WorkflowState workflow, HomeCommand command) {
    boolean resumes =
        workflow.isPaused()
            && isMeant(workflow, command)
            && !(command.getAccept() && workflow.status().getPaused().getAcceptance().isEmpty());
    if (resumes) {
      if (command.getRetriesOldFailures()) {
        new OldFailures(workflow).convert();
      }
      if (command.hasRetry()
          && !CallRetries.takeBack(workflow, command.getRetry(), command.getSendsOnlyNamed())) {
        return refusal(Refusal.NOTHING_TO_RETRY);
      }
      workflows.restores().clear(workflow);
      workflow.resume(command, time);
    }
    return effectOn(workflow, resumes);
  }

  /** An operator who chose workflows from a list means none that has left that list since. */
  private static boolean isMeant(WorkflowState workflow, HomeCommand command) {
    var reason = command.getIfPausedAs();
    var status = workflow.status();
    return (reason.isEmpty() || reason.equals(status.getPaused().getReason()))
        && (command.getIfInPause().isEmpty() || command.getIfInPause().equals(PauseIds.of(status)))
        && Labels.haveAll(status.getReport().getLabelsList(), command.getIfLabelledList());
  }

  private HomeResponse expire(WorkflowState workflow, HomeCommand command) {
    if (command.getVoterIsLive()) {
      workflow.calls().renewVoteTimeout(time);
    }
    if (command.getLedSince() > 0) {
      workflow.calls().countVoteTimeoutsFrom(command.getLedSince());
    }
    workflow.expire(command, command.hasExpireUntil() ? command.getExpireUntil() : time);
    return NOTHING;
  }

  private HomeResponse announce(AnnounceChildren children) {
    var foreign = WorkflowIds.newBuilder();
    for (var id : children.getIdsList()) {
      if (workflows.isOwn(id)) {
        workflows.announced().add(new Announcement(id, children.getParent()));
      } else {
        foreign.addIds(id);
      }
    }
    return HomeResponse.newBuilder().setChildren(foreign).build();
  }

  private static HomeResponse childrenStarted(WorkflowState workflow) {
    workflow.childrenStarted();
    return NOTHING;
  }

  /** An ending is the right answer to a cancel of any age. */
  private HomeResponse cancel(HomeCommand command) {
    var id = command.getCancel();
    var workflow = workflows.find(id);
    return workflow != null && workflow.hasEnded()
        ? change(id, Home::statusOf)
        : fenced(
            id,
            command,
            w -> isMeant(w, command) ? cancel(w, command.getWallMillis()) : statusOf(w));
  }

  /**
   * Cancels a workflow. The same log entry aborts its open attempt, so no commit can follow the
   * cancel.
   */
  private HomeResponse cancel(WorkflowState workflow, long wallMillis) {
    var open = workflow.attempt();
    var aborted =
        open == null ? null : attempts.decide(Decision.newBuilder().setAttempt(open).build());
    if (aborted != null) {
      listener.decided(aborted);
    }
    if (!workflow.hasEnded()) {
      workflow.end(CANCELLED, time, wallMillis);
    }
    return statusOf(workflow);
  }

  private HomeResponse decide(Decide decide, long wallMillis) {
    var attempt = attempts.decide(decide);
    if (attempt == null) {
      return NOTHING;
    }
    listener.decided(attempt);
    return change(
        attempt.getContender().getWorkflow(),
        workflow -> {
          workflow.decide(attempt, decide.getConflict(), time, wallMillis);
          return NOTHING;
        });
  }

  /** Whether the workflow has been migrated since this post was checked. */
  public static boolean isOutdated(Input post, WorkflowState workflow) {
    return !post.getProgram().isEmpty()
        && !workflow.hasEnded()
        && !post.getProgram().equals(workflow.start().getProgram());
  }

  /** Whether a child should run although its id was taken is for a person to say. */
  static PauseWorkflow pauseOf(Start child) {
    var detail =
        "'%s' has started it as '%s', but another request has that id. Resume it to run it under this one, or cancel it."
            .formatted(
                Namespace.localName(child.getStarter().getParent()),
                Namespace.localName(child.getTakenId()));
    var paused = Paused.newBuilder().setReason(Phase.ID_TAKEN).setDetail(detail);
    return PauseWorkflow.newBuilder().setPaused(paused).build();
  }
}
