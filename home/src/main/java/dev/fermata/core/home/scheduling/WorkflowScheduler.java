package dev.fermata.core.home.scheduling;

import static dev.fermata.core.home.scheduling.Backlog.TO_RUN;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.home.scheduling.Assignments.Assignment;
import dev.fermata.core.home.state.HistoryPages;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.home.task.WorkerPool;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Pinger;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Load;
import dev.fermata.core.schema.Loaded;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.Tenancy;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.tuple.Namespace;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Assigns runnable workflows to workers, and wakes them. A parked workflow has no entry here.
 * Assigning a workflow to a second worker is always safe, since only one of the two can append.
 *
 * <p>A workflow for which there is no room yet, to run or to commit, waits in the {@link Backlog}.
 */
public final class WorkflowScheduler implements LeaderTask {

  /** One tick reads workflows from the store until they make this much. */
  private static final int MAX_READ_BYTES = 8 << 20;

  private static final Tenancy SLEEPER = Tenancy.newBuilder().setSleeper(true).build();

  private final WorkflowTable workflows;
  private final WorkerPool workerPool;
  private final Pinger pinger;
  private final Loop loop;
  private final Assignments assignments;

  /**
   * For each worker in use, its count of lost connections when it was first assigned work. A higher
   * count means that wakes may have been lost.
   */
  private final Map<String, Integer> workers = new LinkedHashMap<>();

  private final BooleanSupplier isAShardMissing;
  private final Gathering gathering;
  private final Backlog backlog;

  private long readBytes;

  /** Whether a shard has been found missing since the last tick. */
  private boolean inOutage;

  private boolean watchesWait;
  private boolean owesReminders;
  private long ticks;

  public WorkflowScheduler(
      WorkflowTable workflows,
      WorkerPool workerPool,
      Pinger pinger,
      Loop loop,
      LaneScheduler lane,
      BooleanSupplier isAShardMissing,
      IntPredicate hasRoomToCommit,
      Consumer<String> watchAgain) {
    this.isAShardMissing = isAShardMissing;
    this.assignments = new Assignments(lane.memory());
    this.gathering = new Gathering(lane, loop);
    this.backlog =
        new Backlog(workflows, assignments, lane.memory(), gathering, hasRoomToCommit, watchAgain);
    this.workflows = workflows;
    this.workerPool = workerPool;
    this.pinger = pinger;
    this.loop = loop;
  }

  @Override
  public void onChange(WorkflowState workflow) {
    var assignment = assignments.get(workflow.id());
    if (assignment != null && assignment.revision != workflow.revision()) {
      assignment.revision = workflow.revision();
      assignments.charge(assignment, 0);
      assignment.activeAt = loop.millis();
      assignment.timeoutMillis = loop.timings().workflow().remindAfterMillis;
      assignments.setReadAgain(assignment, false);
      assignment.woken &= workflow.conflict() == null;
      // A call or a timer can be answered again after it was cancelled.
      assignment.sentAnswers.retainAll(callsOf(workflow.calls().unseen()));
    }
    if (workflow.hasEnded()) {
      unassign(workflow);
    } else if (workflow.isRunnable()) {
      wakeOrDefer(workflow, false);
    } else if (assignment != null && assignment.earlyAnswers.isEmpty() && !assignment.readAgain) {
      assignments.remove(workflow.id());
    }
  }

  /**
   * Sends answers to the worker while the log is still writing them, which removes one replicated
   * write from the path to the ack. Returns a task to run once the answers have been applied.
   */
  public Runnable forwardEarly(WorkflowState workflow, List<Answer> answers) {
    var assignment = assign(workflow);
    if (!assignment.woken && workflow.calls().hasUnseen()) {
      sendWake(workflow, assignment, workflow.calls().unseen());
    }
    assignment.earlyAnswers.add(answers);
    sendWake(workflow, assignment, answers);
    return () -> assignment.earlyAnswers.remove(answers);
  }

  /**
   * Sends a start to a worker before the log has it. No further wake follows when it is applied.
   */
  public void startEarly(Start start, long nonce, long revision) {
    makeRoomForANewOne();
    var assignment = assign(start.getWorkflow(), start, revision);
    assignment.woken = true;
    var wake = Wake.newBuilder().setWorkflow(start.getWorkflow()).setRevision(revision);
    workerPool.send(assignment.worker, wake.setStart(start).setStartNonce(nonce));
  }

  /** Wakes a workflow because a watch of its blocked branches has fired. */
  public void readAgain(WorkflowState workflow) {
    wakeOrDefer(workflow, true);
  }

  /** Takes a workflow from its worker until the shard has room for its attempt to commit. */
  public void deferCommit(Append append, int shard) {
    var id = append.getWorkflow();
    var assignment = assignments.get(id);
    if (assignment != null && assignment.readAgain && backlog.isOverdrawn()) {
      // If it were left out, its watch would fire again at once. So it waits for its reminder.
      assignments.charge(assignment, 0);
      tellToDrop(append.getWorker().getNode(), id);
      return;
    }
    var old = assignments.remove(id);
    if (old != null) {
      backlog.add(
          new Backlog.Entry(id, old.type, shard, append.getSerializedSize(), old.readAgain));
    }
    if (mayBeLeftOut(id)) {
      // Its worker would otherwise load it again at once, and come back here.
      tellToDrop(append.getWorker().getNode(), id);
    }
  }

  public boolean isAssigned(String id) {
    return assignments.has(id);
  }

  public boolean isSleeper(WorkflowState workflow) {
    return gathering.isSleeper(workflow);
  }

  /** Null unless the workflow is assigned. */
  @Nullable String typeOf(String id) {
    var assignment = assignments.get(id);
    return assignment == null ? null : assignment.type;
  }

  /** Whether the workflow is better left asleep, even with so many more answers. */
  public boolean mayGather(WorkflowState workflow, int arriving) {
    return backlog.letsGather(workflow, arriving);
  }

  /** Whether waking the workflow needs memory that it cannot have yet. */
  public boolean mustWait(WorkflowState workflow) {
    return backlog.holdsLargeOnes() && !assignments.has(workflow.id()) && largeBytes(workflow) > 0;
  }

  /** Whether the backlog has too many of this start's type. */
  boolean isFullOf(Start start) {
    return backlog.isFullOf(StartGates.typeOf(start), this::isInOutage);
  }

  /** See {@link Backlog#fillOf}. */
  double backlogFillOf(Start start) {
    return backlog.fillOf(StartGates.typeOf(start));
  }

  private boolean isInOutage() {
    inOutage = inOutage || isAShardMissing.getAsBoolean();
    return inOutage;
  }

  /** In an outage the oldest assignment is likely to be stuck, so it gives way to a new one. */
  private void makeRoomForANewOne() {
    if (!assignments.hasRoom(false) && isInOutage()) {
      var oldest = assignments.all().firstEntry();
      assignments.remove(oldest.getKey());
      backlog.leaveOut(oldest.getKey(), oldest.getValue().readAgain);
      tellToDrop(oldest.getValue().worker, oldest.getKey());
    }
  }

  /** Whether there is no room to assign one more workflow. If so, stuck ones soon give way. */
  public boolean mustWatchesWait(Namespace namespace) {
    watchesWait = !assignments.hasRoom(true);
    return watchesWait && !assignments.isBelowItsPart(namespace);
  }

  @Override
  public void close() {
    backlog.close();
    assignments.close();
  }

  private void wakeOrDefer(WorkflowState workflow, boolean readAgain) {
    if (!assignments.hasRoom(readAgain)
        && !hasEntry(workflow.id())
        && !assignments.isBelowItsPart(Namespace.of(workflow.id()))) {
      backlog.leaveOut(workflow.id(), readAgain);
    } else if (mustWait(workflow)) {
      deferRun(workflow, readAgain);
    } else if (!readAgain && mayGather(workflow, 0)) {
      var type = StartGates.typeOf(workflow.start());
      backlog.add(new Backlog.Entry(workflow.id(), type, gathering.lineOf(workflow), 0, false));
    } else {
      wake(workflow, readAgain);
    }
  }

  private void deferRun(WorkflowState workflow, boolean readAgain) {
    var type = StartGates.typeOf(workflow.start());
    backlog.add(new Backlog.Entry(workflow.id(), type, TO_RUN, largeBytes(workflow), readAgain));
  }

  /** Whether a workflow may lack an entry only for want of room. */
  private boolean mayBeLeftOut(String id) {
    return (watchesWait || backlog.hasLeftOut()) && !hasEntry(id);
  }

  /**
   * A small workflow that is left out may still be loaded. Its turn in its worker's queue could
   * otherwise always come just while it has no assignment.
   */
  private boolean mayLoad(WorkflowState workflow, String worker) {
    var assignment = assignments.get(workflow.id());
    return assignment == null
        ? mayBeLeftOut(workflow.id()) && largeBytes(workflow) == 0
        : assignment.worker.equals(worker);
  }

  private boolean hasEntry(String id) {
    return assignments.has(id) || backlog.isInLine(id);
  }

  /** Takes in a workflow that may have been left out, and returns whether more may follow now. */
  private boolean takeIn(String id) {
    var workflow = hasEntry(id) ? null : read(id);
    if (workflow != null && workflow.isRunnable()) {
      backlog.visited(workflow);
      wakeOrDefer(workflow, false);
    }
    return assignments.hasRoom(false) && readBytes < MAX_READ_BYTES;
  }

  private @Nullable WorkflowState read(String id) {
    var workflow = workflows.find(id);
    readBytes += Assignments.ENTRY_BYTES + (workflow == null ? 0 : workflow.historyBytes());
    return workflow;
  }

  private void wake(WorkflowState workflow, boolean readAgain) {
    var assignment = assign(workflow);
    if (readAgain) {
      assignments.setReadAgain(assignment, true);
      assignment.woken = false;
    }
    sendWake(workflow, assignment, workflow.calls().unseen());
  }

  private void wakeIfNeeded(String id, boolean readAgain) {
    var workflow = workflows.find(id);
    if (workflow != null && (readAgain ? workflow.isOpen() : workflow.isRunnable())) {
      wake(workflow, readAgain);
    }
  }

  private static long largeBytes(WorkflowState workflow) {
    int bytes = Math.clamp(workflow.historyBytes(), 0, Integer.MAX_VALUE);
    return Flows.isLarge(bytes) ? bytes : 0;
  }

  public int size() {
    return assignments.all().size();
  }

  public Loaded load(Load load) {
    var workflow = workflows.find(load.getWorkflow());
    var assignment = assignments.get(load.getWorkflow());
    if (workflow == null && assignment != null) {
      // The worker will drop a workflow that it got early, so it needs a wake after the start.
      assignment.woken = false;
    }
    if (workflow == null || !workflow.isOpen() || !mayLoad(workflow, load.getWorker())) {
      return Loaded.getDefaultInstance();
    }
    var loaded = Loaded.newBuilder().setRevision(workflow.revision());
    var next = HistoryPages.load(workflow, load, loaded.getHistoryBuilder());
    if (next != null) {
      if (assignment != null) {
        assignment.activeAt = loop.millis();
      }
      return loaded.setNext(next).build();
    }
    loaded.setContender(workflow.contender());
    var unseen = workflow.calls().unseen();
    unseen.forEach(answer -> loaded.addUnseen(Answers.seen(answer)));
    // Answers that were sent early may be lost with the execution that this load replaces, so they
    // must be sent again.
    if (assignment != null) {
      assignment.sentAnswers.retainAll(callsOf(unseen));
      assignment.earlyAnswers.forEach(early -> sendWake(workflow, assignment, early));
    }
    var conflict = workflow.conflict();
    return (conflict == null ? loaded : loaded.setConflict(conflict)).build();
  }

  @Override
  public void tick() {
    workerPool.tick();
    inOutage = false;
    backlog.release(entry -> wakeIfNeeded(entry.workflow(), entry.readAgain()));
    readBytes = 0;
    boolean remind = ++ticks % loop.timings().workflow().remindSweepTicks == 0;
    if (remind) {
      backlog.allowPass();
    }
    if (assignments.hasRoom(false)) {
      backlog.visitSome(this::isInOutage, this::takeIn);
    }
    var suspected = new HashSet<String>();
    workers.forEach(
        (worker, lostLinks) -> {
          if (!pinger.takesWork(worker) || pinger.lostLinks(worker) != lostLinks) {
            suspected.add(worker);
          }
        });
    if (remind || owesReminders || !suspected.isEmpty()) {
      workers.keySet().removeAll(suspected);
      reassign(suspected);
    }
    if (assignments.all().isEmpty()) {
      workers.clear();
    }
  }

  private void reassign(Set<String> suspected) {
    long now = loop.millis();
    var stuck = new LinkedHashMap<String, Assignment>();
    assignments
        .all()
        .forEach(
            (id, assignment) -> {
              assignment.lost |= suspected.contains(assignment.worker);
              if (assignment.lost || now - assignment.activeAt > assignment.timeoutMillis) {
                stuck.put(id, assignment);
              }
            });
    readBytes = 0;
    owesReminders = false;
    for (var entry : stuck.entrySet()) {
      if (readBytes >= MAX_READ_BYTES) {
        owesReminders = true;
        return;
      }
      remind(entry.getKey(), entry.getValue());
    }
  }

  private void remind(String id, Assignment old) {
    assignments.remove(id);
    var workflow = read(id);
    boolean isLongStuck = old.timeoutMillis >= loop.timings().workflow().maxRemindMillis;
    if (workflow != null && workflow.hasEnded()) {
      unassign(workflow);
    } else if ((watchesWait || backlog.hasLeftOut()) && assignments.isMemorySpent()) {
      backlog.leaveOut(id, old.readAgain); // It is stuck, so those that were left out get a turn.
    } else if (workflow != null && isLongStuck && mustWait(workflow)) {
      deferRun(workflow, old.readAgain);
    } else {
      wakeIfNeeded(id, old.readAgain);
    }
    var renewed = assignments.get(id);
    if (renewed != null && !old.lost) {
      renewed.timeoutMillis =
          Math.min(2 * old.timeoutMillis, loop.timings().workflow().maxRemindMillis);
    }
  }

  private Assignment assign(WorkflowState workflow) {
    boolean isNew = !assignments.has(workflow.id());
    var assignment = assign(workflow.id(), workflow.start(), workflow.revision());
    if (isNew) {
      assignments.charge(assignment, largeBytes(workflow));
    }
    return assignment;
  }

  private Assignment assign(String id, Start start, long revision) {
    var assignment = assignments.get(id);
    if (assignment == null) {
      assignment =
          new Assignment(
              workerPool.workerFor(id),
              StartGates.typeOf(start),
              loop.timings().workflow().remindAfterMillis);
      assignment.revision = revision;
      assignments.setReadAgain(assignment, backlog.remove(id));
      assignment.activeAt = loop.millis();
      assignments.add(id, assignment);
      workers.computeIfAbsent(assignment.worker, pinger::lostLinks);
    }
    return assignment;
  }

  private void sendWake(WorkflowState workflow, Assignment assignment, List<Answer> answers) {
    var wake = Wake.newBuilder();
    for (var answer : answers) {
      // A withdrawal replaces a cancellation, which may have been sent.
      if (assignment.sentAnswers.add(answer.getCall()) || answer.getWithdrawn()) {
        wake.addAnswers(answer);
      }
    }
    if (assignment.woken && wake.getAnswersCount() == 0) {
      return;
    }
    assignment.woken = true;
    assignment.timeoutMillis = loop.timings().workflow().remindAfterMillis;
    wake.setWorkflow(workflow.id()).setRevision(workflow.revision());
    wake.setReadAgain(assignment.readAgain).setFlow(workflow.flow());
    if (workflow.isNew()) {
      wake.setStart(workflow.start());
    } else if (workflow.start().hasStarter() || workflow.start().getParty() != Party.CLIENTS) {
      wake.setTenancy(Flows.tenancyOf(workflow.start()));
    } else if (isSleeper(workflow)) {
      wake.setTenancy(SLEEPER);
    }
    var conflict = workflow.conflict();
    workerPool.send(assignment.worker, conflict == null ? wake : wake.setConflict(conflict));
  }

  /** Tells the workflow's worker to drop it. */
  public void unassign(WorkflowState workflow) {
    backlog.remove(workflow.id());
    var assignment = assignments.remove(workflow.id());
    var worker = assignment == null ? workerPool.workerFor(workflow.id()) : assignment.worker;
    tellToDrop(worker, workflow.id());
  }

  private void tellToDrop(String worker, String id) {
    workerPool.send(worker, Wake.newBuilder().setWorkflow(id).setEnded(true));
  }

  private static Set<ByteString> callsOf(List<Answer> answers) {
    var calls = new HashSet<ByteString>();
    answers.forEach(answer -> calls.add(answer.getCall()));
    return calls;
  }
}
