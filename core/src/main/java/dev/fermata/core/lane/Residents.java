package dev.fermata.core.lane;

import static java.util.function.Predicate.not;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fermata.core.admission.LaneScheduler;
import dev.fermata.core.backup.Images;
import dev.fermata.core.control.Control;
import dev.fermata.core.control.Positions;
import dev.fermata.core.control.Steward;
import dev.fermata.core.control.Views;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Machine;
import dev.fermata.core.port.Store;
import dev.fermata.core.route.Groups;
import dev.fermata.core.route.Router;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.ControlCommand;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.ReplicaReport;
import dev.fermata.core.schema.View;
import dev.fermata.core.shard.Shard;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas that live on one lane. They come and go as the saved view says. */
final class Residents {
  private static final Logger LOG = LoggerFactory.getLogger(Residents.class);

  private static final int TICKS_UNTIL_EXPLAINING = 30;

  private record Resident(Log<?, ?> log, Steward steward) {}

  private final Commons commons;
  private final int lane;
  private final Loop loop;
  private final LaneScheduler scheduler;
  private final Router router;
  private final Logs logs;
  private final Images images;
  private final Positions positions;
  private final Map<Integer, Resident> residents = new TreeMap<>();
  private final Map<Integer, Integer> leaderlessTicks = new TreeMap<>();
  private boolean hasSeenAView;

  Residents(
      Commons commons,
      int lane,
      Loop loop,
      LaneScheduler scheduler,
      Router router,
      Logs logs,
      Positions positions) {
    this.commons = commons;
    this.lane = lane;
    this.loop = loop;
    this.scheduler = scheduler;
    this.router = router;
    this.logs = logs;
    this.images = new Images(commons.self().getNode(), loop);
    this.positions = positions;
  }

  void follow(View view) {
    var self = commons.self().getNode();
    var mine = Views.groupsOn(view, self);
    List.copyOf(residents.keySet()).stream().filter(not(mine::contains)).forEach(this::retire);
    boolean founding = !hasSeenAView && isFounder(view);
    if (!hasSeenAView) {
      hasSeenAView = true;
      commons.groupsLeft().stream().filter(not(mine::contains)).forEach(g -> clearOut(g, view));
    }
    for (int group : mine) {
      if (belongsHere(group) && !residents.containsKey(group)) {
        var info = view.getGroups(group);
        boolean foundsNewShard =
            info.containsFoundingStarts(self)
                && info.getFoundingStartsOrThrow(self) == commons.self().getStart();
        open(
            group, info.getFoundersList(), foundsNewShard || (founding && Views.isAsFounded(info)));
      }
    }
  }

  private boolean belongsHere(int group) {
    return commons.settings().lanes().ofGroup(group) == lane;
  }

  /** Finishes a deletion that the last start of this node may not have lived to see through. */
  private void clearOut(int group, View view) {
    if (belongsHere(group)) {
      open(group, view.getGroups(group).getFoundersList(), false);
      retire(group);
    }
  }

  /**
   * Only the very process that the founding found blank may found. Any later start of this node has
   * another number, whatever its disk holds and whichever view it is sent.
   */
  private boolean isFounder(View view) {
    var self = commons.self();
    return Views.node(view, self.getNode())
        .filter(node -> node.hasFoundingStart() && node.getFoundingStart() == self.getStart())
        .isPresent();
  }

  private void open(int group, List<String> founders, boolean founding) {
    if (group == Groups.CONTROL) {
      open(group, founders, founding, ControlCommand.parser(), this::control);
    } else {
      int shard = Groups.shardOfGroup(group);
      this.<Command, Object>open(
          group, founders, founding, Command.parser(), (log, store) -> shard(shard, log, store));
    }
  }

  private Control control(Log<ControlCommand, View> log, Store store) {
    return new Control(log, store, router, loop, commons.settings().rebuildAfterMillis());
  }

  private Shard shard(int shard, Log<Command, Object> log, Store store) {
    return new Shard(
        shard, log, store, images, router, loop, scheduler, positions, commons.settings().shard());
  }

  private <C extends MessageLite, R> void open(
      int group,
      List<String> founders,
      boolean founding,
      Parser<C> commands,
      BiFunction<Log<C, R>, Store, Machine<C, R>> machines) {
    var steward = new Steward(group, router, founding, commons.settings().dropAbsentAfterMillis());
    var log = logs.open(group, founders, founding, commands, machines.andThen(steward::watching));
    residents.put(group, new Resident(log, steward));
    router.replicaOpened(group, log);
  }

  private void retire(int group) {
    var resident = residents.remove(group);
    if (resident != null) {
      LOG.info("Group {} has moved away; deleting what this node has of it", group);
      leaderlessTicks.remove(group);
      router.replicaClosed(group);
      resident.log().retire();
    }
  }

  void tick() {
    images.tick();
    boolean stopping = commons.isStopping();
    residents.values().forEach(resident -> resident.steward().tick(resident.log(), stopping));
    residents.forEach((group, resident) -> explainIfLeaderless(group, resident.log()));
  }

  private void explainIfLeaderless(int group, Log<?, ?> log) {
    if (log.leader() != null) {
      leaderlessTicks.remove(group);
    } else if (leaderlessTicks.merge(group, 1, Integer::sum) == TICKS_UNTIL_EXPLAINING) {
      LOG.info("Group {} has had no leader here for 3 s: {}", group, log.report().waitingFor());
    }
  }

  /** Serves a step of a backup from an image that was taken here, whoever leads its shard now. */
  void onImageRequest(String node, Packet packet) {
    var reply = Packet.newBuilder().setLane(packet.getReplyLane()).setId(packet.getId());
    images.serve(
        packet.getImageRequest(), it -> router.send(node, reply.setImageResponse(it).build()));
  }

  void onProbe(String node, Packet packet) {
    var report = ReplicaReport.newBuilder().setGroup(packet.getGroup());
    var resident = residents.get(packet.getGroup());
    if (resident == null) {
      report.setWaitingFor("this node has not opened its replica yet");
    } else {
      var probe = packet.getProbe();
      if (probe.hasVouchForStart() && probe.getVouchForStart() == commons.self().getStart()) {
        resident.log().vouch();
      }
      var state = resident.log().report();
      report.setTerm(state.term()).setWaitingFor(state.waitingFor());
      report.setAppliedIndex(state.appliedIndex()).setDamage(state.damage());
      report.setLeading(resident.steward().isLeading());
    }
    var reply = Packet.newBuilder().setLane(packet.getReplyLane()).setId(packet.getId());
    router.send(node, reply.setReport(report).build());
  }
}
