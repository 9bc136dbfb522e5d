package dev.fermata.core.home.leader;

import dev.fermata.core.schema.Append;

/** Tells which appends may wait for another log entry, since nothing urgent follows from them. */
final class LazyAppends {
  private LazyAppends() {}

  /** Later calls never wait, or a workflow with many steps would be delayed at each of them. */
  static boolean mayWait(Append append) {
    var progress = append.getProgress();
    boolean isFirst = append.getStartNonce() != 0;
    boolean onlyParks = progress.getIntentsCount() == 0 && progress.getCancelsCount() == 0;
    return append.getParked() && !append.hasBlocked() && (isFirst || onlyParks);
  }
}
