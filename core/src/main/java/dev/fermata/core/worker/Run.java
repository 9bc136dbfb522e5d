package dev.fermata.core.worker;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.Priority;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.rpc.Callback;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.sandbox.ExecutionHandle;
import dev.fermata.core.sandbox.Supervision;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Appended;
import dev.fermata.core.schema.Blocked;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.Load;
import dev.fermata.core.schema.Loaded;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.workflow.CheckpointPieces;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Runs one workflow on one worker. It does one thing at a time: it runs the program until that
 * pauses, gets what the pause asks for, and runs the program again.
 *
 * <p>Invariant: no call is sent or cancelled, and no timer starts, before the workflow's claims are
 * checked and the journal that led there is durable.
 */
final class Run {
  private static final Logger LOG = LoggerFactory.getLogger(Run.class);
  private static final Logger PROGRAM_LOG = LoggerFactory.getLogger("dev.fermata.Workflow");

  /** After so many refused appends in a row, each further try waits a moment. */
  private static final int MAX_HASTY_REFUSALS = 4;

  /** What a run is given is held as it came, in its journal, in its claims and in its waits. */
  private static final int COPIES = 4;

  /** What the home knows of the workflow, as of the last accepted append or load. */
  private enum Phase {
    /** The program may go on. */
    RUNNING,
    /** The home knows that every branch waits. The next wake ends this. */
    PARKED,
    /** The home is trying to commit. A conflict or a reload ends this. */
    COMMITTING
  }

  /**
   * Claims that were true together at one position. Each was also true at some time after its read.
   */
  private record TrueView(Position position, long checkedAtMillis, Set<Claim> claims) {}

  /** Whether the run can take a step. */
  private enum Activity {
    READY,
    /** It waits for one callback: a read, a check, a load or an append. */
    AWAITING,
    /** The worker has forgotten it, and late callbacks are ignored. This is final. */
    STOPPED
  }

  /** Its place in the worker's queues. */
  enum Scheduling {
    UNQUEUED,
    /** It has used up a time slice, so it will be queued behind the lane's other work. */
    YIELDED,
    QUEUED
  }

  final String id;
  final Inbox inbox = new Inbox();
  final Supervision supervision;
  final RunPermit permit = new RunPermit();
  Scheduling scheduling = Scheduling.UNQUEUED;

  /** The worker asks it to append its progress as soon as every branch waits. */
  boolean parkNow;

  /** What the worker has charged for it while it is idle. */
  long chargedBytes;

  /** What it needed before it had to give way. It is charged that until it first appends. */
  long expectedBytes;

  /** When it was last let in, or last stopped being idle. */
  long activeSince;

  /** Whether it has appended since then. */
  boolean hasProgressed;

  /** The size of its append that is not answered yet, or 0. */
  int appendingBytes;

  private long awaitingSince;

  /** The bytes of the history, the answers and the tuples that the execution was given. */
  private long givenBytes;

  /** The size of a checkpoint in pieces, from its first page until a sandbox has taken it over. */
  private long loadingBytes;

  private final Worker worker;
  private final ConflictRetry conflictRetry;
  private final SpaceReads spaceReads;
  private final Retrial retrial = new Retrial();

  private PendingAppend pendingAppend = new PendingAppend();
  private @Nullable ExecutionHandle execution;

  /**
   * Cancels the last snapshot read, check or load of a history or program, which would keep the run
   * on the heap.
   */
  private Runnable cancelRequest = () -> {};

  private String trace = "";
  private long revision;
  private long refusalsInARow;

  /**
   * The nonce of a start that came ahead of the log, until an append or a load shows what the log
   * has.
   */
  private long startNonce;

  private Phase phase = Phase.RUNNING;
  private Activity activity = Activity.READY;

  /** Set during a step that the worker takes from its queue of yielded runs. */
  private boolean betweenOtherWork;

  /** Repeats the last load from an earlier checkpoint. */
  private Consumer<Execution.DamagedCheckpoint> skipCheckpoint = _ -> {};

  /** Whether a watch has fired since the last check, so that a claim may be false. */
  private boolean mustRecheck;

  /** The claims whose check it waits for, if any. */
  private List<Claim> claimsInCheck = List.of();

  /** Only after a rewind is a position worth fetching for the check before a timer. */
  private boolean wasRewound;

  /** What the checks before timers have found since the last rewind. */
  private @Nullable TrueView trueView;

  Run(String id, Worker worker) {
    this.id = id;
    this.worker = worker;
    this.supervision = worker.supervisor.supervise(id);
    this.conflictRetry = new ConflictRetry(id, worker.loop, worker.router);
    this.spaceReads = new SpaceReads(worker.router, worker.speculativeReads);
  }

  void stop() {
    if (activity != Activity.STOPPED && appendingBytes > 0) {
      worker.chargeOrphan(appendingBytes);
    }
    activity = Activity.STOPPED;
    permit.close();
    conflictRetry.leave();
    spaceReads.stop();
    cancelRequest.run();
    drop();
  }

  /** About the most memory that the run may hold. */
  long heldBytes() {
    return COPIES * givenBytes + loadingBytes + supervision.allocatedBytes();
  }

  /** The same while it is not idle. */
  long activeBytes() {
    boolean hasNothing = execution == null && permit.isQueuedAsLarge();
    return inbox.bytes() + (hasNothing ? 0 : Math.max(expectedBytes, heldBytes()));
  }

  /** Whether it has waited since this time for an answer from a shard or from the control group. */
  boolean isStalledSince(long millis) {
    return activity == Activity.AWAITING && awaitingSince <= millis && !permit.isQueuedAsLarge();
  }

  /** Whether it waits for a check that needs a shard without a leader. */
  boolean isCheckingLeaderlessShard() {
    return claimsInCheck.stream()
        .map(claim -> worker.router.shardOf(claim.getPattern().getChannel().getKey()))
        .anyMatch(shard -> worker.router.isLeaderless(Groups.ofShard(shard)));
  }

  /** Whether it waits in a shard's queue of contenders, or has its turn there. */
  boolean isContending() {
    return conflictRetry.hasReservation();
  }

  /** Whether dropping it now would free little, or would waste an append. */
  boolean isWorthKeeping() {
    return appendingBytes > 0 || permit.isQueuedAsLarge();
  }

  /** What must be remembered to run the workflow again. */
  ActiveRuns.Waiting asWaiting() {
    return new ActiveRuns.Waiting(
        id, inbox.newest().getRevision(), inbox.takeReadAgain() || mustRecheck, activeBytes());
  }

  void advance() {
    scheduling = Scheduling.UNQUEUED;
    if (activity == Activity.READY) {
      guarded(this::step);
    }
  }

  void advanceBetweenOtherWork() {
    betweenOtherWork = true;
    advance();
    betweenOtherWork = false;
  }

  private void drop() {
    if (execution != null) {
      execution.close();
      execution = null;
    }
  }

  private void step() {
    var wake = inbox.newest();
    if (phase == Phase.COMMITTING && wake.getRevision() == revision + 1 && wake.hasConflict()) {
      phase = Phase.RUNNING;
      revision++;
      conflictRetry.met(wake.getConflict());
    }

    if (execution == null && revision == 0 && inbox.first().hasStart()) {
      begin(inbox.first());
    } else if (execution == null || wake.getRevision() > revision) {
      load(Load.newBuilder());
    } else if (phase == Phase.COMMITTING) {
      worker.markIdle(this);
    } else {
      feed(execution);
      proceed(execution);
    }
  }

  private void begin(Wake wake) {
    revision = wake.getRevision();
    startNonce = wake.getStartNonce();
    open(History.newBuilder().setStart(wake.getStart()).build(), null);
  }

  private void feed(ExecutionHandle execution) {
    if (inbox.takeWoken()) {
      phase = Phase.RUNNING;
    }
    for (var answer : inbox.takeAnswers()) {
      givenBytes += answer.getBody().size();
      // Only a parked run can be evicted.
      parkNow |= Flows.isLarge(answer.getBody().size());
      pendingAppend.saw(answer);
      execution.answer(answer);
    }
    if (inbox.takeReadAgain()) {
      mustRecheck = true;
      retrial.watchFired();
      execution.readAgain();
    }
  }

  private void proceed(ExecutionHandle execution) {
    invariant(phase != Phase.COMMITTING, "%s runs on while it commits", id);
    if (phase == Phase.PARKED) {
      permit.release();
      worker.markIdle(this);
      return;
    }
    if (worker.givesWay(this)) {
      return;
    }
    if (!betweenOtherWork && supervision.isLikelyToOverrun()) {
      yieldLane();
      return;
    }
    if (!execution.isReady()) {
      if (supervision.needsSecondTry()) {
        permit.release();
      }
      Consumer<Boolean> ready = then(_ -> onPrepared(execution));
      execution.prepare(worker.loop.wallMillis(), () -> ready.accept(true));
      return;
    }
    var pause = execution.run(worker.loop.wallMillis());
    if (ComparisonCost.isTooHigh(execution, pause)) {
      giveUpUnlessStale(Endings.TOO_COSTLY);
      return;
    }
    switch (pause) {
      case Pause.Preempted() -> yieldLane();
      case Pause.Reading(var find) -> read(execution, find);
      case Pause.Yielded() -> {
        markYielded();
        checkAndAppend(execution, false, Append.newBuilder());
      }
      case Pause.Waiting(var blockedOn) -> await(execution, blockedOn);
      case Pause.Returned returned -> chooseChildrensPrograms(execution, returned);
      case Pause.Aborted(var ending) -> abort(execution, ending);
    }
  }

  /** A sandbox may have returned a large checkpoint, which is charged before it is appended. */
  private void onPrepared(ExecutionHandle execution) {
    loadingBytes = 0;
    worker.stepped(this);
    if (activity != Activity.STOPPED) {
      skippingDamage(() -> proceed(execution));
    }
  }

  private void markYielded() {
    if (scheduling == Scheduling.UNQUEUED) {
      scheduling = Scheduling.YIELDED;
    }
  }

  private void yieldLane() {
    markYielded();
    worker.schedule(this);
  }

  private void read(ExecutionHandle execution, Find find) {
    if (find.hasSnapshot()) {
      permit.release(); // An old snapshot may take long to read.
      Runnable tooOld = () -> giveUp(Endings.SNAPSHOT_TOO_OLD);
      cancelRequest =
          worker.snapshots.find(
              find, then(found -> found.ifPresentOrElse(it -> give(execution, it), tooOld)));
      return;
    }
    if (retrial.readsAtPosition()) {
      Consumer<Found> give = page -> give(execution, retrial.found(page));
      cancelRequest =
          worker.snapshots.find(
              retrial.atPosition(find),
              then(found -> found.ifPresentOrElse(give, retrial::leavePosition)));
      return;
    }
    retrial.readElsewhere();
    var speculative = spaceReads.guess(find);
    if (speculative == null) {
      spaceReads.ask(find, then(found -> give(execution, found)));
    } else {
      give(execution, speculative);
      proceed(execution);
    }
  }

  private void give(ExecutionHandle execution, Found found) {
    givenBytes += found.getSerializedSize();
    execution.found(found);
  }

  private void await(ExecutionHandle execution, List<Claim> blockedOn) {
    if (!blockedOn.isEmpty()) {
      var blocked = Blocked.newBuilder().addAllUntil(blockedOn).addAllClaims(execution.claims());
      boolean recheck = mustRecheck && blocked.getClaimsCount() > 0;
      checkAndAppend(execution, recheck, Append.newBuilder().setParked(true).setBlocked(blocked));
    } else if (parkNow || execution.mustAppend() || conflictRetry.hasReservation()) {
      int flow = Flows.of(execution.claims());
      checkAndAppend(execution, false, Append.newBuilder().setParked(true).setFlow(flow));
    } else {
      conflictRetry.leave();
      permit.release();
      worker.parkLater(this);
    }
  }

  private void chooseChildrensPrograms(ExecutionHandle execution, Pause.Returned returned) {
    if (returned.ending().getCommitActions().getWorkflowsCount() == 0) {
      commit(execution, returned);
      return;
    }
    int bytes = returned.ending().getCommitActions().getSerializedSize();
    if (permit.isTooSmallFor(bytes)) {
      queueAsLarge(bytes);
      return;
    }
    var latest = new LatestDeploy(worker, returned.ending());
    Consumer<Boolean> loaded =
        then(_ -> commit(execution, new Pause.Returned(latest.apply(), returned.deltas())));
    latest.load(() -> loaded.accept(true));
  }

  private void commit(ExecutionHandle execution, Pause.Returned returned) {
    if (returned.ending().hasPosition()) {
      end(execution, returned.ending()); // A read-only workflow is ordered at its snapshot.
      return;
    }
    if (returned.deltas().isEmpty()) {
      check(execution, position -> end(execution, Endings.at(position, returned.ending())));
      return;
    }
    var parts = conflictRetry.parts(execution.claims(), returned.deltas());
    int bytes = parts.stream().mapToInt(Part::getSerializedSize).sum();
    if (permit.isTooSmallFor(bytes)) {
      queueAsLarge(bytes);
      return;
    }
    var conflict = conflictRetry.takeConflict();
    var verdict = conflict == null ? Verdict.GRANTED : conflict.getVerdict();
    var contested =
        parts.stream()
            .filter(part -> conflict != null && part.getShard() == conflict.getShard())
            .findFirst();
    if (verdict == Verdict.OVERFLOW) {
      verify(execution, () -> end(execution, Endings.OVERFLOW));
    } else if ((verdict == Verdict.STALE || verdict == Verdict.BUSY) && contested.isPresent()) {
      permit.release();
      conflictRetry.queue(
          ReservedPart.of(contested.get(), List.of()), then(stale -> onReserved(execution, stale)));
    } else if (conflict == null && worker.speculativeReads.distrusts(execution.claims())) {
      // A claim is probably false, so check first. A check costs a fraction of a failed attempt.
      verify(execution, () -> worker.speculativeReads.trust(execution.claims()));
    } else {
      var contender = conflictRetry.attempt(parts, worker.loop.wallMillis());
      end(
          execution,
          returned.ending(),
          Append.newBuilder().setContender(contender).addAllParts(parts));
    }
  }

  /**
   * Waits among the large requests. If others are waiting too, the execution is dropped and later
   * replayed, so that the queue holds no staged tuples.
   */
  private void queueAsLarge(int bytes) {
    conflictRetry.leave();
    if (worker.scheduler.hasWaiting(Priority.START, Flows.LARGE)) {
      drop();
    }
    Consumer<Boolean> admitted = then(_ -> {});
    permit.acquireLarge(worker.scheduler, bytes, () -> admitted.accept(true));
  }

  /**
   * Continues after a reservation is granted. If the shard has reported false claims, the run
   * rewinds without a check, which would delay the shard's queue.
   */
  private void onReserved(ExecutionHandle execution, List<Claim> stale) {
    if (stale.isEmpty()) {
      verify(execution, () -> {});
    } else {
      rewind(execution, stale);
    }
  }

  private void abort(ExecutionHandle execution, Ending ending) {
    if (ending.getPause()) {
      // Check the claims first. A failure that was caused by a stale read is rewound like any other
      // outcome.
      verify(
          execution,
          () ->
              pause(
                  Append.newBuilder().setProgress(execution.drain()),
                  ending.getReason(),
                  ending.getDetail()));
    } else if (execution.claims().isEmpty()) {
      end(execution, ending);
    } else {
      check(execution, position -> end(execution, Endings.at(position, ending)));
    }
  }

  /** Pauses the workflow until an operator acts. The append need have no progress. */
  private void pause(Append.Builder append, String reason, String detail) {
    conflictRetry.leave();
    append(append.setPaused(Paused.newBuilder().setReason(reason).setDetail(detail)));
  }

  private void end(ExecutionHandle execution, Ending ending) {
    conflictRetry.leave();
    end(execution, ending, Append.newBuilder());
  }

  private void end(ExecutionHandle execution, Ending ending, Append.Builder attempt) {
    supervision.ended();
    append(attempt.setProgress(execution.drain()).setEnding(ending));
  }

  private void checkAndAppend(ExecutionHandle execution, boolean always, Append.Builder how) {
    Runnable append =
        () -> {
          if (how.getParked()) {
            conflictRetry.leave();
          }
          append(how.setProgress(execution.drain()));
        };
    if (always || execution.needsCheck() || spaceReads.hasUncheckedSpeculation()) {
      boolean forTimers =
          !always && !spaceReads.hasUncheckedSpeculation() && execution.onlyStartsTimers();
      if (forTimers && wasRewound) {
        checkForTimers(execution, append);
      } else {
        verify(execution, append);
      }
    } else {
      append.run();
    }
  }

  /**
   * A timer needs a view that was true, not one that still is. Otherwise a workflow that has once
   * read a busy channel would be rewound at each timer. So claims that an earlier check has passed
   * may have turned false, if the newer ones are true both now and at the position of that check.
   */
  private void checkForTimers(ExecutionHandle execution, Runnable ifTrue) {
    var claims = execution.claims();
    var resume = afterCheckOf(claims);
    cancelRequest =
        worker.snapshots.check(
            claims,
            (position, stale) ->
                resume.accept(() -> judgeForTimers(execution, position, stale, ifTrue)),
            () -> resume.accept(() -> giveUpUnlessStale(Endings.TOO_COSTLY)));
  }

  private void judgeForTimers(
      ExecutionHandle execution, Position position, List<Claim> stale, Runnable ifTrue) {
    if (stale.isEmpty()) {
      trueView = new TrueView(position, worker.loop.millis(), new HashSet<>(execution.claims()));
    }
    var view = trueView;
    if (stale.isEmpty()
        || view == null
        || !view.claims().containsAll(stale)
        || worker.loop.millis() - view.checkedAtMillis() > WorkflowTimings.MAX_VIEW_AGE_MILLIS) {
      judge(execution, stale, ifTrue);
      return;
    }
    var newer = execution.claims().stream().filter(it -> !view.claims().contains(it)).toList();
    Consumer<Boolean> judged =
        then(
            wereTrue -> {
              if (wereTrue) {
                view.claims().clear();
                view.claims().addAll(execution.claims());
                execution.checked();
                ifTrue.run();
              } else {
                judge(execution, stale, ifTrue);
              }
            });
    cancelRequest = worker.snapshots.wereTrueAt(view.position(), newer, judged);
  }

  /** Checks every claim against one snapshot, and rewinds if any is false. */
  private void verify(ExecutionHandle execution, Runnable ifTrue) {
    var claims = execution.claims();
    var resume = afterCheckOf(claims);
    cancelRequest =
        worker.snapshots.verify(
            claims,
            stale -> resume.accept(() -> judge(execution, stale, ifTrue)),
            () -> resume.accept(() -> giveUpUnlessStale(Endings.TOO_COSTLY)));
  }

  /** Like {@link #verify}, for an ending that needs the snapshot's position. */
  private void check(ExecutionHandle execution, Consumer<Position> ifTrue) {
    var claims = execution.claims();
    var resume = afterCheckOf(claims);
    cancelRequest =
        worker.snapshots.check(
            claims,
            (position, stale) ->
                resume.accept(() -> judge(execution, stale, () -> ifTrue.accept(position))),
            () -> resume.accept(() -> giveUpUnlessStale(Endings.TOO_COSTLY)));
  }

  /** Like {@link #then}, for the answer to a check. */
  private Consumer<Runnable> afterCheckOf(List<Claim> claims) {
    claimsInCheck = claims;
    return then(
        next -> {
          claimsInCheck = List.of();
          next.run();
        });
  }

  private void judge(ExecutionHandle execution, List<Claim> stale, Runnable ifTrue) {
    mustRecheck = false;
    if (stale.isEmpty()) {
      spaceReads.confirmed();
      execution.checked();
      ifTrue.run();
    } else if (conflictRetry.checkFailed()) {
      rewindInTurn(execution, stale);
    } else {
      rewind(execution, stale);
    }
  }

  /** Gets a reservation on a shard where claims keep turning false, and only then reads again. */
  private void rewindInTurn(ExecutionHandle execution, List<Claim> stale) {
    int shard = worker.router.shardOf(stale.getFirst().getPattern().getChannel().getKey());
    var parts = conflictRetry.parts(execution.claims(), List.of());
    var contested = parts.stream().filter(it -> it.getShard() == shard).findFirst().orElseThrow();
    permit.release();
    conflictRetry.queue(
        ReservedPart.of(contested, stale),
        then(more -> rewind(execution, Stream.concat(stale.stream(), more.stream()).toList())));
  }

  /**
   * Rewinds to before the first false claim. A wrong speculative read is not counted as a rewind,
   * since the workflow never really observed that state.
   */
  private void rewind(ExecutionHandle from, List<Claim> stale) {
    trueView = null;
    retrial.leavePosition();

    long event = from.firstEventBehind(stale);
    if (!spaceReads.refuted(stale)) {
      pendingAppend.rewound(event, stale);
      wasRewound = true;
    }
    conflictRetry.takeConflict();
    execution = from.rewind(event);
    if (execution == null) {
      load(Load.newBuilder().setUntil(event));
    }
  }

  private void append(Append.Builder builder) {
    var pieces = AppendPieces.of(builder.build());
    if (pieces.stream().anyMatch(piece -> piece.getSerializedSize() > AppendPieces.MAX_BYTES)) {
      giveUpUnlessStale(Endings.TOO_LARGE);
      return;
    }
    parkNow = false;
    appendInOrder(pieces);
  }

  private void appendInOrder(List<Append> pieces) {
    var builder = pieces.getFirst().toBuilder();
    builder.setWorkflow(id).setRevision(revision).setWorker(worker.router.self());
    builder.setStartNonce(startNonce).setSeenInOrder(true);
    pendingAppend.addTo(builder);
    var append = builder.setNonce(worker.loop.random().nextLong() | 1).build();
    pendingAppend = new PendingAppend();
    worker.appending(this);
    appendingBytes = append.getSerializedSize();
    Consumer<Appended> goOn =
        then(
            appended -> {
              onAppended(append, appended);
              if (appended.getAccepted() && pieces.size() > 1) {
                appendInOrder(pieces.subList(1, pieces.size()));
              } else {
                // Not before the last piece, or it could be made to give way after each first one.
                hasProgressed |= appended.getAccepted();
              }
            });
    worker.caller.appendAndSend(
        append,
        trace,
        appended -> {
          if (activity == Activity.STOPPED) {
            worker.chargeOrphan(-appendingBytes);
          }
          appendingBytes = 0;
          // Log even if the run has stopped. When an append ends or pauses the workflow, the home's
          // order to forget the run arrives before this response.
          if (appended.getAccepted()) {
            writeProgramLog(append);
          }
          goOn.accept(appended);
        });
  }

  private void writeProgramLog(Append append) {
    for (var line : append.getProgress().getLogList()) {
      PROGRAM_LOG.atLevel(Level.valueOf(line.getLevel())).log("{}: {}", id, line.getText());
    }
  }

  private void onAppended(Append append, Appended appended) {
    if (appended.getAccepted()) {
      startNonce = 0;
      expectedBytes = 0;
      refusalsInARow = 0;
      retrial.appended();
    }
    if (!appended.getAccepted()) {
      drop();
      if (++refusalsInARow > MAX_HASTY_REFUSALS) {
        // After a split, the home's order to drop this run may go to another lane.
        continueAfterAPause();
      }
    } else if (append.hasPaused() || (append.hasEnding() && append.getPartsCount() == 0)) {
      worker.forget(this);
    } else {
      revision++;
      phase = phaseAfter(append);
    }
  }

  private void continueAfterAPause() {
    Consumer<Boolean> later = then(_ -> {});
    worker.loop.after(worker.loop.timings().rpc().retryPauseMillis, () -> later.accept(true));
  }

  private static Phase phaseAfter(Append append) {
    if (append.getPartsCount() > 0) {
      return Phase.COMMITTING;
    }
    return append.getParked() ? Phase.PARKED : Phase.RUNNING;
  }

  private void load(Load.Builder load) {
    drop();
    // Discard earlier wakes, since the history will have every answer recorded so far.
    inbox.takeAnswers();
    inbox.takeWoken();
    long heardOf = inbox.newest().getRevision();
    retrial.cut().ifPresent(load::setUntil);
    load.setWorkflow(id).setWorker(worker.router.self().getNode());
    loadPage(load, heardOf, Loaded.newBuilder());
  }

  private void loadPage(Load.Builder load, long heardOf, Loaded.Builder soFar) {
    var asked = soFar.hasNext() ? load.clone().setCursor(soFar.getNext()) : load.clone();
    cancelRequest =
        worker.router.askHome(
                id,
                HomeRequest.newBuilder().setLoad(asked),
                then(response -> onPage(load, heardOf, soFar, response.getLoaded())))
            ::cancel;
  }

  private void onPage(Load.Builder load, long heardOf, Loaded.Builder soFar, Loaded page) {
    if (!page.hasHistory() || (!soFar.hasNext() && !page.hasNext())) {
      onLoaded(load, heardOf, page);
    } else if (soFar.hasNext() && page.getRevision() != soFar.getRevision()) {
      loadPage(load, heardOf, Loaded.newBuilder());
    } else {
      merge(soFar.getHistoryBuilder(), page.getHistory());
      soFar.clearNext().mergeFrom(page.toBuilder().clearHistory().build());
      if (page.hasNext()) {
        loadPage(load, heardOf, soFar);
      } else {
        onLoaded(load, heardOf, soFar.build());
      }
    }
  }

  private void merge(History.Builder soFar, History page) {
    var piece = page.getCheckpoint();
    var before = soFar.getCheckpoint();
    soFar.mergeFrom(page);
    if (piece.getPieces() > 0) {
      soFar.setCheckpoint(CheckpointPieces.join(before, piece));
      loadingBytes = CheckpointPieces.totalBytes(piece); // Without room, it gives way at the first.
    }
  }

  private void onLoaded(Load.Builder load, long heardOf, Loaded loaded) {
    if (!loaded.hasHistory()) {
      if (!inbox.takeWoken()) {
        worker.forget(this);
      }
      return;
    }
    if (loaded.getRevision() < heardOf) {
      // The answer came from a deposed leader, so ask again shortly.
      continueAfterAPause();
      return;
    }
    if (loaded.getRevision() != revision) {
      // Another worker may have rewound it.
      trueView = null;
      retrial.abandon();
      if (load.hasUntil()) {
        return;
      }
    }
    revision = loaded.getRevision();
    startNonce = 0;
    pendingAppend.sawInstead(loaded.getUnseenList());
    conflictRetry.restore(loaded.getContender());
    if (loaded.hasConflict() && !load.hasUntil()) {
      conflictRetry.met(loaded.getConflict());
    }
    open(loaded.getHistory(), load);
  }

  /** Builds the execution. {@code load} is what fetched the history, if anything did. */
  private void open(History loaded, Load.@Nullable Builder load) {
    if (worker.converter.isNeededFor(loaded.getStart())) {
      Consumer<Boolean> loadAgain = then(_ -> {});
      worker.converter.convert(id, revision, () -> loadAgain.accept(true));
      return;
    }
    int maxBytes = supervision.maxCheckpointBytes();
    var history = loaded.toBuilder().setMaxCheckpointBytes(maxBytes).build();
    trace = history.getStart().getTrace();
    permit.startedBy(history.getStart());
    var checkpoint = history.getCheckpoint();
    loadingBytes = CheckpointPieces.areNeededFor(checkpoint) ? checkpoint.getState().size() : 0;
    givenBytes = history.getSerializedSize() - loadingBytes;
    parkNow |= Flows.isLarge(history.getSerializedSize()) && load != null;
    phase = Phase.RUNNING;
    long at = checkpoint.getAt();
    skipCheckpoint =
        damage -> {
          LOG.warn("{}: the checkpoint at event {} is damaged, so it is skipped", id, at, damage);
          load((load == null ? Load.newBuilder() : load).setCheckpointBefore(at));
        };
    var opening =
        new Callback<Program>(
            then(
                program ->
                    skippingDamage(
                        () -> {
                          if (history.getUntil() > 0
                              && !program.isReadOnly(history.getStart().getType())) {
                            retrial.loadedEvents();
                          }
                          execution = supervision.open(program, history);
                          if (load != null) {
                            pendingAppend.resumed(execution.replayed());
                          }
                        })));
    cancelRequest = opening::cancel;
    worker.programLoader.accept(history.getStart().getProgram(), opening);
  }

  private void skippingDamage(Runnable restoring) {
    try {
      restoring.run();
    } catch (Execution.DamagedCheckpoint damage) {
      skipCheckpoint.accept(damage);
    }
  }

  /**
   * Marks the run busy, and returns a callback that runs the action and then schedules the run
   * again.
   */
  private <T> Consumer<T> then(Consumer<T> action) {
    if (activity == Activity.READY) {
      activity = Activity.AWAITING;
      awaitingSince = worker.loop.millis();
    }
    return value -> {
      if (activity == Activity.STOPPED) {
        return;
      }
      activity = Activity.READY;
      guarded(() -> action.accept(value));
      if (activity == Activity.READY) {
        worker.schedule(this);
      }
    };
  }

  /**
   * Runs a step and handles its failures. An interpreter bug aborts the workflow, so that it cannot
   * crash one worker after another.
   */
  private void guarded(Runnable step) {
    try {
      step.run();
    } catch (ExecutionHandle.Lost _) {
      drop();
      worker.schedule(this);
    } catch (ExecutionHandle.Runaway runaway) {
      if (supervision.isBuiltIn()) {
        giveUpUnlessStale(Endings.TOO_COSTLY);
      } else {
        unlessStale(
            () -> {
              supervision.pausedAsRunaway();
              pause(Append.newBuilder(), "runaway", String.valueOf(runaway.getMessage()));
            });
      }
    } catch (RuntimeException e) {
      LOG.error("{}: the interpreter failed", id, e);
      giveUp(Endings.ofBug(e));
    }
    worker.stepped(this);
  }

  private void giveUpUnlessStale(Ending ending) {
    unlessStale(() -> giveUp(ending));
  }

  /** Stops a workflow that has gone beyond a limit, if its view was true. See {@link Retrial}. */
  private void unlessStale(Runnable stop) {
    var stopped = execution;
    if (stopped == null || retrial.isAtOnePosition()) {
      stop.run();
      return;
    }
    conflictRetry.leave();
    var claims = stopped.claims();
    Runnable retryUnchecked = () -> retry(stopped, List.of());
    if (!stopped.knowsAllClaims()
        || ComparisonCost.of(claims, List.of()) > ComparisonCost.MAX_COMPARISONS) {
      retryUnchecked.run();
    } else if (claims.isEmpty()) {
      stop.run();
    } else {
      var resume = afterCheckOf(claims);
      cancelRequest =
          worker.snapshots.verify(
              claims,
              stale -> resume.accept(stale.isEmpty() ? stop : () -> retry(stopped, stale)),
              () -> resume.accept(retryUnchecked));
    }
  }

  /** Starts from the home's history, since the execution may be broken, or drained in vain. */
  private void retry(ExecutionHandle stopped, List<Claim> stale) {
    trueView = null;
    if (stale.isEmpty()) {
      pendingAppend.rewound();
    } else if (!spaceReads.refuted(stale)) {
      pendingAppend.rewound(stopped.firstEventBehind(stale), stale);
    }
    conflictRetry.takeConflict();
    retrial.begin(stopped.firstEventBehind(stopped.claims()));
    load(Load.newBuilder());
  }

  private void giveUp(Ending ending) {
    conflictRetry.leave();
    append(Append.newBuilder().setEnding(ending));
  }
}
