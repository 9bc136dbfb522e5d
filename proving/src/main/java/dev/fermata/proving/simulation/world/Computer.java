package dev.fermata.proving.simulation.world;

import dev.fermata.core.lane.Lane;
import dev.fermata.core.lane.Settings;
import dev.fermata.core.port.Logs;
import dev.fermata.core.sandbox.Isolation;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import dev.fermata.core.shard.Shard;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.memory.MemoryNode;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.replication.Replicas;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One node's machine: a disk, and the process that runs on it just now, if any. */
public final class Computer {
  /** A copy of the data folder. */
  public record Backup(MemoryDisk.Image disk, MemoryRecords records) {
    public static final Backup EMPTY = new Backup(MemoryDisk.Image.EMPTY, new MemoryRecords());
  }

  private static final long LATEST_ORIGIN_MILLIS = 1L << 40;

  public final String id;
  public final NodeInfo info;
  public final MemoryDisk disk;

  private final Fleet fleet;
  private final Dice dice;
  private final long usualSyncMillis;
  private final Map<Integer, Resident<?, ?>> residents = new TreeMap<>();
  private MemoryRecords records = new MemoryRecords();
  private @Nullable MemoryNode process;
  private long wallSkewMillis;
  private boolean retired;

  Computer(String id, boolean storage, Fleet fleet) {
    this.id = id;
    this.fleet = fleet;
    this.info = MemoryNode.info(id).toBuilder().setStorage(storage).build();
    this.dice = Dice.of(fleet.world);
    this.disk = new MemoryDisk(fleet.world.scheduler.newRandom());
    this.usualSyncMillis = dice.scale(1, 8);
    disk.setSyncMillis(usualSyncMillis);
    disk.onFailure(this::crash);
  }

  /** Runs the usual command, unless the process is up already or the machine is gone for good. */
  public void start() {
    if (process != null || retired) {
      return;
    }
    var shape = fleet.shape;
    var settings =
        Settings.of(info, fleet.addresses(), shape.lanes(dice))
            .withRebuildAfterMillis(shape.rebuildAfterMillis())
            .withShard(new Shard.Settings(shape.homes()))
            .withHunchAfter(shape.hunchAfter())
            .withBudgets(shape.budgets())
            .withLoader(fleet::load);
    long originMillis = dice.random().nextLong(LATEST_ORIGIN_MILLIS);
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
    fleet.onStarted(this);
  }

  private Logs replicasOn(MemoryLoop loop, long originMillis) {
    loop.setOrigin(originMillis);
    loop.jumpWallClock(wallSkewMillis);
    var limits =
        fleet.shape.tinyLogs()
            ? dev.fermata.replication.host.Settings.TINY
            : dev.fermata.replication.host.Settings.DEFAULT;
    var replicas = new Replicas(id, loop, disk.mount(loop), limits);
    return new WatchedLogs(id, replicas, fleet.ledger, residents);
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
      residents.clear();
      fleet.onStopped(this);
    }
  }

  public Backup backUp() {
    return new Backup(disk.image(), records.copy());
  }

  /** Replaces the data folder of a machine that is down. */
  public void restore(Backup backup) {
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

  public void mendDisk() {
    slowDisk(usualSyncMillis);
  }

  /** Gives one of its lanes something to do, in its turn. Nothing happens if it is down. */
  public void visit(Consumer<Lane> task) {
    if (process != null) {
      int index = dice.between(0, process.loops().size() - 1);
      var lane = process.lane(index);
      process.loops().get(index).soon(() -> task.accept(lane));
    }
  }

  public boolean isUp() {
    return process != null;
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
  public Optional<Resident<?, ?>> resident(int group) {
    return Optional.ofNullable(residents.get(group));
  }

  @Override
  public String toString() {
    return id;
  }
}
