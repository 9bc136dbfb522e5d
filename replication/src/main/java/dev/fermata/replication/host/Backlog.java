package dev.fermata.replication.host;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts the heap that a loop's replicas hold on the way from the log to the saved state:
 * proposals, unsynced and unapplied entries, diffs, and unsaved writes. They have one share of the
 * heap for that, however many they are.
 *
 * <p>A replica may always hold one batch, and its own disk can clear all that it holds. So none
 * waits for another. See journal/replica-memory.md.
 */
public final class Backlog {
  /** What one replica holds, without its proposals. */
  public final class Account {
    private long bytes;
    private long writes;
    private boolean closed;

    private Account() {}

    /**
     * @param ofEntries the heap of its entries and of its leader's diffs
     * @param ofWrites the heap of its state's writes that the disk does not have yet
     */
    public void set(long ofEntries, long ofWrites) {
      if (!closed) {
        total += ofEntries + ofWrites - bytes;
        bytes = ofEntries + ofWrites;
        allWrites += ofWrites - writes;
        writes = ofWrites;
      }
    }

    /**
     * Whether the writes alone have spent the share. Entries do not count here, or a long queue of
     * them would make each save small, and so could never be cleared.
     */
    public boolean lacksRoomForWrites() {
      return allWrites > settings.backlogBytes();
    }

    /** Whether it must apply and save what it holds, and not wait for a diff or for a period. */
    public boolean mustShrink() {
      return total > settings.backlogBytes() && bytes > settings.batchBytes();
    }

    /** Whether it must take no more entries. */
    public boolean isFull() {
      return isExhausted() && bytes > settings.batchBytes();
    }
  }

  private static final int SHARES_IN_THE_CEILING = 2;

  private final Settings settings;
  private final Map<Integer, Account> accounts = new HashMap<>();
  private long total;
  private long allWrites;
  private long proposed;

  Backlog(Settings settings) {
    this.settings = settings;
  }

  public Account open(int group) {
    close(group);
    var account = new Account();
    accounts.put(group, account);
    return account;
  }

  /** Returns the group's bytes. Later charges to its account are ignored. */
  public void close(int group) {
    var account = accounts.remove(group);
    if (account != null) {
      account.set(0, 0);
      account.closed = true;
    }
  }

  /** Sets the bytes of all leaders' proposals that are not applied yet. */
  public void setProposed(long bytes) {
    total += bytes - proposed;
    proposed = bytes;
  }

  public boolean isExhausted() {
    return total / SHARES_IN_THE_CEILING > settings.backlogBytes();
  }
}
