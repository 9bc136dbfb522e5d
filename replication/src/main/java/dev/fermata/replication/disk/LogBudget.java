package dev.fermata.replication.disk;

/**
 * The one budget of a node's disk: the logs of all its groups together may be as large as the room
 * that is still spare. States, copies and images count too, since they take from that room.
 *
 * <p>Invariant: once the logs are larger, every group gives up the same share of its log, whoever
 * the entries were kept for. A replica or an archive that then lacks some takes a copy of the
 * state.
 *
 * @param logBytes the entries of all groups that have not been trimmed
 * @param spareBytes see {@link Disk#spareBytes}
 */
public record LogBudget(long logBytes, long spareBytes) {
  public static final LogBudget AMPLE = new LogBudget(0, Long.MAX_VALUE);

  public boolean isExceeded() {
    return logBytes > spareBytes;
  }

  /**
   * How much of one group's log may stay, once the budget is exceeded. Together the groups then
   * keep half of the budget, so that they need not trim again at once.
   */
  public long shareOf(long groupBytes) {
    return spareBytes <= 0 ? 0 : (long) ((double) groupBytes * spareBytes / logBytes / 2);
  }
}
