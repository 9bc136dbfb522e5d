package dev.fermata.lane;

import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.archive.FenceWatch;
import dev.fermata.core.archive.StandbyGate;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.AdminJobs;
import dev.fermata.core.cluster.LocalReplicas;
import dev.fermata.core.cluster.Membership;
import dev.fermata.core.cluster.NodeState;
import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.inspect.Inspector;
import dev.fermata.core.migration.Migrator;
import dev.fermata.core.migration.WorkflowConverter;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Network;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.port.timing.RequestTimings;
import dev.fermata.core.program.ProgramLoader;
import dev.fermata.core.rpc.Outages;
import dev.fermata.core.rpc.RelayNetwork;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.rpc.validation.PacketValidator;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.sandbox.Supervisor;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Stopping;
import dev.fermata.core.schema.Wake;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.view.AgreedClock;
import dev.fermata.core.view.CounterServer;
import dev.fermata.core.view.CurrentView;
import dev.fermata.core.view.GrantGate;
import dev.fermata.core.view.Positions;
import dev.fermata.core.view.ViewRefresher;
import dev.fermata.core.view.Views;
import dev.fermata.core.worker.Worker;
import dev.fermata.triggers.ControllerHost;
import dev.fermata.triggers.ListedRuns;
import dev.fermata.triggers.RestoreMarks;
import dev.fermata.triggers.Triggers;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Wires together all that runs on one event loop: replicas, a worker and a client service, which
 * share one router. Build and use it on that loop.
 */
public final class Lane implements Network.Receiver {

  private final Loop loop;
  private final Supervisor supervisor;
  private final NodeState nodeState;
  private final PacketValidator validator;
  private final Logs logs;
  private final RelayNetwork relayNetwork;
  private final Router router;
  private final LaneScheduler scheduler;
  private final ProgramLoader programLoader;
  private final Positions positions;
  private final CounterServer counter;
  private final AgreedClock clock;
  private final ClientService clientOfTriggers;
  private final LocalReplicas localReplicas;
  private final Worker worker;
  private final ClientService clientService;
  private final Triggers triggers;
  private final AdminJobs jobs;
  private final Admin admin;
  private final Inspector inspector;
  private final Migrator migrator;
  private final StandbyGate standbyGate;

  /** Null on all lanes but lane 0. */
  private final @Nullable Membership membership;

  /** Likewise. */
  private final @Nullable FenceWatch fenceWatch;

  private long followedVersion;

  public Lane(
      NodeState nodeState,
      int index,
      Loop loop,
      Network network,
      Logs logs,
      CallTransport callTransport,
      Isolation isolation) {
    this.loop = loop;
    this.supervisor = new Supervisor(isolation, nodeState.suspects(), loop);
    this.nodeState = nodeState;
    this.validator = new PacketValidator(loop);
    this.logs = logs;
    this.relayNetwork =
        new RelayNetwork(
            nodeState.self().getNode(),
            index,
            loop,
            network,
            nodeState::view,
            nodeState.routing().monitor(),
            new Arrivals());
    this.router =
        new Router(
            nodeState.self(),
            nodeState.settings().lanes(),
            index,
            loop,
            relayNetwork,
            nodeState.routing());
    this.programLoader = new ProgramLoader(router, loop, nodeState.programs());
    this.positions = new Positions(router, loop, nodeState.counter());
    this.counter = new CounterServer(router, nodeState.counter());
    this.clock = new AgreedClock(router, loop);
    this.scheduler =
        new LaneScheduler(
            index,
            loop,
            nodeState.settings().budgets(),
            nodeState.memory(),
            nodeState.settings().shard().monitor());
    router.busyShards().compareWith(scheduler::commitWaitMillis);
    scheduler.learnOfOutagesFrom(() -> Outages.shardGroups(router).findAny().isPresent());
    var snapshots = new Snapshots(router, loop, scheduler, Party.CLIENTS, positions);
    var snapshotsOfTriggers = new Snapshots(router, loop, scheduler, Party.TRIGGERS, positions);
    var currentView = new CurrentView(router, positions);
    this.jobs = new AdminJobs(nodeState, index, router, loop, supervisor, currentView);
    this.localReplicas =
        new LocalReplicas(
            nodeState,
            index,
            loop,
            scheduler,
            router,
            logs,
            positions,
            clock,
            new ListedRuns(snapshotsOfTriggers, this::clientOfTriggers, loop),
            (start, type, answer, then) ->
                programLoader.load(
                    start.getProgram(),
                    program -> supervisor.checkAnswer(program, start, type, answer, then)));
    var grants = new GrantGate(router, loop, currentView);
    this.worker =
        new Worker(
            router,
            loop,
            scheduler,
            callTransport,
            programLoader::load,
            supervisor,
            new WorkflowConverter(router, loop, programLoader, supervisor, scheduler),
            snapshots,
            grants,
            nodeState.settings().speculateAfter());
    var feed = new ChangeFeed(router, loop, scheduler, positions);
    var refresher = new ViewRefresher(currentView::awaitLazily);
    BiFunction<Party, Snapshots, ClientService> serviceFor =
        (party, reads) ->
            new ClientService(
                router,
                loop,
                scheduler,
                party,
                programLoader,
                supervisor,
                reads,
                feed,
                grants,
                refresher);
    this.clientService = serviceFor.apply(Party.CLIENTS, snapshots);
    this.clientOfTriggers = serviceFor.apply(Party.TRIGGERS, snapshotsOfTriggers);
    var marks = new RestoreMarks(router);
    this.triggers = new Triggers(clientService, loop, clock, marks);
    var _ = new ControllerHost(router, clientOfTriggers, clock, marks, loop);
    this.admin = new Admin(jobs, positions, programLoader);
    this.inspector = new Inspector(router, loop, programLoader);
    this.migrator =
        new Migrator(
            router,
            loop,
            programLoader,
            supervisor,
            scheduler,
            nodeState.settings().shard().monitor());
    this.standbyGate = new StandbyGate(router, loop, nodeState.memory());
    this.membership = index == 0 ? new Membership(nodeState, router, loop, logs) : null;

    this.fenceWatch =
        index == 0
            ? new FenceWatch(
                router,
                loop,
                nodeState.archiveLease(),
                nodeState.settings().shard().stores().apply(loop))
            : null;
    router.deliverOthersTo(packet -> dispatch(nodeState.self().getNode(), packet));
    router.pinger().attach(logs);
    logs.connect(wireOver(relayNetwork));
    followView();
    loop.every(ControlTimings.TICK_MILLIS, this::tick);
  }

  private static Logs.Wire wireOver(Network network) {
    return (node, group, message, bulk) -> {
      var packet = Packet.newBuilder().setGroup(group).setReplication(message).build();
      if (bulk) {
        network.sendBulk(node, packet);
      } else {
        network.send(node, packet);
      }
    };
  }

  /**
   * Tells every node that these workflows were blocking a lane when this node last died, so that
   * they crash no other node. The message may be lost, so it is repeated for a while.
   */
  public void announceSuspects(List<String> workflows) {
    for (var workflow : workflows) {
      supervisor.suspect(workflow);
      var wake = Wake.newBuilder().setWorkflow(workflow).setSuspect(true);
      var packet = Packet.newBuilder().setLane(0).setWake(wake).build();
      Runnable tell =
          () -> router.view().getNodesList().forEach(node -> router.send(node.getId(), packet));
      tell.run();
      loop.after(
          loop.timings().request().announceMillis,
          loop.every(loop.timings().request().adminRoundMillis, tell)::cancel);
    }
  }

  public Router router() {
    return router;
  }

  public Sequencer positions() {
    return positions;
  }

  public LaneScheduler scheduler() {
    return scheduler;
  }

  /** See {@link WarmupWatch}. */
  public void ifWarmupIsInTheWay(Runnable giveWay) {
    BooleanSupplier workWaits = () -> clientService.hasOpenStarts() || scheduler.waiting() > 0;
    new WarmupWatch(nodeState, router, loop, workWaits, giveWay).check();
  }

  /** How many continuations this lane's worker holds. */
  public int workflowsInMemory() {
    return worker.size();
  }

  /**
   * Call it when the node is about to stop and has handed over its leads. After {@link
   * Worker#leave} it waits for the nodes that are stopping too, since their answers need a
   * majority.
   */
  public void finishCalls(Runnable then) {
    worker.leave(() -> loop.after(RequestTimings.LINGER_MILLIS, () -> outwaitPeers(then)));
  }

  private void outwaitPeers(Runnable then) {
    if (router.pinger().isNeededByStoppingNode()) {
      loop.after(ControlTimings.TICK_MILLIS, () -> outwaitPeers(then));
    } else {
      then.run();
    }
  }

  private void announceStop() {
    var notice = Stopping.newBuilder().setAwaitsAnswers(worker.awaitsAnswers());
    var packet = Packet.newBuilder().setLane(0).setStopping(notice).build();
    for (var node : router.view().getNodesList()) {
      if (!node.getId().equals(nodeState.self().getNode())) {
        router.send(node.getId(), packet);
      }
    }
  }

  /** The last step of a clean stop. See {@link Logs#prepareToStop}. */
  public void stopReplicas(Runnable then) {
    logs.prepareToStop(then);
  }

  public ClientService clientService() {
    return clientService;
  }

  /** Every answer that shows a client some state must pass this. */
  public StandbyGate standbyGate() {
    return standbyGate;
  }

  public Triggers triggers() {
    return triggers;
  }

  private ClientService clientOfTriggers() {
    return clientOfTriggers;
  }

  public Migrator migrator() {
    return migrator;
  }

  public Inspector inspector() {
    return inspector;
  }

  public Admin admin() {
    return admin;
  }

  @Override
  public void receive(String node, Packet packet) {
    if (validator.hasValidRelay(node, packet, nodeState.self().getNode())) {
      relayNetwork.receive(node, packet);
    }
  }

  @Override
  public void linkLost(String node) {
    relayNetwork.linkLost(node);
  }

  /** Receives the packets for this lane, whether they came directly or through a relay. */
  private final class Arrivals implements RelayNetwork.User {
    @Override
    public void receive(String node, Packet packet) {
      if (!passes(node, packet)) {
        return;
      }
      // Gossip bypasses the failure detector, since it may come from another cluster's node of the
      // same id.
      if (packet.hasGossip()) {
        dispatch(node, packet);
        return;
      }
      followView();
      if (!router.receive(node, packet)) {
        dispatch(node, packet);
      }
    }

    @Override
    public void linkLost(String node) {
      router.linkLost(node);
      logs.linkLost(node);
    }

    @Override
    public void rerouted(String node) {
      router.rerouted(node);
    }
  }

  private boolean passes(String node, Packet packet) {
    boolean own = !packet.hasGossip() && node.equals(nodeState.self().getNode());
    return own || validator.isValid(node, packet, nodeState.view());
  }

  private void dispatch(String node, Packet packet) {
    switch (packet.getBodyCase()) {
      case REPLICATION -> logs.receive(node, packet.getGroup(), packet.getReplication());
      case WAKE -> onWake(packet.getWake());
      case INCREMENT -> onIncrement(node, packet);
      case OFFER -> positions.onOffer(node, packet);
      case ASK_CLOCK -> clock.onQuestion(node, packet);
      case CLOCK_MILLIS -> clock.onAnswer(node, packet);
      case VIEW_SAVED -> followView();
      case PROBE -> localReplicas.onProbe(node, packet);
      case IMAGE_REQUEST -> localReplicas.onImageRequest(node, packet);
      case REPORT, IMAGE_RESPONSE -> jobs.onAnswer(node, packet);
      case GOSSIP -> onGossip(node, packet);
      default -> {} // Ignores a newer version's packet.
    }
  }

  private void onIncrement(String node, Packet packet) {
    if (packet.getIncrement().getProxied()) {
      positions.fetchFor(node, packet);
    } else {
      counter.onIncrement(node, packet);
    }
  }

  private void onWake(Wake wake) {
    if (wake.getSuspect()) {
      supervisor.suspect(wake.getWorkflow());
    } else {
      worker.wake(wake);
    }
  }

  private void onGossip(String node, Packet packet) {
    if (packet.getGossip().getAnswer()) {
      jobs.onAnswer(node, packet);
    }
    if (membership != null) {
      membership.onGossip(node, packet);
    }
  }

  private void tick() {
    followView();
    localReplicas.tick();
    counter.enrolIfNeeded();
    standbyGate.tick();
    nodeState.noteCallsEnded(router.lane(), worker.hasEndedItsCalls());
    if (nodeState.isStopping() || worker.isRetired()) {
      announceStop();
    }
    if (fenceWatch != null) {
      fenceWatch.tick();
    }
  }

  private void seeNewestView() {
    var newest = nodeState.newestView();
    if (newest.getVersion() > router.view().getVersion()) {
      router.see(newest);
    }
  }

  private void followView() {
    seeNewestView();
    var view = nodeState.view();
    if (view.getVersion() == followedVersion) {
      return;
    }
    followedVersion = view.getVersion();
    worker.setRetired(Views.isRetired(view, nodeState.self().getNode()));
    nodeState.noteCallsEnded(router.lane(), worker.hasEndedItsCalls());
    localReplicas.follow(view);
    if (membership != null) {
      programLoader.prefetch(view);
    }
  }
}
