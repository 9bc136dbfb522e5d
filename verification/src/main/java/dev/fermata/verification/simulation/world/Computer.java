package dev.fermata.verification.simulation.world;

import dev.fermata.core.cluster.Settings;
import dev.fermata.core.port.Logs;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import dev.fermata.core.shard.Shard;
import dev.fermata.lane.Lane;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.memory.MemoryNode;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.replication.Replicas;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a node runs: a machine, and the process on it just now, if any. The node can move to
 * another machine, and a second computer with the same id is its twin.
 */
public final class Computer {
  /** A copy of the data folder. */
  public record Backup(MemoryDisk.Image disk, MemoryRecords records) {
    public static final Backup EMPTY = new Backup(MemoryDisk.Image.EMPTY, new MemoryRecords());
  }

  /** A data folder, and the marks beside it that last until the machine reboots. */
  public record Machine(MemoryDisk disk, MemoryRecords records) {}

  private static final long LATEST_ORIGIN_MILLIS = 1L << 40;

  public final String id;
  public final NodeInfo info;
  public MemoryDisk disk;

  private final SimulatedCluster fleet;
  private final SeededRandom random;
  private final long usualSyncMillis;
  private final Map<Integer, WatchedMachine<?, ?>> watchedMachines = new TreeMap<>();
  private MemoryRecords records = new MemoryRecords();
  private @Nullable MemoryNode process;
  private int format;
  private long wallSkewMillis;
  private boolean retired;
  private boolean lostItsProof;
  private Predicate<String> reach = _ -> true;

  Computer(String id, boolean storage, SimulatedCluster fleet) {
    this.id = id;
    this.fleet = fleet;
    this.info = MemoryNode.info(id).toBuilder().setStorage(storage).build();
    this.random = SeededRandom.of(fleet.world);
    this.disk = new MemoryDisk(fleet.world.scheduler.newRandom());
    this.usualSyncMillis = random.scale(1, 8);
    disk.setSyncMillis(usualSyncMillis);
    disk.onFailure(this::crash);
  }

  /** Runs the usual command, unless the process is up already or the machine is gone for good. */
  public void start() {
    if (process != null || retired) {
      return;
    }
    var shape = fleet.shape;
    format = fleet.releases.of(id);
    var settings =
        Settings.of(
                info.toBuilder().setMaxFormat(format).build(),
                fleet.addresses(),
                shape.lanes(random))
            .withRebuildAfterMillis(shape.rebuildAfterMillis())
            .withShard(
                new Shard.Settings(shape.homes()).withStores(loop -> fleet.objects().on(loop)))
            .withSpeculateAfter(shape.speculateAfter())
            .withBudgets(shape.budgets())
            .withLoader(fleet::load);
    long originMillis = random.random().nextLong(LATEST_ORIGIN_MILLIS);
    process =
        new MemoryNode(
            fleet.world.scheduler,
            fleet.network,
            settings,
            records,
            loop -> replicasOn(loop, originMillis),
            fleet.outside,
            loop ->
                shape.stopsPrograms() ? SimulatedIsolation.on(loop, fleet::load) : Isolation.NONE);
    process.setReach(node -> reach.test(node));
    fleet.releases.onStarted(process.lane(0).router().self(), format);
    fleet.onStarted(this);
  }

  /** The format of the release that was started last. */
  public int format() {
    return format;
  }

  private Logs replicasOn(MemoryLoop loop, long originMillis) {
    loop.setOrigin(originMillis);
    loop.jumpWallClock(wallSkewMillis);
    var limits =
        fleet.shape.tinyLogs()
            ? dev.fermata.replication.host.Settings.TINY
            : dev.fermata.replication.host.Settings.DEFAULT;
    var replicas = new Replicas(id, loop, disk.mount(loop), limits, format);
    replicas.countWith(this::onEvent);
    if (fleet.tokenStore != null) {
      replicas.keepTokensIn(new TokenStore(fleet.tokenStore.on(loop), "", records::cluster, id));
    }
    if (fleet.shape.microsPerTask() > 0) {
      loop.slowDown(fleet.shape.microsPerTask());
    }
    var watched = new WatchedLogs(id, format, replicas, fleet, watchedMachines);
    return new MeteredLogs(watched, loop, fleet.world, fleet.shape.bounds());
  }

  private void onEvent(ReplicaEvent event) {
    if (event == ReplicaEvent.SUPERSEDED) {
      fleet.world.reach(CoveragePoint.SUPERSEDED, id);
    } else if (event == ReplicaEvent.TOKEN_REDEEMED) {
      fleet.world.reach(CoveragePoint.TOKEN_REDEEMED, id);
    } else if (event == ReplicaEvent.FORMAT_RAISED) {
      fleet.world.reach(CoveragePoint.FORMAT_RAISED, id);
    } else if (event == ReplicaEvent.SURVIVORS_NAMED) {
      fleet.world.reach(CoveragePoint.SURVIVORS_NAMED, id);
    }
  }

  /** Limits the nodes that it talks to. */
  public void setReach(Predicate<String> nodes) {
    reach = nodes;
  }

  /** Ends the process, and puts the node on another machine. Returns the one that it leaves. */
  public Machine moveTo(Machine next) {
    var left = leaveMachine();
    lostItsProof = true;
    disk = next.disk();
    records = next.records();
    disk.setSyncMillis(usualSyncMillis);
    disk.onFailure(this::crash);
    return left;
  }

  /** Ends the process. Its machine stays switched on. */
  Machine leaveMachine() {
    crash();
    return new Machine(disk, records);
  }

  /** A node that was gone for good starts again, on a blank machine. */
  public void revive() {
    retired = false;
    restore(Backup.EMPTY);
    start();
  }

  /** Stops as on SIGTERM, and then does {@code exit}, unless the process has ended meanwhile. */
  public void stopCleanly(Runnable exit) {
    var stopping = process;
    if (stopping == null) {
      return;
    }
    int[] busy = {stopping.loops().size()};
    Runnable laneDone =
        () -> {
          if (--busy[0] == 0) {
            fleet.world.scheduler.after(0, () -> runIfStill(stopping, exit));
          }
        };
    Runnable stopReplicas =
        () -> {
          for (int i = 0; i < stopping.loops().size(); i++) {
            var lane = stopping.lane(i);
            stopping.loops().get(i).soon(() -> lane.stopReplicas(laneDone));
          }
        };
    stopping.loops().getFirst().soon(() -> stopping.lane(0).admin().handOverLeads(stopReplicas));
  }

  private void runIfStill(MemoryNode expected, Runnable task) {
    if (process == expected) {
      task.run();
    }
  }

  /** The process is killed, and its peers see their connections break. */
  public void crash() {
    stop(MemoryNode::kill);
    disk.crash();
  }

  /** The machine falls silent, and forgets its marks. */
  public void cutPower() {
    stop(MemoryNode::vanish);
    disk.cutPower();
    lostItsProof = true;
  }

  /** It is switched off, and never comes back. */
  public void retire() {
    retired = true;
    cutPower();
  }

  private void stop(Consumer<MemoryNode> how) {
    if (process != null) {
      fleet.notice(process.view());
      how.accept(process);
      process = null;
      watchedMachines.clear();
      fleet.onStopped(this);
    }
  }

  public Backup backUp() {
    return new Backup(disk.image(), records.copy());
  }

  /** Replaces the data folder of a machine that is down. */
  public void restore(Backup backup) {
    lostItsProof = true;
    disk.restore(backup.disk());
    records = backup.records().copy();
  }

  public void jumpWallClock(long millis) {
    wallSkewMillis += millis;
    loops().forEach(loop -> loop.jumpWallClock(millis));
  }

  /** Reads and the node's own records, which other threads see to, are slowed too. */
  public void slowDisk(long millis) {
    disk.setSyncMillis(millis);
    loops().forEach(loop -> loop.setOffloadMillis(millis));
  }

  public void repairDisk() {
    slowDisk(usualSyncMillis);
  }

  /** Runs a task on one of the node's lanes. Nothing happens if the node is down. */
  public void runOnLane(Consumer<Lane> task) {
    if (process != null) {
      int index = random.between(0, process.loops().size() - 1);
      var lane = process.lane(index);
      process.loops().get(index).soon(() -> task.accept(lane));
    }
  }

  public boolean isUp() {
    return process != null;
  }

  /** Whether it has at some time lost its machine's marks or its data folder. */
  public boolean hasEverLostItsProof() {
    return lostItsProof;
  }

  public void noteLostData() {
    lostItsProof = true;
  }

  public boolean isRetired() {
    return retired;
  }

  public List<MemoryLoop> loops() {
    return process == null ? List.of() : process.loops();
  }

  public List<Lane> lanes() {
    var running = process;
    return running == null
        ? List.of()
        : IntStream.range(0, running.loops().size()).mapToObj(running::lane).toList();
  }

  public View view() {
    return process == null ? View.getDefaultInstance() : process.view();
  }

  /** Its replica of a group, which may be one that has since been retired. */
  public Optional<WatchedMachine<?, ?>> replicaOf(int group) {
    return Optional.ofNullable(watchedMachines.get(group));
  }

  @Override
  public String toString() {
    return id;
  }
}
