package dev.fermata.core.admission;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Divides a node's heap among the things that grow with its load. All lanes share it. Each {@link
 * Use} has a share of its own, so that none can take the room that another needs to finish.
 *
 * <p>It only counts. A holder that finds its share spent drops what it can rebuild, or leaves work
 * in the store for later.
 */
public final class MemoryBudget {
  /** What memory is held for. The rest of the heap is for requests, logs and garbage. */
  public enum Use {
    /**
     * Workers' idle executions. They are charged their garbage too, so they hold much less. What
     * the active ones use is taken from this share.
     */
    IDLE_RUNS(4),

    /** Workers' other runs, charged in the same way. They may overdraw it. */
    ACTIVE_RUNS(8),
    /** The claims that shards' leaders watch. */
    WATCHES(4),
    /** The workflows that the replicas of homes have cached. */
    CACHED_WORKFLOWS(16),
    /** Open attempts to commit. Only leaders are charged, though followers hold them too. */
    ATTEMPTS(16),
    /** The holds that shards' leaders have granted. */
    HOLDS(16),

    /** The histories of large workflows that have been woken. Each is held several times over. */
    WOKEN_WORKFLOWS(32),
    /** Answers that services are sending, or that wait to go on. The rest are on disk. */
    ARRIVING_ANSWERS(32),
    /** Answers that are on their way to their homes' logs. */
    UNLOGGED_ANSWERS(16),
    /** The large requests of calls that are being sent. */
    REQUESTS_IN_FLIGHT(32),

    /** The entries of workflows that homes have assigned to workers. They may overdraw it. */
    ASSIGNED_WORKFLOWS(32),

    /** The entries of workflows that wait in the store for room. They may overdraw it. */
    DEFERRED_WORKFLOWS(32);

    private final int heapDivisor;

    Use(int heapDivisor) {
      this.heapDivisor = heapDivisor;
    }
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
     * is stuck stops no other.
     */
    public long reserve() {
      return Math.clamp(share(use) / RESERVES_IN_A_SHARE, 1, MAX_RESERVE_BYTES);
    }

    /** Makes this the holder's whole charge. */
    public void set(long total) {
      if (total != bytes) {
        add(total - bytes);
      }
    }

    /**
     * How much more this holder may take: what is left of the share, or else of an equal part of
     * it. So those that came first and keep their bytes cannot shut it out.
     */
    public long room() {
      long equalPart = share(use) / Math.max(1, holders.get(use.ordinal()) + (isEmpty() ? 1 : 0));
      return Math.max(0, Math.max(share(use) - used(use), equalPart - bytes));
    }

    /** Whether they have used twice the share. The second half is for work that was let in. */
    public boolean isOverdrawn() {
      return isOverdrawnWithout(0);
    }

    public boolean isOverdrawnWithout(long bytes) {
      return (used.get(use.ordinal()) - bytes) / 2 >= share(use);
    }

    /** Whether they have used three times the share, which ends every exception. */
    public boolean isExhausted() {
      return used.get(use.ordinal()) / 3 >= share(use);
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
    return heapBytes / use.heapDivisor;
  }

  public long used(Use use) {
    return used.get(use.ordinal());
  }
}
