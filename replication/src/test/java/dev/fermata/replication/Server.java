package dev.fermata.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Store;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.replication.disk.Checksummed;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.store.Keys;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One machine of a {@link World}, with a replica of its one group. */
final class Server {
  static final int FROZEN = Integer.MAX_VALUE;
  static final int GROUP = 7;

  final String name;
  MemoryDisk disk;
  MemoryLoop loop;

  /** Null while the process is down, or does not hold the group. */
  HashMachine hashMachine;

  boolean holdsGroup = true;

  /** The format of the build that the next start runs. */
  int format = Formats.NEWEST;

  /** The replica's clock counts only one tick in this many. */
  int slowness = 1;

  /** The process dies after sending this many more messages; negative for never. */
  int sendsUntilCrash = -1;

  private final World world;
  private Replicas replicas;
  private int running;
  private Log<BytesValue, Long> watchedLog;
  private Log.LastEntry watched;

  Server(World world, String name) {
    this.world = world;
    this.name = name;
    disk = new MemoryDisk(world.scheduler.newRandom());
  }

  void start(boolean bootstrap) {
    watchedLog = null;
    watched = null;
    running = format;
    MemoryLoop own = loop = world.scheduler.newLoop();
    replicas = new Replicas(name, new SkewedLoop(own), disk.mount(own), world.settings, format);
    replicas.countWith(event -> world.count(event.name()));
    if (world.store != null) {
      replicas.keepTokensIn(new TokenStore(world.store.on(own), "", () -> "cluster", name));
    }
    replicas.connect(
        (to, _, message, _) -> {
          if (sendsUntilCrash >= 0 && sendsUntilCrash-- == 0) {
            world.scheduler.after(0, () -> kill(own));
          }
          world.transmit(this, world.route(this, to), message);
          own.soon(this::checkWatcher);
        });
    if (holdsGroup) {
      open(bootstrap);
    }
  }

  void create(long bootstrapVersion) {
    replicas.create(GROUP, bootstrapVersion, () -> {});
  }

  void open(boolean bootstrap) {
    holdsGroup = true;
    int release = running;
    var log =
        replicas.open(
            GROUP,
            world.initialMembers,
            world.bootstrapVersion,
            bootstrap,
            BytesValue.parser(),
            (Log<BytesValue, Long> handle, Store store) ->
                hashMachine = new HashMachine(world, handle, store, release));
    if (hashMachine == null) {
      hashMachine = HashMachine.absent(world, log);
    }
    watchedLog = log;
    log.watchLastEntry(entry -> watched = entry);
  }

  /** What the watcher knows must not be older than any message, since positions rest on that. */
  private void checkWatcher() {
    var last = watchedLog == null ? null : watchedLog.lastEntry();
    Invariants.invariant(
        watched == null
            || (last != null
                && last.membership() == watched.membership()
                && last.incarnations().equals(watched.incarnations())),
        "the watcher has %s, but the log %s",
        watched,
        last);
  }

  void retire() {
    holdsGroup = false;
    hashMachine.log.retire();
    hashMachine = null;
  }

  private void kill(MemoryLoop process) {
    if (loop == process) {
      stop(MemoryDisk::crash);
    }
  }

  /** Ends the process, if there is one, and does something to the disk. */
  void stop(Consumer<MemoryDisk> fate) {
    if (isUp()) {
      loop.stop();
      world.onStopped(this);
    }
    loop = null;
    hashMachine = null;
    sendsUntilCrash = -1;
    fate.accept(disk);
  }

  void restart(Consumer<MemoryDisk> fate) {
    stop(fate);
    start(false);
  }

  /** Stops this machine as it is, marks included, and starts the node on a new one. */
  MemoryDisk replaceMachine(MemoryDisk.Image folder) {
    var next = new MemoryDisk(world.scheduler.newRandom());
    next.restore(folder);
    return moveTo(next);
  }

  /** Starts the node on another machine, and returns the one that it leaves. */
  MemoryDisk moveTo(MemoryDisk machine) {
    MemoryDisk left = disk;
    stop(MemoryDisk::crash);
    disk = machine;
    start(false);
    return left;
  }

  /** Ends the process as SIGTERM does, and then does something to the disk. */
  void stopCleanly(Consumer<MemoryDisk> fate) {
    MemoryLoop process = loop;
    if (process != null) {
      Runnable exit =
          () -> {
            if (loop == process) {
              stop(fate);
            }
          };
      process.soon(() -> replicas.prepareToStop(() -> world.scheduler.after(0, exit)));
      world.scheduler.after(3000, exit);
    }
  }

  void receive(Server from, ByteString message) {
    if (isUp()) {
      Replicas process = replicas;
      loop.soon(() -> process.receive(from.name, GROUP, message));
    }
  }

  void loseLinkTo(Server other) {
    replicas.linkLost(other.name);
  }

  boolean isUp() {
    return loop != null;
  }

  boolean leads() {
    return hashMachine != null && hashMachine.leadingTerm != 0;
  }

  boolean isProven() {
    return hashMachine != null && report().proven();
  }

  /** Whether another machine of its node has had a later incarnation, or voted in a later term. */
  boolean isSuperseded() {
    return report().incarnations().getOrDefault(name, 0L) < world.latestIncarnation(name)
        || report().term() < world.latestVote(name);
  }

  long durableIncarnation() {
    byte[] head = disk.mount(loop).log().get(Keys.head(GROUP));
    return head == null ? 0 : Checksummed.open(head, LogHead.parser()).getIncarnation();
  }

  Log.Report report() {
    return hashMachine.log.report();
  }

  @Override
  public String toString() {
    return name
        + " "
        + (hashMachine == null ? "down" : "count=" + hashMachine.count() + " " + report());
  }

  /** Lets the replicas' clock run slow, since no safety may depend on it. */
  private final class SkewedLoop implements Loop {
    private final Loop real;
    private long ticks;

    SkewedLoop(Loop real) {
      this.real = real;
    }

    @Override
    public Timer every(long millis, Runnable task) {
      return real.every(
          millis,
          () -> {
            if (++ticks % slowness == 0) {
              task.run();
            }
          });
    }

    @Override
    public long millis() {
      return real.millis();
    }

    @Override
    public long wallMillis() {
      return real.wallMillis();
    }

    @Override
    public RandomGenerator random() {
      return real.random();
    }

    @Override
    public void soon(Runnable task) {
      real.soon(task);
    }

    @Override
    public Timer after(long millis, Runnable task) {
      return real.after(millis, task);
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> then) {
      real.offload(work, then);
    }

    @Override
    public long lagMillis() {
      return real.lagMillis();
    }
  }
}
