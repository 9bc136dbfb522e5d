package dev.fermata.verification.simulation.world;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.cluster.Settings;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.ShardMap;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;

/**
 * The cluster that a run begins with.
 *
 * @param stores how many nodes may hold replicas
 * @param workers how many more only run workflows
 * @param maxLanes each start of a node has up to this many
 * @param theme what the run tries besides the faults
 * @param checkpointsAlways workflows are saved and restored at every wait
 */
public record ClusterShape(
    int replicas,
    int stores,
    int workers,
    int shards,
    int maxLanes,
    boolean tinyLogs,
    boolean checkpointsAlways,
    HomePolicy homes,
    long rebuildAfterMillis,
    Theme theme) {

  public enum Theme {
    PLAIN,
    /** Outcomes are purged as soon as their clients are done with them, and starts are repeated. */
    PURGING,
    /** A backup is taken during the faults, and restored into another cluster at the end. */
    BACKUP,
    /** The number of shards is raised during the faults. */
    RESHARDING,
    /**
     * The cluster has an archive, and a standby is promoted from it. The negative seeds have it.
     */
    ARCHIVE
  }

  public static ClusterShape draw(SeededRandom random) {
    return draw(random, false);
  }

  public static ClusterShape draw(SeededRandom random, boolean archives) {
    int replicas = random.pick(List.of(1, 3, 3, 3, 3, 5, 5));
    var theme =
        random.chance(0.5)
            ? Theme.PLAIN
            : random.pick(List.of(Theme.PURGING, Theme.BACKUP, Theme.RESHARDING));
    theme = archives ? Theme.ARCHIVE : theme;
    var outcomeRetention = theme == Theme.PURGING ? Duration.ofSeconds(1) : Duration.ofDays(7);
    var journalRetention =
        random.chance(0.5) || theme == Theme.PURGING ? Duration.ofSeconds(1) : Duration.ofDays(1);
    int spares = random.pick(List.of(0, 0, 1, 2));
    int workers = random.pick(List.of(0, 0, 1, 2));
    // One replica is for one node.
    return new ClusterShape(
        replicas,
        replicas == 1 ? 1 : replicas + spares,
        replicas == 1 ? 0 : workers,
        random.between(1, 4),
        random.pick(List.of(1, 1, 2, 3)),
        random.chance(0.7),
        random.chance(0.15),
        new HomePolicy(journalRetention, outcomeRetention, random.chance(0.4)),
        random.pick(List.of(2_500L, 4_000L, 20_000L)),
        theme);
  }

  /** The number of shards at the end of the run. */
  public int finalShards() {
    return reshards() ? shards + 1 + (stores + workers + maxLanes) % 4 : shards;
  }

  /** Besides its own theme, resharding joins a third of the runs that purge or back up. */
  public boolean reshards() {
    return theme == Theme.RESHARDING || (theme != Theme.PLAIN && (shards + stores) % 3 == 1);
  }

  /** In a quarter of the runs, the cluster is read-only for a while. */
  public boolean becomesReadOnly() {
    return (shards + stores + workers + maxLanes) % 4 == 0;
  }

  /** The shard of a key or an id throughout the run; empty if resharding moves it. */
  OptionalInt fixedShardOf(String keyOrId) {
    int last = new ShardMap(shards, finalShards()).shardOf(keyOrId);
    return last < shards ? OptionalInt.of(last) : OptionalInt.empty();
  }

  /** Half of the runs have one. */
  boolean hasTokenStore() {
    return (shards + maxLanes) % 2 == 0;
  }

  /** How many disks may be lost at a time. */
  public int minority() {
    return replicas / 2;
  }

  /** The threshold for speculative reads. In most runs it is far lower than in production. */
  int speculateAfter() {
    return List.of(0, 1, Settings.SPECULATE_AFTER).get((shards + stores) % 3);
  }

  /** In a third of the runs, programs are stopped at random and go on in sandboxes. */
  boolean stopsPrograms() {
    return (shards + workers + maxLanes) % 3 == 0;
  }

  /** Indexes are checked unless the run has the real budgets, or times the work of the store. */
  public Budgets budgets() {
    var budgets = sizedBudgets();
    boolean isRealistic = microsPerTask() > 0 || budgets.equals(Budgets.DEFAULT);
    return isRealistic ? budgets : budgets.checkingIndexes();
  }

  /**
   * In most runs, a handful of requests fill a lane and a handful of tuples a slice. In those, a
   * handful of workflows often fill the heap too.
   */
  private Budgets sizedBudgets() {
    var budgets = laneBudgets();
    return switch (budgets.equals(Budgets.DEFAULT) ? 0 : (shards + workers + replicas / 2) % 4) {
      case 1 -> budgets.withHeapBytes(64 << 10);
      case 2 -> budgets.withHeapBytes(256 << 10);
      case 3 -> budgets.withHeapBytes(2 << 20);
      default -> budgets;
    };
  }

  private Budgets laneBudgets() {
    return switch ((shards + stores + maxLanes) % 3) {
      case 0 -> new Budgets(1, 4, 16, 4 << 10, 2, 256, 1 << 10);
      case 1 -> new Budgets(4, 8, 64, 16 << 10, 16, 2 << 10, 16 << 10);
      default -> Budgets.DEFAULT;
    };
  }

  public Bounds bounds() {
    return new Bounds(budgets());
  }

  /** In a third of the runs, tasks take time, and more for each step and byte of the store. */
  long microsPerTask() {
    return (shards + stores + workers) % 3 == 0 ? 20 : 0;
  }

  Lanes lanes(SeededRandom random) {
    int count = random.between(1, maxLanes);
    return new Lanes(count, random.between(1, count), random.between(1, count));
  }
}
