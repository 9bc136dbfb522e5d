package dev.fermata.node.loop;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each lane of a busy node a core of its own, and keeps the node's other threads off those.
 * Left to the kernel, busy lanes spend a quarter as long waiting for a core as running, behind the
 * collector, a compaction or each other, and those waits are most of the slowest commits.
 *
 * <p>A node cannot know whether other programs use its cores, so it measures. It pins its lanes
 * only if they wait, and leaves them pinned only while they wait less than they did. See
 * journal/pinned-lanes.md.
 */
public final class LanePinning {
  /** The cores, and this process's threads on them. */
  interface Machine {
    /** The cores that the operator allows the process. */
    Set<Integer> allowedCores();

    /**
     * For the lane that did worst since the last call: its wait for a core, over its use of one.
     */
    double worstWait() throws IOException;

    /** The share of the time since the last call in which these cores were idle. */
    double idleShare(Set<Integer> cores) throws IOException;

    /** Claims a core for each lane. Returns none if too few would be left for all other threads. */
    List<Integer> claim(Set<Integer> allowed) throws IOException;

    /** The cores that no node on this machine has claimed for a lane. */
    Set<Integer> unclaimed(Set<Integer> allowed) throws IOException;

    void release() throws IOException;

    /** Tells the other nodes on these cores whether this one is busy, pinned or not. */
    void showBusy(boolean busy) throws IOException;

    /** Whether a node on these cores shows that it is busy. */
    boolean isAnyNodeBusy() throws IOException;

    /** Moves each lane to its core, if it has one, and all other threads to {@code others}. */
    void place(List<Integer> laneCores, Set<Integer> others);
  }

  private static final Logger LOG = LoggerFactory.getLogger(LanePinning.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Lanes that wait less than this have little to gain. */
  private static final double NOTABLE_WAIT = 0.05;

  /**
   * Two busy lanes on one core wait longer than this, as those of two containers can be. They are
   * freed even if they were pinned in a moment that was worse still.
   */
  private static final double MAX_PINNED_WAIT = 0.4;

  /** Cores that are idle less than this may have more work than they can do. */
  private static final double MIN_IDLE_SHARE = 0.02;

  /** A collection or a compaction may fill the other threads' cores for less than this long. */
  static final int FULL_PERIODS_BEFORE_SPILLING = 2;

  /** For how long a placement that did not work is not tried again. */
  static final int PERIODS_BETWEEN_TRIALS = 4;

  /** A trial is logged once it has lasted this long, so that a crowded machine logs nothing. */
  private static final int PERIODS_UNTIL_LOGGED = 10;

  private final Machine machine;
  private List<Integer> laneCores = List.of();
  private Set<Integer> allowed = Set.of();
  private Set<Integer> spare = Set.of();
  private double unpinnedWait;
  private int pinnedPeriods;
  private int periodsUntilTrial;
  private int fullPeriods;
  private int periodsOfSpilling;

  LanePinning(Machine machine) {
    this.machine = machine;
  }

  /**
   * What the placement needs to know of its node.
   *
   * @param cores its share of the machine's
   * @param warmsUpBesideOthers whether it shares the machine, and has yet to become ready
   * @param sharedFolder gives a folder that the nodes of this machine share
   */
  public record Owner(
      int cores,
      BooleanSupplier warmsUpBesideOthers,
      BooleanSupplier isBusy,
      Callable<Path> sharedFolder) {}

  /** Starts a thread that places this process's threads. It does so only on Linux. */
  public static void start(List<LaneLoop> lanes, Owner owner) {
    if (Libc.isLinux()) {
      Thread.ofPlatform().daemon().name("pinning").start(() -> run(lanes, owner));
    }
  }

  private static void run(List<LaneLoop> lanes, Owner owner) {
    var isBusy = owner.isBusy();
    try {
      sleepUntil(() -> isBusy.getAsBoolean() || owner.warmsUpBesideOthers().getAsBoolean());
      var machine = new LinuxMachine(lanes, owner.sharedFolder().call());
      new WarmupCores(machine, owner.cores()).confineWhile(owner.warmsUpBesideOthers());
      sleepUntil(isBusy);
      var _ = machine.worstWait(); // The waits of the warm-up must not count.
      var pinning = new LanePinning(machine);
      while (true) {
        Thread.sleep(PERIOD);
        try {
          pinning.step(isBusy.getAsBoolean());
        } catch (OutOfMemoryError _) {
          // A program has filled the heap, and will be stopped. The next step places all anew.
        }
      }
    } catch (Exception | OutOfMemoryError refusal) {
      LOG.info("The lanes are not pinned to cores: {}", refusal.toString());
    }
  }

  private static void sleepUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(PERIOD);
    }
  }

  void step(boolean busy) {
    try {
      machine.showBusy(busy);
      if (!busy) {
        unpin("the node is no longer busy");
        periodsUntilTrial = 0;
        return;
      }
      double wait = machine.worstWait();
      double idleShare = machine.idleShare(spare);
      if (laneCores.isEmpty()) {
        periodsUntilTrial = Math.max(0, periodsUntilTrial - 1);
        if (wait > NOTABLE_WAIT && periodsUntilTrial == 0) {
          pin(wait);
        }
      } else if (!machine.allowedCores().equals(allowed)) {
        unpin("the process has been given other cores");
      } else if (wait >= Math.min(unpinnedWait, MAX_PINNED_WAIT)) {
        unpin("they have to wait for those too");
      } else {
        stayPinned(idleShare);
      }
    } catch (IOException | RuntimeException failure) {
      unpin(failure.toString()); // The node may be out of descriptors for now.
    }
  }

  private void pin(double wait) throws IOException {
    allowed = machine.allowedCores();
    laneCores = machine.claim(allowed);
    if (!laneCores.isEmpty()) {
      unpinnedWait = wait;
      fullPeriods = 0;
      periodsOfSpilling = 0;
      place();
    }
  }

  private void stayPinned(double idleShare) throws IOException {
    if (++pinnedPeriods == PERIODS_UNTIL_LOGGED) {
      LOG.info("The lanes are pinned to the cores {}, since they had to wait for cores", laneCores);
    }
    if (periodsOfSpilling > 0) {
      periodsOfSpilling--;
    } else if (idleShare >= MIN_IDLE_SHARE) {
      fullPeriods = 0;
    } else if (++fullPeriods == FULL_PERIODS_BEFORE_SPILLING) {
      fullPeriods = 0;
      periodsOfSpilling = PERIODS_BETWEEN_TRIALS;
    }
    place();
  }

  /** It is repeated in each period, since a thread that a lane starts inherits the lane's core. */
  private void place() throws IOException {
    spare = machine.unclaimed(allowed);
    machine.place(laneCores, periodsOfSpilling > 0 || spare.isEmpty() ? allowed : spare);
  }

  private void unpin(String why) {
    periodsUntilTrial = PERIODS_BETWEEN_TRIALS;
    if (laneCores.isEmpty()) {
      return;
    }
    if (pinnedPeriods >= PERIODS_UNTIL_LOGGED) {
      LOG.info("The lanes are no longer pinned to cores, since {}", why);
    }
    machine.place(List.of(), machine.allowedCores());
    pinnedPeriods = 0;
    laneCores = List.of();
    try {
      machine.release();
    } catch (IOException e) {
      LOG.warn("Cannot give up the claims on cores: {}", e.toString());
    }
  }
}
