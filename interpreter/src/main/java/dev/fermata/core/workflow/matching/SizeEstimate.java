package dev.fermata.core.workflow.matching;

/** About how many bytes a workflow's tuples and claims take in a checkpoint or a commit. */
final class SizeEstimate {
  private static final int OVERHEAD = 16;

  private long bytes;

  void add(int entryBytes) {
    bytes += entryBytes + OVERHEAD;
  }

  void remove(int entryBytes) {
    bytes -= entryBytes + OVERHEAD;
  }

  long bytes() {
    return bytes;
  }
}
