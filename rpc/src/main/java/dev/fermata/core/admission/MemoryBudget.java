package dev.fermata.core.admission;

import static dev.fermata.core.port.Invariants.invariant;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The one ledger of a node's heap, for all that grows with its load. All lanes share it. Each
 * {@link Use} has a share of its own, so that none can take the room that another needs to finish.
 *
 * <p>It only counts. A holder that finds its share spent drops what it can rebuild, leaves work in
 * the store for later, or refuses a request. Some make exceptions, so that work which is stuck
 * stops no other, and those end at the use's <i>ceiling</i>. Beyond that a holder takes only the
 * one item without which it could never go on.
 *
 * <p>Invariant: all ceilings together are at most {@link #MAX_PERCENT} of the heap.
 */
public final class MemoryBudget {
  /** The rest is for what does not grow with the load, and for garbage. */
  public static final int MAX_PERCENT = 96;

  /** What memory is held for, with its share and its ceiling in percent of the heap. */
  public enum Use {
    /**
     * Workers' idle executions. They are charged their garbage too, so they hold much less. They
     * only borrow what the active ones leave of their ceiling, so they add nothing to the sum.
     */
    IDLE_RUNS(18, 0),
    /** Workers' other runs, charged in the same way. Those that were let in may grow. */
    ACTIVE_RUNS(9, 18),
    /**
     * The claims that shards' leaders watch, and the lists that homes keep sorted. Those give way
     * once half of it is spent.
     */
    WATCHES(4, 4),
    /** The workflows that the replicas of homes have cached. */
    CACHED_WORKFLOWS(3, 3),

    /** The channels, indexes and recent changes that the replicas of spaces have cached. */
    CACHED_TUPLES(6, 6),

    /** What replicas hold on the way from a proposal to a saved state. */
    LOG_BACKLOG(3, 6),
    /** Open attempts to commit. */
    ATTEMPTS(2, 4),
    /** The holds that shards' leaders have granted. */
    HOLDS(3, 4),
    /** The log that shards' leaders keep for the open cuts of backups and of the archive. */
    OPEN_CUTS(4, 4),
    /** The histories of large workflows that have been woken. */
    WOKEN_WORKFLOWS(2, 2),
    /** The entries of workflows that homes have assigned to workers. */
    ASSIGNED_WORKFLOWS(3, 7),
    /** The entries of workflows that wait in the store for room. */
    DEFERRED_WORKFLOWS(3, 7),

    /** The calls that are being sent, and their requests. */
    REQUESTS_IN_FLIGHT(3, 6),
    /** Answers that services are sending, or that wait to go on. The rest are on disk. */
    ARRIVING_ANSWERS(1, 1),
    /** Answers that are on their way to their homes' logs. */
    UNLOGGED_ANSWERS(3, 3),

    /** Clients' requests, from when they are whole until they are answered. */
    OPEN_REQUESTS(6, 7),
    /** Those of them that wait at the door. They are charged twice, so add nothing to the sum. */
    WAITING_STARTS(4, 0),

    /** Open requests that need no token, so that those cannot crowd out the others. */
    OPEN_REQUESTS_OF_STRANGERS(2, 2),

    /** Bodies that are still arriving. */
    UNFINISHED_BODIES(3, 3),
    UNFINISHED_BODIES_OF_STRANGERS(1, 1),
    /** Unread responses and unfinished heads. They may grow by half before a lane's turn ends. */
    UNREAD_RESPONSES(4, 6),
    /** TLS connections on which no token has been shown. */
    CONNECTIONS_OF_STRANGERS(2, 2);

    private final int sharePercent;
    private final int ceilingPercent;

    Use(int sharePercent, int ceilingPercent) {
      this.sharePercent = sharePercent;
      this.ceilingPercent = ceilingPercent;
    }

    /** Whether each lane or replica has an equal part of the share, and does its own counting. */
    public boolean isDivided() {
      return switch (this) {
        case CACHED_WORKFLOWS,
            CACHED_TUPLES,
            LOG_BACKLOG,
            UNFINISHED_BODIES,
            UNFINISHED_BODIES_OF_STRANGERS,
            UNREAD_RESPONSES,
            CONNECTIONS_OF_STRANGERS ->
            true;
        default -> false;
      };
    }
  }

  static {
    int percent = Arrays.stream(Use.values()).mapToInt(use -> use.ceilingPercent).sum();
    invariant(percent <= MAX_PERCENT, "the ceilings come to %s percent of the heap", percent);
    invariant(
        Use.IDLE_RUNS.sharePercent <= Use.ACTIVE_RUNS.ceilingPercent,
        "idle runs may borrow more than the active ones have");
  }

  /** What one holder has of a share. It belongs to one lane. */
  public final class Account {
    private final Use use;
    private long bytes;
    private boolean closed;

    private Account(Use use) {
      this.use = use;
    }

    /** Charges these bytes, or returns them if the number is negative. */
    public void add(long more) {
      if (!closed) {
        if ((bytes == 0) != (bytes + more == 0)) {
          holders.addAndGet(use.ordinal(), bytes == 0 ? 1 : -1);
        }
        bytes += more;
        used.addAndGet(use.ordinal(), more);
      }
    }

    /** Charges these bytes only if the share has room for them. */
    public boolean tryAdd(long more) {
      boolean fits = more <= share(use) - used(use);
      add(fits ? more : 0);
      return fits;
    }

    public boolean isEmpty() {
      return bytes == 0;
    }

    /** Whether the node's holders have together used up the share. */
    public boolean isSpent() {
      return used.get(use.ordinal()) >= share(use);
    }

    /**
     * How much each of the holder's peers may have even when the share is spent, so that one which
     * is stuck stops no other. At the ceiling that is one item.
     */
    public long reserve() {
      return isExhausted() ? 1 : Math.clamp(share(use) / RESERVES_IN_A_SHARE, 1, MAX_RESERVE_BYTES);
    }

    /** Makes this the holder's whole charge. */
    public void set(long total) {
      if (total != bytes) {
        add(total - bytes);
      }
    }

    /**
     * How much more this holder may take: what is left of the share, or else of an equal part of
     * it. So those that came first and keep their bytes cannot shut it out, up to the ceiling.
     */
    public long room() {
      long equalPart = share(use) / Math.max(1, holders.get(use.ordinal()) + (isEmpty() ? 1 : 0));
      long wanted = Math.max(share(use) - used(use), equalPart - bytes);
      return Math.max(0, Math.min(wanted, ceiling(use) - used(use)));
    }

    /** Whether they have used twice the share. The second half is for work that was let in. */
    public boolean isOverdrawn() {
      return isOverdrawnWithout(0);
    }

    public boolean isOverdrawnWithout(long bytes) {
      return (used.get(use.ordinal()) - bytes) / 2 >= share(use);
    }

    /** Whether they have reached the ceiling, which ends every exception. */
    public boolean isExhausted() {
      return used(use) >= ceiling(use);
    }

    public boolean isHalfSpent() {
      return used.get(use.ordinal()) >= share(use) / 2;
    }

    /** Returns all its bytes. Later charges are ignored. */
    public void close() {
      add(-bytes);
      closed = true;
    }
  }

  private static final int RESERVES_IN_A_SHARE = 256;
  private static final int MAX_RESERVE_BYTES = 256 << 10;

  private final long heapBytes;
  private final AtomicLongArray used = new AtomicLongArray(Use.values().length);

  /** How many accounts are not empty. */
  private final AtomicLongArray holders = new AtomicLongArray(Use.values().length);

  public MemoryBudget(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  public Account open(Use use) {
    return new Account(use);
  }

  public long share(Use use) {
    return heapBytes / 100 * use.sharePercent;
  }

  /** Idle runs have none of their own. */
  public long ceiling(Use use) {
    return heapBytes / 100 * use.ceilingPercent;
  }

  /** How much of one type's backlog a home may leave on disk. It is read again and again. */
  public long backlogOnDisk() {
    return heapBytes / 2;
  }

  public long used(Use use) {
    return used.get(use.ordinal());
  }
}
