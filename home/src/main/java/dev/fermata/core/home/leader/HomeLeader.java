package dev.fermata.core.home.leader;

import dev.fermata.core.admission.Flows;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.commit.Coordinator;
import dev.fermata.core.home.calls.CallDispatcher;
import dev.fermata.core.home.calls.CallSenderMonitor;
import dev.fermata.core.home.calls.ReopenedCalls;
import dev.fermata.core.home.calls.RestoredCalls;
import dev.fermata.core.home.children.Announcements;
import dev.fermata.core.home.children.ChildStarter;
import dev.fermata.core.home.children.MissingWorkflows;
import dev.fermata.core.home.children.StartGuard;
import dev.fermata.core.home.children.Starters;
import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.pull.AttemptTimeouts;
import dev.fermata.core.home.pull.ClaimBroker;
import dev.fermata.core.home.pull.LeaseReports;
import dev.fermata.core.home.scheduling.StartGates;
import dev.fermata.core.home.scheduling.WorkflowScheduler;
import dev.fermata.core.home.state.CallReports;
import dev.fermata.core.home.state.HistoryPages;
import dev.fermata.core.home.state.MessageLog;
import dev.fermata.core.home.state.UndeliveredCalls;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.tables.Revisions;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.home.task.Slices;
import dev.fermata.core.home.task.TriggerRuns;
import dev.fermata.core.home.task.WorkerPool;
import dev.fermata.core.home.watches.Watches;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.Outages;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Appended;
import dev.fermata.core.schema.Attempt;
import dev.fermata.core.schema.Blocked;
import dev.fermata.core.schema.Decisions;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Inquiry;
import dev.fermata.core.schema.InspectRequest;
import dev.fermata.core.schema.InspectResponse;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.ListCalls;
import dev.fermata.core.schema.ListedCalls;
import dev.fermata.core.schema.Reclaim;
import dev.fermata.core.schema.ServiceCensus;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.WorkflowIds;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Serves a home's requests and runs its {@link LeaderTask tasks}, for one term of leadership. */
public final class HomeLeader implements Home.Listener {
  private static final int MAX_RECLAIM_BYTES = 8 << 20;

  private final Home home;
  private final HomeLog homeLog;
  private final Loop loop;
  private final Coordinator coordinator;
  private final WorkflowScheduler scheduler;
  private final StartGates startGates;
  private final Slices slices;
  private final TimerQueue timers;
  private final Watches watches;
  private final LongPolls longPolls;
  private final HomeMetrics homeMetrics;

  private final AnswerIntake answerIntake;
  private final MessageIntake messageIntake;
  private final CallDispatcher dispatcher;
  private final CallSenderMonitor senders;
  private final ClaimBroker broker;
  private final LeaseReports leaseReports;
  private final AttemptTimeouts attemptTimeouts;
  private final StartGuard startGuard;
  private final Announcements announcements;
  private final MissingWorkflows missing;
  private final AppendNotes appendNotes;
  private final SortedLists lists;
  private final ReopenedCalls reopenedCalls;
  private final List<LeaderTask> tasks;
  private final Purger purger;

  public HomeLeader(
      int shard,
      long term,
      Home home,
      HomeLog homeLog,
      HomePolicy policy,
      Router router,
      Loop loop,
      LaneScheduler lane,
      Monitor monitor,
      Sequencer positions,
      TriggerRuns triggerRuns,
      ReplyCheck replyCheck,
      LongSupplier cutDelayMillis) {
    this.home = home;
    this.homeLog = homeLog;
    purger = new Purger(home.retention, policy, homeLog);
    this.loop = loop;
    var workerPool = new WorkerPool(shard, router, loop, policy.runElsewhere());
    homeMetrics = new HomeMetrics(shard, router, loop, monitor);
    coordinator =
        new Coordinator(
            shard, term, home.attempts, router, positions, lane.memory(), this::proposeForCommit);
    scheduler =
        new WorkflowScheduler(
            home.workflows,
            workerPool,
            router.pinger(),
            loop,
            lane,
            () -> Outages.shardGroups(router).findAny().isPresent(),
            coordinator::hasRoomAt,
            this::watchAgain);
    slices = new Slices(loop, lane, shard);
    dispatcher =
        new CallDispatcher(
            shard,
            home.workflows,
            workerPool,
            homeLog,
            router,
            loop,
            lane.memory(),
            monitor,
            homeMetrics::called);
    broker = new ClaimBroker(home.claims, homeLog, router, loop);
    leaseReports = new LeaseReports(home.workflows, homeLog, loop);
    startGates = new StartGates(scheduler, router, loop, cutDelayMillis, dispatcher::heldCalls);
    var stampingLog = new StampingLog(homeLog, home.workflows, positions, loop);
    timers =
        new TimerQueue(
            home.workflows,
            stampingLog,
            loop,
            slices,
            router.overdueCalls(),
            lane::answerDelayMillis,
            this::changed,
            dispatcher::isLive);
    watches =
        new Watches(
            shard,
            term,
            home.workflows,
            router,
            loop,
            slices,
            scheduler::readAgain,
            scheduler::mustWatchesWait);
    longPolls = new LongPolls(home.workflows, homeLog, loop);

    answerIntake = new AnswerIntake(home.workflows, stampingLog, scheduler, startGates, replyCheck);
    attemptTimeouts =
        new AttemptTimeouts(home.workflows, loop, input -> answerIntake.serve(input, _ -> {}));
    messageIntake = new MessageIntake(home.workflows, stampingLog, answerIntake, monitor);
    var starters = new Starters(router, triggerRuns);
    startGuard = new StartGuard(home.workflows, starters, triggerRuns, homeLog, loop);
    announcements = new Announcements(home.workflows, starters, homeLog, loop);
    missing = new MissingWorkflows(home.workflows, starters, loop);
    reopenedCalls = new ReopenedCalls(home.workflows, router, loop);
    appendNotes = new AppendNotes(home.workflows, triggerRuns);
    lists = new SortedLists(home.workflows, loop, lane.memory());
    senders = new CallSenderMonitor(home.workflows, workerPool, homeLog, router.pinger(), loop);
    tasks =
        List.of(
            longPolls,
            watches, // Before the scheduler, which may use up all the room that there is.
            scheduler,
            timers,
            homeMetrics,
            dispatcher,
            broker,
            senders,
            new RestoredCalls(home.workflows, homeLog),
            attemptTimeouts,
            startGates,
            startGuard,
            announcements,
            appendNotes,
            lists,
            new ChildStarter(home.workflows, router, homeLog, positions, lane.budgets()));
  }

  /** Takes over from earlier leaders. Workflows that are suspended until later are not loaded. */
  public void open() {
    home.listener = this;
    coordinator.inherit();
    home.workflows.unwritten().stream().filter(it -> !it.isDormant()).forEach(this::changed);
    timers.tick();
    watches.inherit();
  }

  public void close() {
    home.listener = Home.Listener.NONE;
    home.workflows.expectNone();
    slices.close();
    answerIntake.close();
    missing.close();
    reopenedCalls.close();
    coordinator.close();
    tasks.forEach(LeaderTask::close);
  }

  public void tick() {
    coordinator.tick(loop.millis());
    tasks.forEach(LeaderTask::tick);
    purger.tick();
  }

  /**
   * Replaces {@link #tick} while the cluster is read-only: no call is retried, no worker is woken
   * and nothing is purged.
   */
  public void tickReadOnly() {
    purger.stop();
    coordinator.tick(loop.millis());
    coordinator.hurry();
    longPolls.tick();
    dispatcher.tickReadOnly();
  }

  /** See {@link CallSenderMonitor#takeBackHeldLeases}. */
  public void takeBackHeldLeases(UnaryOperator<Reclaim> withHeldDeeds) {
    senders.takeBackHeldLeases(withHeldDeeds);
  }

  /**
   * Puts the {@link StartGuard} and the {@link AppendNotes} in front of a shard's server. They must
   * come before admission control, since a request must hold no permit while it waits for another
   * shard.
   */
  public Server guarding(Server next) {
    return new HomeGuards(startGuard, missing, reopenedCalls, appendNotes, next);
  }

  public void serve(HomeRequest request, Consumer<HomeResponse> reply) {
    var command = HomeCommand.newBuilder().setIfPausedAs(request.getIfPausedAs());
    if (request.getIfLabelledCount() > 0) {
      command.addAllIfLabelled(request.getIfLabelledList());
    }
    if (request.hasRetry()) {
      command.setRetry(request.getRetry()).setRetriesOldFailures(true);
    }
    if (request.hasStamp()) {
      command.setStamp(request.getStamp());
    }
    switch (request.getKindCase()) {
      case START -> start(request, reply);
      case CHILD -> homeLog.propose(commandOf(request.getChild()).build(), reply);
      case ANNOUNCE -> announcements.record(request.getAnnounce(), reply);
      case APPEND -> append(withWaitIndexed(request.getAppend()), reply);
      case INPUT -> {
        if (request.getInput().hasLease()) {
          leaseReports.respond(request.getInput(), reply, answerIntake::serve);
        } else {
          answerIntake.serve(request.getInput(), reply);
        }
      }
      case CLAIM -> broker.serve(request.getClaim(), reply);
      case POLL -> dispatcher.poll(request.getPoll(), reply);
      case HEARTBEAT -> leaseReports.heartbeat(request.getHeartbeat(), reply);
      case SEND -> messageIntake.serve(request.getSend(), reply);
      case RECLAIM -> {
        attemptTimeouts.onReclaim(request.getReclaim());
        homeLog.propose(command.setReclaim(bounded(request.getReclaim())).build(), reply);
      }
      case CANCEL -> homeLog.propose(dated(command.setCancel(request.getCancel())), reply);
      case RESOLVE_CALLS ->
          homeLog.propose(command.setResolveCalls(request.getResolveCalls()).build(), reply);
      case PAUSE -> homeLog.propose(command.setPause(request.getPause()).build(), reply);
      case RESUME ->
          homeLog.propose(
              command
                  .setResume(request.getResume())
                  .setSendsOnlyNamed(true)
                  .setWaive(request.getWaive())
                  .setAccept(request.getAccept())
                  .setIfInPause(request.getIfInPause())
                  .build(),
              reply);
      case MIGRATE -> homeLog.propose(command.setMigrate(request.getMigrate()).build(), reply);
      case CHILDREN_OF -> homeLog.confirm(() -> reply.accept(childrenOf(request.getChildrenOf())));
      case LOOK_UP -> homeLog.confirm(() -> reply.accept(lookUp(request.getLookUp())));
      case AWAIT -> longPolls.await(request.getAwait(), reply);
      case LOAD ->
          reply.accept(
              HomeResponse.newBuilder().setLoaded(scheduler.load(request.getLoad())).build());
      case KIND_NOT_SET -> reply.accept(HomeResponse.getDefaultInstance());
    }
  }

  public void inspect(InspectRequest request, Consumer<InspectResponse> reply) {
    var response = InspectResponse.newBuilder();
    switch (request.getKindCase()) {
      case BROWSE ->
          homeLog.confirm(
              () -> reply.accept(response.setBrowsed(lists.page(request.getBrowse())).build()));
      case EXTRACT ->
          homeLog.confirm(
              () -> reply.accept(response.setExtracted(extract(request.getExtract())).build()));
      case CALLS ->
          homeLog.confirm(() -> reply.accept(response.setCalls(list(request.getCalls())).build()));
      case PULSE ->
          reply.accept(response.setPulse(homeMetrics.pulse(running(), services())).build());
      case KIND_NOT_SET -> reply.accept(response.build());
    }
  }

  /** The flow in which an input or a message is queued. */
  public int flowOf(HomeRequest request) {
    var id = request.hasSend() ? request.getSend().getWorkflow() : request.getInput().getWorkflow();
    var workflow = home.workflows.findInMemory(id);
    return request.getInput().getPosted() && !scheduler.isAssigned(id) && isSleeper(id)
        ? Flows.SLEEPERS
        : Flows.of(id, workflow == null ? Flows.NONE : workflow.flow());
  }

  public boolean has(String workflow) {
    return home.workflows.find(workflow) != null;
  }

  /** See {@link LaneScheduler#sleepers}. One that is not in memory is taken for one. */
  public boolean isSleeper(String id) {
    var workflow = home.workflows.findInMemory(id);
    return workflow == null || scheduler.isSleeper(workflow);
  }

  public StartGates startGates() {
    return startGates;
  }

  public long paused() {
    return home.workflows.startIndex().paused();
  }

  public long running() {
    return home.workflows.suspendedIndex().running();
  }

  public Decisions answer(Inquiry inquiry) {
    return coordinator.answer(inquiry);
  }

  /**
   * Whether all attempts are settled on every shard. As a side effect, it proposes at once to
   * forget the settled ones.
   */
  public boolean hasSettledItsAttempts() {
    coordinator.tick(loop.millis());
    coordinator.hurry();
    return coordinator.isIdle();
  }

  public int committing() {
    return coordinator.committing();
  }

  /** The number of workflows that are assigned to a worker. */
  public int active() {
    return scheduler.size();
  }

  /** See {@link CallDispatcher#pace}. */
  public void pace(List<Intent> calls, Runnable then) {
    dispatcher.pace(calls, then);
  }

  public List<ServiceCensus> services() {
    return dispatcher.census();
  }

  /** Whether any workflow or queued call needs shard time to advance. */
  public boolean hasDeadlines() {
    return running() > 0 || dispatcher.hasQueued();
  }

  @Override
  public void changed(WorkflowState workflow) {
    for (var leaderTask : tasks) {
      leaderTask.onChange(workflow);
    }
  }

  @Override
  public void waitChanged(WorkflowState workflow, @Nullable Blocked before) {
    watches.waitChanged(workflow, before);
  }

  @Override
  public void started(WorkflowState workflow) {
    homeMetrics.started(workflow);
  }

  @Override
  public void paused(WorkflowState workflow) {
    scheduler.unassign(workflow);
    homeMetrics.paused(workflow);
  }

  @Override
  public void migrated(WorkflowState workflow) {
    homeMetrics.migrated(workflow);
  }

  @Override
  public void resumed(WorkflowState workflow) {
    homeMetrics.resumed(workflow);
  }

  @Override
  public void ended(WorkflowState workflow) {
    homeMetrics.ended(workflow);
  }

  @Override
  public void decided(Attempt attempt) {
    coordinator.decided(attempt);
    startGates.decided(attempt);
    homeMetrics.decided(attempt);
  }

  private void proposeForCommit(HomeCommand command) {
    if (command.hasDecide()) {
      homeMetrics.deciding(command.getDecide());
    }
    homeLog.propose(command.hasDecide() ? dated(command.toBuilder()) : command);
  }

  private HomeCommand dated(HomeCommand.Builder command) {
    return command.setWallMillis(loop.wallMillis()).build();
  }

  /** The command says whether its wait is indexed, so that all replicas store the same. */
  private static Append withWaitIndexed(Append append) {
    if (!append.hasBlocked()) {
      return append;
    }
    return append.toBuilder().setBlocked(append.getBlocked().toBuilder().setIndexed(true)).build();
  }

  /**
   * Proposes a client's start. A new workflow begins to run at once, so that its start and its
   * first append can share a replicated write. The client is still answered only after that write.
   */
  private void start(HomeRequest request, Consumer<HomeResponse> reply) {
    var start = request.getStart();
    var command = commandOf(start);
    if (request.hasListedAt()) {
      command.setListedAt(request.getListedAt());
    }
    if (!home.workflows.usedIds().mayForbid(start) && home.workflows.expect(start.getWorkflow())) {
      long nonce = loop.random().nextLong() | 1;
      var then = start.getProgram().isEmpty() ? withLatestStatus(reply) : reply;
      long time = homeLog.proposeBatched(command.setStartNonce(nonce).build(), then);
      scheduler.startEarly(start, nonce, Revisions.first(time));
    } else {
      homeLog.propose(command.build(), reply);
    }
  }

  /**
   * Answers a transaction's start once the rest of its entry is applied. That often holds its
   * decision, which spares its client a second request.
   */
  private Consumer<HomeResponse> withLatestStatus(Consumer<HomeResponse> reply) {
    return started ->
        loop.soon(
            () -> {
              boolean current = started.hasStatus() && home.listener == this;
              var workflow =
                  current ? home.workflows.find(started.getStatus().getWorkflow()) : null;
              reply.accept(workflow == null ? started : Home.statusOf(workflow));
            });
  }

  private void watchAgain(String workflow) {
    watches.sendAgain(workflow);
  }

  private Reclaim bounded(Reclaim reclaim) {
    var bounded = reclaim.toBuilder().setMaxBytes(MAX_RECLAIM_BYTES);
    if (reclaim.hasLost()) {
      bounded.addAllRatedServices(dispatcher.queuedServices());
    }
    return bounded.build();
  }

  private HomeResponse lookUp(Start start) {
    var workflow = home.workflows.find(start.getWorkflow());
    if (workflow != null) {
      return Home.restart(workflow, start);
    }
    return Home.refusal(
        home.workflows.usedIds().forbid(start)
            ? HomeResponse.Refusal.ID_USED
            : HomeResponse.Refusal.NO_SUCH_WORKFLOW);
  }

  private HomeResponse childrenOf(String id) {
    var parent = home.workflows.find(id);
    var children =
        WorkflowIds.newBuilder()
            .setOpen(parent == null ? home.workflows.isExpected(id) : !parent.hasEnded());
    if (parent != null) {
      for (var child : parent.children()) {
        children.addIds(child.getWorkflow());
        if (!child.getSpareId().isEmpty()) {
          children.addIds(child.getSpareId());
        }
      }
    }
    return HomeResponse.newBuilder().setChildren(children).build();
  }

  private static HomeCommand.Builder commandOf(Start start) {
    return HomeCommand.newBuilder().setStart(start).setDeferIndexing(true);
  }

  private void append(Append asked, Consumer<HomeResponse> reply) {
    for (var part : asked.getPartsList()) {
      if (!coordinator.hasRoomAt(part.getShard())) {
        scheduler.deferCommit(asked, part.getShard());
        reply.accept(HomeResponse.newBuilder().setAppended(Appended.getDefaultInstance()).build());
        return;
      }
    }
    var append = dispatcher.admit(asked.getPartsCount() > 0 ? coordinator.begin(asked) : asked);
    startGates.appended(append, homeLog.now());
    var applied = answerIntake.noteAppend(append);
    Consumer<HomeResponse> then =
        response -> {
          applied.run();
          if (append.getProgress().hasMalformed() && response.getAppended().getAccepted()) {
            homeMetrics.passedOver(append.getWorkflow(), append.getProgress().getMalformed());
          }
          if (append.getProgress().hasFailedBranches() && response.getAppended().getAccepted()) {
            homeMetrics.branchesFailed(
                home.workflows.find(append.getWorkflow()),
                append.getProgress().getFailedBranches());
          }
          if (append.hasSetbacks() && response.getAppended().getAccepted()) {
            homeMetrics.rewound(home.workflows.find(append.getWorkflow()), append.getSetbacks());
          }
          if (append.getProgress().getTakenCount() > 0 && response.getAppended().getAccepted()) {
            homeMetrics.replied(home.workflows.find(append.getWorkflow()), append.getProgress());
          }
          dispatcher.applied(append);
          if (append.hasAttempt()) {
            coordinator.appended(append.getAttempt());
            if (!home.attempts.contains(append.getAttempt())) {
              homeMetrics.dropped(append.getAttempt());
            }
          }
          reply.accept(response);
        };
    var appending = HomeCommand.newBuilder().setAppend(append);
    var command = append.hasEnding() && !append.hasAttempt() ? dated(appending) : appending.build();
    if (append.hasAttempt()) {
      homeMetrics.attempted(append);
      // It waits for its decision, so that both share a replicated write.
      homeLog.proposeBatched(command, then);
    } else if (LazyAppends.mayWait(append)) {
      homeLog.proposeLazily(command, then);
    } else {
      homeLog.propose(command, then);
    }
  }

  private Extracted extract(Extract extract) {
    var workflow = home.workflows.find(extract.getWorkflow());
    var extracted = HistoryPages.extract(workflow, extract);
    if (workflow == null || extract.hasCursor()) {
      return extracted;
    }
    var calls =
        CallReports.of(workflow.calls(), UndeliveredCalls.MAX_ROWS).stream()
            .map(dispatcher::explain);
    var deadlines = CallReports.deadlines(workflow.calls(), loop.wallMillis() - homeLog.now());
    var messages = new MessageLog(workflow).reports();
    return extracted.toBuilder()
        .addAllMessages(messages)
        .addAllCalls(calls.toList())
        .addAllDeadlines(deadlines)
        .build();
  }

  private ListedCalls list(ListCalls asked) {
    return UndeliveredCalls.page(home.workflows, asked, dispatcher::explain);
  }
}
