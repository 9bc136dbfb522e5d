package dev.fermata.core.admission;

import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.timing.AdmissionTimings;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Tenancy;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a lane's waiting work runs next. It serves the {@link Tenant tenants} in turn,
 * the {@link Priority classes} of a tenant in order, and the {@link Flows flows} of a class in
 * turn. While there is room, a task runs in the turn of the event loop in which it was submitted.
 *
 * <p>There is room while the work in progress is below the {@link ConcurrencyLimit}, and the turn's
 * time slice is not used up. That limit is the only measure of this machine's overload. A home
 * passes it on to the nodes that clients ask, by telling them when it {@link Tenant#hasEnoughStarts
 * has enough starts}. So the excess waits and is refused there, and here a refusal only bounds
 * memory and time.
 *
 * <p>A flow's share is measured in cost. Large requests are one flow, in which each counts as many
 * tasks by its size, and for longer by the {@link LargePermit time that it takes}.
 *
 * <p>Each namespace has tenants of its own. While several use the lane, each is kept to its {@link
 * Share} of the time, and the limit aims at shorter turns. See journal/fair-share.md.
 *
 * <p>Invariant: each task is either started or refused, exactly once. See journal/admission.md.
 */
public final class LaneScheduler {
  /**
   * How many tasks start together. Their follow-up work runs before the next batch, in the same
   * time slice.
   */
  private static final int TASKS_IN_A_BATCH = 8;

  /** It arrives, is written, and is answered. */
  private static final int TURNS_OF_A_PREPARE = 3;

  private static final int CLASSES = Priority.values().length;

  /**
   * Commits and answers go first, whoever's they are. The other classes order only one tenant's
   * work, or its resumes could use up every time slice, and another's starts would get none.
   */
  private static final int URGENT_CLASSES = Priority.RESUME.ordinal();

  private static final Comparator<Tenant> LEAST_USED =
      Comparator.comparing(Tenant::share, Share.LEAST_USED);

  final Loop loop;
  final AdmissionTimings timings;
  private final Budgets budgets;
  private final MemoryBudget memory;
  final ConcurrencyLimit limit;
  private final Refusals refusals;
  final Shares shares;
  private final ByNamespace<Team> teams = new ByNamespace<>(() -> new Team(this), Team::isIdle);

  /** The one that has used the lane last. */
  private Team latest;

  /** These two belong to no namespace, and never rest. */
  private final Tenant common;

  private final Tenant controller;

  /** The tenants with waiting tasks, in the order of their turns. */
  final List<Tenant> tenants = new ArrayList<>();

  final Task.Line inProgress = new Task.Line();
  private BooleanSupplier isAShardDown = () -> false;
  private long lastLapseAt;
  private long crowdedAt;
  private double commitWaitMillis;
  private long commitWaitAt;
  private long lastCommitWait;
  int waiting;
  private boolean serving;
  private boolean timerIsSet;

  /** For a lane that has its node's memory to itself. */
  public LaneScheduler(int lane, Loop loop, Budgets budgets, Monitor monitor) {
    this(lane, loop, budgets, new MemoryBudget(budgets.heapBytes()), monitor);
  }

  public LaneScheduler(int lane, Loop loop, Budgets budgets, MemoryBudget memory, Monitor monitor) {
    this.memory = memory;
    this.loop = loop;
    this.timings = loop.timings().admission();
    this.budgets = budgets;
    this.limit = new ConcurrencyLimit(budgets, timings, loop.millis());
    this.lastLapseAt = loop.millis() - timings.permitMillis;
    this.crowdedAt = lastLapseAt;
    this.commitWaitAt = loop.millis();
    this.refusals = new Refusals(lane, loop, monitor);
    this.shares = new Shares(loop);
    this.common = new Tenant(this, new Share(shares, loop), null);
    this.controller = new Tenant(this, common.share(), null);
    this.latest = team(Namespace.DEFAULT);
  }

  public void learnOfOutagesFrom(BooleanSupplier isAShardDown) {
    this.isAShardDown = isAShardDown;
  }

  public Budgets budgets() {
    return budgets;
  }

  public MemoryBudget memory() {
    return memory;
  }

  /**
   * The tenant of work that names no namespace, such as a prepare. While only one uses the lane, it
   * counts as that one's, and so holds back its starts.
   */
  public Tenant common() {
    return shares.areSeveralInUse() ? common : latest.clients;
  }

  /** Finds the tenant for a task, and notes that its namespace uses the lane. */
  public Tenant tenant(Namespace namespace, Party party) {
    var team = team(namespace);
    latest = team;
    shares.noteUse(team.share);
    return switch (party) {
      case CLIENTS, UNRECOGNIZED -> team.clients;
      case CHILDREN -> team.children;
      case TRIGGERS -> team.triggers;
    };
  }

  /**
   * The tenant for the answers and resumes of clients' workflows that began long ago. Those may all
   * come at once, whatever is let in now, so they must not queue ahead of today's workflows.
   */
  public Tenant sleepers(Namespace namespace) {
    var _ = tenant(namespace, Party.CLIENTS);
    return latest.sleepers;
  }

  /**
   * The tenant of a read or a transaction. Those of the triggers' controller never cease, so they
   * count for no namespace.
   */
  public Tenant tenantOfRequest(Namespace namespace, Party party) {
    return party == Party.TRIGGERS ? controller : tenant(namespace, party);
  }

  /** The tenant that runs a workflow. */
  public Tenant tenant(Namespace namespace, Tenancy tenancy) {
    if (tenancy.getSleeper()) {
      return sleepers(namespace);
    }
    return tenancy.getTransaction()
        ? tenantOfRequest(namespace, tenancy.getParty())
        : tenant(namespace, tenancy.getParty());
  }

  public Share share(Namespace namespace) {
    return team(namespace).share;
  }

  private Team team(Namespace namespace) {
    return teams.get(namespace);
  }

  /** Queues work that is never refused. Whoever submits it must bound how much there is. */
  public void submit(Priority priority, int flow, Consumer<Permit> work) {
    common().submit(priority, flow, 0, work);
  }

  /** The same, for a request of so many bytes. */
  public void submit(Priority priority, int flow, int bytes, Consumer<Permit> work) {
    common().submit(priority, flow, bytes, work);
  }

  /** Queues work that may be refused, as {@link Tenant} describes. */
  public void submit(
      Priority priority,
      int flow,
      long timeoutMillis,
      int bytes,
      Consumer<Permit> work,
      Consumer<Cause> refused) {
    common().submit(priority, flow, timeoutMillis, bytes, work, refused);
  }

  /**
   * Queues a child's work. While it waits, it takes up a place in its siblings' share of the
   * starts. So children start no faster than the lane gets through what they cause.
   */
  public void submitCausedBy(
      Namespace namespace,
      int flowOfStarts,
      Priority priority,
      int flow,
      int bytes,
      Consumer<Permit> work) {
    var place = holdBackSiblings(namespace, flowOfStarts);
    team(namespace)
        .children
        .submit(
            priority,
            flow,
            bytes,
            permit -> {
              place.run();
              work.accept(permit);
            });
  }

  /** Takes such a place for a child that waits elsewhere. Run the result once, to give it up. */
  public Runnable holdBackSiblings(Namespace namespace, int flowOfStarts) {
    var siblings = team(namespace).children.queue(Priority.START).flow(flowOfStarts);
    siblings.occupy();
    return () -> {
      siblings.finished(1);
      serveSoon();
    };
  }

  /** Has the work behind {@link Gate gates} looked at now, since one may have opened. */
  public void askGatesAgain() {
    serveSoon();
  }

  /** Runs one slice of long work when the lane has nothing more urgent. It is never refused. */
  public void slice(int flow, Runnable slice) {
    submit(
        Priority.SCAN,
        flow,
        permit -> {
          permit.release();
          slice.run();
        });
  }

  /** Counts a refusal that was made by a bounded queue outside this scheduler. */
  public void countRefusal(Priority priority, Cause cause) {
    refusals.count(priority, cause);
  }

  public int waiting() {
    return waiting;
  }

  public boolean hasWaiting(Priority priority, int flow) {
    for (var tenant : tenants) {
      if (tenant.queue(priority).oldestIn(flow) != null) {
        return true;
      }
    }
    return false;
  }

  /** For how long the oldest answer has been waiting, or 0. */
  public long answerDelayMillis() {
    return delayMillis(Priority.ANSWER);
  }

  private long delayMillis(Priority priority) {
    long delay = 0;
    for (int i = 0; i < tenants.size(); i++) {
      var oldest = tenants.get(i).queue(priority).oldest();
      delay = oldest == null ? delay : Math.max(delay, loop.millis() - oldest.sinceMillis);
    }
    return delay;
  }

  /**
   * About how long prepares and checks have lately waited for this lane. Holding back its own
   * starts does nothing against those of other homes, so they are told. Lag counts only beside a
   * queue, since alone it may have a cause that fewer starts would not cure.
   */
  public long commitWaitMillis() {
    return (long) commitWaitMillis;
  }

  public boolean isBusy() {
    return commitWaitMillis > timings.startQueueMillis;
  }

  /** Whether answers come faster than this lane records them. */
  public boolean isBehindOnAnswers() {
    return answerDelayMillis() > timings.answerQueueMillis;
  }

  /**
   * Whether sleepers' answers have lately come in a crowd. Senders with a bounded pool keep the
   * queue to themselves, so the lane can be full of their answers and yet never be behind.
   */
  public boolean hasACrowdOfAnswers() {
    return loop.millis() - crowdedAt < timings.permitMillis;
  }

  /** Notes how many of the sleepers' answers wait or are in progress. */
  void noteAnswersOfSleepers(int underWay) {
    if (2 * underWay > budgets.minLimit()) {
      crowdedAt = loop.millis();
    }
  }

  public int limit() {
    return (int) limit.value();
  }

  public boolean isOverloaded() {
    return refusals.isOverloaded();
  }

  void serveSoon() {
    if (!serving && waiting > 0) {
      serving = true;
      loop.soon(() -> serve(loop.micros(), 0));
    }
  }

  /**
   * Serves a batch of the time slice that began at the given time.
   *
   * @param gapMicros how long the event loop took over other work before this slice. Work that is
   *     not new may take as long, or a flood of requests that are only refused would starve it.
   *     That includes scans: a read keeps its permit while its scan waits, so late scans would cut
   *     the rate at which reads are served just when their backlog is largest
   */
  private void serve(long beganAtMicros, long gapMicros) {
    long now = loop.millis();
    followLimit(now);
    for (int i = 0; i < TASKS_IN_A_BATCH; i++) {
      if (waiting == 0) {
        serving = false;
        return;
      }
      long usedMicros = loop.micros() - beganAtMicros;
      boolean extended = usedMicros >= timings.timeSliceMicros;
      if (extended && (usedMicros >= gapMicros || !serveOne(now, true))) {
        yieldToLoop();
        return;
      }
      if (!extended && !serveOne(now, false)) {
        awaitRoom();
        return;
      }
    }
    loop.soon(() -> serve(beganAtMicros, gapMicros));
  }

  private void yieldToLoop() {
    long yieldedAtMicros = loop.micros();
    loop.after(
        0,
        () -> {
          long micros = loop.micros();
          serve(micros, micros - yieldedAtMicros);
        });
  }

  /**
   * Stops serving until a permit is released or a timer fires. The timer is needed to expire
   * permits, adjust the limit and refuse old tasks.
   */
  private void awaitRoom() {
    serving = false;
    if (!timerIsSet) {
      timerIsSet = true;
      loop.after(
          timings.limitStepMillis,
          () -> {
            timerIsSet = false;
            serveSoon();
          });
    }
  }

  private void followLimit(long now) {
    if (limit.step(now, loop.lagMillis(), loop.use(), shares.areSeveralInUse(), inProgress.size)) {
      followCommitWait(now);
      shares.noteBusy(
          (int) tenants.stream().map(it -> it.team).filter(Objects::nonNull).distinct().count());
      tenants.forEach(tenant -> tenant.queues.forEach(FairQueue::reconsider));
      List.copyOf(tenants).forEach(tenant -> refuseLateStarts(tenant.queue(Priority.START), now));
    }
    while (inProgress.first != null && inProgress.first.sinceMillis + timings.permitMillis <= now) {
      lastLapseAt = now;
      inProgress.first.release();
    }
  }

  /** One long wait shows only a pause, and two in a row a queue that stands. */
  private void followCommitWait(long now) {
    long queued = delayMillis(Priority.COMMIT);
    long wait = queued + Math.min(queued, TURNS_OF_A_PREPARE * loop.lagMillis());
    double weight = Math.min(1, (double) (now - commitWaitAt) / timings.permitMillis);
    commitWaitMillis += weight * ((double) Math.min(wait, lastCommitWait) - commitWaitMillis);
    commitWaitAt = now;
    lastCommitWait = wait;
  }

  /** Starts or refuses one task. Returns false if none can be. */
  private boolean serveOne(long now, boolean extended) {
    if (shares.areSeveralInUse()) {
      tenants.sort(LEAST_USED);
    }
    for (int priority = 0; priority < URGENT_CLASSES; priority++) {
      if (serveInTurn(priority, priority + 1, now, extended)) {
        return true;
      }
    }
    return serveInTurn(URGENT_CLASSES, CLASSES, now, extended);
  }

  /** Serves the first tenant that can be served in any of these classes. */
  private boolean serveInTurn(int fromClass, int toClass, long now, boolean extended) {
    for (int turn = 0; turn < tenants.size(); turn++) {
      for (int priority = fromClass; priority < toClass; priority++) {
        var queue = tenants.get(turn).queues.get(priority);
        if (queue.size() > 0 && (refuseOldest(queue, now) || start(queue, now, extended))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean start(FairQueue queue, long now, boolean extended) {
    var tenant = queue.tenant;
    if (queue.priority.isNewWork()
        && (extended || tenant.hasAcceptedWorkFromBefore(now - timings.backlogMillis))) {
      return false;
    }
    if (queue.priority.mayRest() && tenant.isResting()) {
      return false;
    }
    var task = tenant.hasRoomFor(queue.priority) ? next(queue, now) : null;
    if (task == null) {
      if (mayRaiseLimit(queue, now)) {
        limit.heldWorkBack();
      }
      return false;
    }
    tenant.started(queue.priority);
    try {
      tenant
          .share()
          .charge(() -> task.run(task.cost > 1 ? largePermit(task) : tenant.permit(task, now)));
    } catch (DamagedStoreException damage) {
      // Only the shard whose state is damaged stops. The permit lapses.
      damage.stopMachine();
    }
    return true;
  }

  /**
   * Whether this lane's being on time shows that there is room for more of the waiting work. It
   * does not for starts at a closed gate, or for large requests, since a lane is on time between
   * two of them. Nor does it for reads while those in progress are slow: their work is done by the
   * shards' lanes, which would spend all their time on receiving reads and refusing them.
   */
  private boolean mayRaiseLimit(FairQueue queue, long now) {
    boolean slow = inProgress.hasTaskFromBefore(now - timings.permitMillis / 2);
    boolean lapsedLately = now - lastLapseAt < timings.permitMillis;
    return queue.size() > queue.waitingIn(Flows.LARGE) + queue.waitingAtGates()
        && !(queue.priority == Priority.READ && (slow || lapsedLately));
  }

  private @Nullable Task next(FairQueue queue, long now) {
    double share = queue.priority.flowShare * limit.forFlows();
    var overdue =
        queue.priority == Priority.RESUME
            ? queue.startOverdue(now - timings.overdueMillis, share)
            : null;
    return overdue != null ? overdue : queue.start();
  }

  /** A large request uses room only in its own flow, so a few cannot keep small ones out. */
  private Permit largePermit(Task task) {
    return new LargePermit(
        loop,
        isAShardDown.getAsBoolean(),
        () -> {
          task.flow.finished(task.cost);
          serveSoon();
        });
  }

  private boolean refuseOldest(FairQueue queue, long now) {
    var task = queue.refusable.first;
    if (task == null) {
      return false;
    }
    var priority = queue.priority;
    boolean expired = now >= task.deadlineMillis;
    if (!expired
        && (priority.isAcceptedWork() || now - task.sinceMillis <= priority.maxWaitMillis)) {
      return false;
    }
    refuse(task, expired && priority != Priority.START ? Cause.DEADLINE : Cause.QUEUE_DELAY);
    return true;
  }

  /** Starts have waited at their doors for different times, so any of them may be due first. */
  private void refuseLateStarts(FairQueue starts, long now) {
    starts.refusable.dueBy(now).forEach(task -> refuse(task, Cause.QUEUE_DELAY));
  }

  private void refuse(Task task, Cause cause) {
    var queue = task.flow.queue;
    queue.remove(task);
    queue.tenant.served();
    refusals.count(queue.priority, cause);
    try {
      Objects.requireNonNull(task.refused).accept(cause);
    } catch (DamagedStoreException damage) {
      damage.stopMachine();
    }
  }
}
