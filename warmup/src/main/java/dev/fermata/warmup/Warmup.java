package dev.fermata.warmup;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.NodeRecords;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.MemoryNode;
import dev.fermata.memory.MemoryRecords;
import dev.fermata.memory.Scheduler;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The JIT warm-up's scenario: a burst of bookings for too few seats and then the loss of a node,
 * three times over. The compiler omits branches that it has not seen taken, and profiles none in a
 * method's first few hundred calls, so one run would do little more than load the classes. See
 * journal/jvm.md.
 */
public final class Warmup {
  /** The one service that the program calls. */
  public static final String SERVICE = "town";

  private static final long SEED = 1;
  private static final int SHARDS = 3;
  private static final int SHOWS = 8;
  private static final int PATRONS = 40;
  private static final int BURST = 150;
  private static final long PLENTY = 1_000_000_000;

  /** The gap between two bookings under load; and below, when nearly idle. */
  private static final long BUSY_GAP_MILLIS = 35;

  private static final long IDLE_GAP_MILLIS = 1_000;

  /** Long enough for a worker to forget a parked workflow, and for a node to get its leads back. */
  private static final long INTERVAL_MILLIS = 33_000;

  private static final long TIMEOUT_MILLIS = 60_000;

  private final Scheduler time = new Scheduler(SEED);
  private final WarmupLoad load;
  private final WarmupCluster cluster;
  private final BooleanSupplier mustEnd;
  private int bookings;

  private Warmup(BooleanSupplier mustEnd, BiFunction<Loop, Logs, Logs> watch) {
    this.mustEnd = mustEnd;
    load = new WarmupLoad(time, watch);
    cluster = load.cluster;
  }

  /**
   * Runs the warm-up. It takes a few seconds of the caller's thread, is deterministic, and keeps
   * nothing.
   *
   * @param mustEnd is asked between any two tasks, and ends the warm-up at once
   */
  public static void run(BooleanSupplier mustEnd) {
    run(mustEnd, (_, logs) -> logs);
  }

  /** The JAR of the warm-up's program, {@link BoxOffice}. */
  public static ByteString program() {
    return Program.pack(List.of(BoxOffice.class));
  }

  /** The nodes of a cluster that is in memory. */
  public static List<NodeInfo> nodes() {
    return WarmupCluster.NODES.stream().map(MemoryNode::info).toList();
  }

  /** Empty records for one of those. */
  public static NodeRecords records() {
    return new MemoryRecords();
  }

  /** Runs the warm-up for a test, which wraps each lane's replicas to observe them. */
  static void run(BooleanSupplier mustEnd, BiFunction<Loop, Logs, Logs> watch) {
    try {
      new Warmup(mustEnd, watch).play();
    } catch (CancellationException _) {
      // Its cluster is only in memory, so it can be left at any point.
    }
  }

  private void play() {
    open();
    sellOut("matinee");
    lose("n1", MemoryNode::vanish, false);
    sellOut("premiere");
    lose("n2", MemoryNode::kill, true);
    sellOut("gala");
    lose("n3", MemoryNode::vanish, false);
  }

  private void open() {
    WarmupCluster.NODES.forEach(cluster::start);
    cluster.<String>ask(
        (lane, then) -> lane.admin().bootstrap(WarmupCluster.PEERS, SHARDS, 3, then));
    awaitAnswers();
    load.deploy();
    for (int n = 0; n < SHOWS; n++) {
      load.supply("seats", show(n), PLENTY);
    }
    // The last patron has no money.
    for (int n = 0; n < PATRONS - 1; n++) {
      load.supply("purses", patron(n), PLENTY);
    }
    awaitAnswers();
  }

  /** Resumes a burst of bookings at once: half from disk, and half from their workers' memory. */
  private void sellOut(String show) {
    load.supply("seats", show, BURST);
    awaitAnswers();
    gather(show);
    bookFor(INTERVAL_MILLIS, IDLE_GAP_MILLIS);
    gather(show);
    bookFor(3_000, IDLE_GAP_MILLIS);
    bookFor(700, BUSY_GAP_MILLIS);
    load.releaseConsents();
    for (int reads = 0; reads < 20; reads++) {
      load.read(show, patron(reads));
      bookFor(BUSY_GAP_MILLIS, BUSY_GAP_MILLIS);
    }
    load.book(show, patron(0));
    awaitAnswers();
  }

  private void gather(String show) {
    for (int n = 0; n < BURST / 2; n++) {
      load.queue(show, patron(n));
      runUntil(() -> false, 1);
    }
  }

  private void lose(String node, Consumer<MemoryNode> how, boolean withItsData) {
    bookFor(700, BUSY_GAP_MILLIS);
    bookFor(60, 2);
    cluster.stopOldest(how);
    bookFor(1_000, BUSY_GAP_MILLIS);
    bookFor(3_000, IDLE_GAP_MILLIS);
    if (withItsData) {
      cluster.diskOf(node).wipe();
    } else {
      cluster.diskOf(node).cutPower();
    }
    cluster.start(node);
    bookFor(500, BUSY_GAP_MILLIS);
    awaitAnswers();
  }

  private void bookFor(long forMillis, long gapMillis) {
    for (long left = forMillis; left > 0; left -= gapMillis) {
      load.book(show(++bookings), patron(bookings));
      if (bookings % 5 == 0) {
        load.read(show(bookings), patron(bookings / 5));
      }
      runUntil(() -> false, gapMillis);
    }
  }

  private void awaitAnswers() {
    boolean answered = runUntil(cluster::hasAnsweredAll, TIMEOUT_MILLIS);
    invariant(answered, "the warm-up's clients still wait at %s ms", time.millis());
  }

  private boolean runUntil(BooleanSupplier condition, long limitMillis) {
    boolean holds =
        time.runUntil(() -> mustEnd.getAsBoolean() || condition.getAsBoolean(), limitMillis);
    if (mustEnd.getAsBoolean()) {
      throw new CancellationException();
    }
    return holds;
  }

  private static String show(int n) {
    return "show-" + n % SHOWS;
  }

  private static String patron(int n) {
    return "patron-" + n % PATRONS;
  }
}
