package dev.fermata.core.control;

import dev.fermata.core.port.Log;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.ControlCommand;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Heartbeat;
import dev.fermata.core.schema.PermitRequest;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.CounterReplica;
import dev.fermata.core.view.Views;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The control group's leader for one term. It commits one new view at a time, and each includes all
 * requests and observations since the last.
 *
 * <p>Invariant: a lease, on the view or on permits, is granted only if a majority has confirmed
 * this leader since it was asked for. So it began before any later leader's election, and that one
 * can outwait it.
 */
final class ControlLeader implements Server {
  private record OpenRequest(ControlRequest request, Consumer<ControlResponse> reply) {}

  private final Log<ControlCommand, View> log;
  private final HeartbeatTable heartbeats;
  private final OutlierDetector outliers;
  private final AutoSplitter splitter;
  private final Loop loop;
  private final ShardLoads loads = new ShardLoads();
  private final MachineSpeeds speeds = new MachineSpeeds();
  private final Loop.Timer ticker;
  private final Map<String, PermitDesk> permitDesks = new HashMap<>();
  private final long electedAtMillis;
  private View view;
  private Map<Integer, String> actingLeaders = Map.of();
  private List<OpenRequest> edits = new ArrayList<>();
  private Strain strain = Strain.NONE;
  private long tickedAtMillis;
  private long judgedAtMillis;
  private boolean revising;
  private boolean planIsDue = true;
  private boolean weightsAreDue;

  ControlLeader(Log<ControlCommand, View> log, View view, Loop loop, long rebuildAfterMillis) {
    this.log = log;
    this.view = view;
    this.heartbeats = new HeartbeatTable(view, rebuildAfterMillis, loop.timings().control());
    this.outliers = new OutlierDetector(view, loop.timings(), rebuildAfterMillis);
    this.splitter = new AutoSplitter(heartbeats);
    this.loop = loop;
    this.electedAtMillis = loop.millis();
    this.tickedAtMillis = loop.millis();
    this.judgedAtMillis = loop.millis();
    this.ticker = loop.every(ControlTimings.TICK_MILLIS, this::tick);
  }

  void close() {
    ticker.cancel();
    permitDesks.values().forEach(PermitDesk::close);
  }

  @Override
  public void serve(Request wrapped, Consumer<Response> respond) {
    var request = wrapped.getControl();
    Consumer<ControlResponse> reply =
        response -> respond.accept(Response.newBuilder().setControl(response).build());
    switch (request.getKindCase()) {
      case ENROL -> enrol(reply);
      case REFRESH -> log.confirm(() -> reply.accept(viewUnless(request.getRefresh())));
      case HEARTBEAT -> onHeartbeat(request.getHeartbeat(), reply);
      case PERMITS -> log.confirm(() -> askForPermits(request.getPermits(), reply));
      case MOVED, CREATED, CLOSE_PROGRAMS -> edits.add(new OpenRequest(request, reply));
      case DEPLOY,
          DRAIN,
          RESTORED,
          WRITE_MODE,
          GRANT,
          PREFER_ZONES,
          RESTORED_SHARDS,
          ARCHIVE,
          RESHARD,
          AUTO_SPLIT,
          SERVING_SHARDS -> {
        edits.add(new OpenRequest(request, reply));
        revise();
      }
      case KIND_NOT_SET -> reply.accept(refusal("the control group does not know this request"));
    }
  }

  /** Commits an entry, and answers with an epoch that is no earlier: see {@link CounterReplica}. */
  private void enrol(Consumer<ControlResponse> reply) {
    log.propose(
        ControlCommand.getDefaultInstance(),
        _ -> {
          var entry = log.lastEntry();
          long epoch = entry == null ? 0 : CounterReplica.epochOf(entry);
          reply.accept(ControlResponse.newBuilder().setEpoch(epoch).build());
        });
  }

  private void askForPermits(PermitRequest request, Consumer<ControlResponse> reply) {
    deskOf(request.getService())
        .ask(
            request,
            permits -> reply.accept(ControlResponse.newBuilder().setPermits(permits).build()));
  }

  private PermitDesk deskOf(String service) {
    return permitDesks.computeIfAbsent(
        service, name -> new PermitDesk(name, () -> view, loop, electedAtMillis));
  }

  private ControlResponse viewUnless(long known) {
    var response = ControlResponse.newBuilder();
    return (view.getVersion() > known ? response.setView(view) : response).build();
  }

  private static ControlResponse refusal(String why) {
    return ControlResponse.newBuilder().setRefusal(why).build();
  }

  private void onHeartbeat(Heartbeat heartbeat, Consumer<ControlResponse> reply) {
    if (heartbeat.getNode().getMaxFormat() < view.getRequiredFormat()) {
      reply.accept(viewUnless(0)); // The view makes that node stop.
      return;
    }
    var duplicate = heartbeats.duplicateOf(heartbeat.getNode());
    if (duplicate != null) {
      reply.accept(
          refusal(
              "a node with id %s is already up, at %s"
                  .formatted(duplicate.getId(), duplicate.getPeer())));
      return;
    }
    if (view.getReplicasPerShard() == 1
        && Views.node(view, heartbeat.getNode().getId()).isEmpty()) {
      reply.accept(refusal(Views.ONE_REPLICA_TAKES_NO_NODE));
      return;
    }
    Runnable sendView =
        () ->
            reply.accept(
                viewUnless(heartbeat.getVersion()).toBuilder()
                    .putAllActingLeaders(actingLeaders)
                    .build());
    Runnable answer = () -> log.confirm(sendView);
    if (heartbeat.getSaving()) {
      heartbeats.noteMeasurements(heartbeat);
      answer.run();
      return;
    }
    heartbeats.onHeartbeat(heartbeat, answer);
    if (view.getVersion() > heartbeat.getVersion()) {
      answer.run();
    }
  }

  private void tick() {
    planIsDue |= heartbeats.tick();
    planIsDue |= view.getGroupsList().stream().anyMatch(Views::isBeingCreated);
    judgeIfDue();
    revise();
  }

  /**
   * Runs outlier detection and load tracking when a round is due. Rounds follow the clock and not
   * the ticks, because the slow node may be this one. After a late tick it asks for new reports at
   * once.
   */
  private void judgeIfDue() {
    long now = loop.millis();
    if (now - tickedAtMillis > 2 * ControlTimings.TICK_MILLIS) {
      heartbeats.answerAll();
    }
    tickedAtMillis = now;
    if (now - judgedAtMillis >= loop.timings().control().heartbeatMillis) {
      judgedAtMillis = now;
      heartbeats.starts().forEach(outliers::onProcess);
      strain = heartbeats.strain();
      var reports = heartbeats.measurements();
      if (Groups.hasIdleMachines(view)) {
        // A machine that was idle lags while it compiles and replays. So would its successor.
        reports.keySet().removeIf(heartbeats::hasJustTakenALead);
      }
      var steal = heartbeats.stealPermille();
      outliers.onSteal(steal);
      planIsDue |= outliers.judge(reports, view, strain);
      // What is measured under strain is forgotten, so that nothing moves for it later either.
      speeds.observe(strain == Strain.NONE ? steal : Map.of());
      if (strain != Strain.RECOVERING) {
        weightsAreDue |= loads.observe(heartbeats.requestRates(view.getGroupsCount()));
      }
      planIsDue |= weightsAreDue || isSplitterDue();
      actingLeaders = heartbeats.leaders();
      for (int group = 0; group < view.getGroupsCount(); group++) {
        actingLeaders.remove(group, view.getGroups(group).getPreferredLeader());
      }
    }
  }

  /** Under strain, no machine is worth moving a lead to. */
  private double slowdown(String node) {
    return strain == Strain.NONE ? speeds.slowdown(node) : LeadChains.UNFIT;
  }

  /** Tries its step on a draft that is thrown away, which costs far less than a whole plan. */
  private boolean isSplitterDue() {
    var draft = new ViewBuilder(view);
    splitter.enterInto(draft, loop.millis());
    return draft.isChanged();
  }

  private void revise() {
    if (revising || (edits.isEmpty() && !planIsDue)) {
      return;
    }
    planIsDue = false;
    var draft = new ViewBuilder(view);
    heartbeats.enterInto(draft);
    draft.editNodes(outliers::judged);
    if (weightsAreDue) {
      weightsAreDue = false;
      loads.enterInto(draft);
    }
    draft.upgrade(heartbeats);
    Resharding.replaceEndedProcesses(draft, heartbeats.starts());
    var replies = takeEditsThatAreDue(draft).stream().map(asked -> edit(draft, asked)).toList();
    splitter.enterInto(draft, loop.millis());
    var planner =
        new RebalancePlanner(
            draft, heartbeats, heartbeats::isLeaderless, outliers::staysSlow, this::slowdown);
    if (heartbeats.expectsMoreNodes()) {
      planner.repair();
    } else {
      planner.plan();
    }

    Runnable answerAll = () -> replies.forEach(Runnable::run);
    if (draft.isChanged()) {
      propose(draft.build(), answerAll);
    } else if (!replies.isEmpty()) {
      log.confirm(answerAll);
    }
  }

  /** A request for more shards stays behind while its answer depends on a heartbeat that is due. */
  private List<OpenRequest> takeEditsThatAreDue(ViewBuilder draft) {
    var all = edits;
    var due = new ArrayList<OpenRequest>();
    edits = new ArrayList<>();
    for (var asked : all) {
      int shards = asked.request().getReshard();
      boolean waits = shards > 0 && Resharding.awaitsAHeartbeat(draft, shards, heartbeats.starts());
      (waits ? edits : due).add(asked);
    }
    return due;
  }

  private void propose(View next, Runnable then) {
    revising = true;
    log.propose(
        ControlCommand.newBuilder().setNext(next).build(),
        applied -> {
          var before = view;
          view = applied;
          applied.getServiceLimitsMap().keySet().stream()
              .filter(service -> PermitDesk.lacksReportsAfter(before, applied, service))
              .forEach(service -> deskOf(service).awaitReports());
          revising = false;
          planIsDue = true;
          heartbeats.answerAll();
          then.run();
        });
  }

  /** Applies one request to the draft, and returns the task that answers it after the commit. */
  private Runnable edit(ViewBuilder draft, OpenRequest asked) {
    var request = asked.request();
    if (request.hasMoved()) {
      draft.finishMove(request.getMoved());
      return () -> asked.reply().accept(ControlResponse.getDefaultInstance());
    }
    if (request.hasCreated()) {
      draft.noteCreated(request.getCreated());
      return () -> asked.reply().accept(ControlResponse.getDefaultInstance());
    }
    if (request.hasClosePrograms()) {
      draft.closePrograms(request.getClosePrograms().getHashesList());
      return () -> asked.reply().accept(viewUnless(0));
    }
    if (request.hasServingShards()) {
      draft.noteServingShards(request.getServingShards());
      return () -> asked.reply().accept(viewUnless(0));
    }
    if (draft.isOvertaken(request)) {
      return () -> asked.reply().accept(ControlResponse.newBuilder().setOvertaken(true).build());
    }
    var refused =
        switch (request.getKindCase()) {
          case DEPLOY -> draft.deploy(request.getDeploy());
          case GRANT -> draft.grant(request.getGrant());
          case WRITE_MODE -> draft.setWriteMode(request.getWriteMode());
          case PREFER_ZONES -> draft.preferZones(request.getPreferZones().getNamesList());
          case RESHARD, AUTO_SPLIT -> Resharding.choose(draft, request, heartbeats.starts());
          case ARCHIVE -> draft.setArchive(request.getArchive());
          case RESTORED_SHARDS ->
              Resharding.growRestore(draft, request.getRestoredShards(), heartbeats.starts());
          case RESTORED -> draft.endRestore(request.getRestored());
          default -> draft.drainOnce(request);
        };
    if (refused != null) {
      return () -> asked.reply().accept(refusal(refused));
    }
    draft.recordStamp(request);
    return () ->
        heartbeats.onceAllHave(view.getVersion(), () -> asked.reply().accept(viewUnless(0)));
  }
}
