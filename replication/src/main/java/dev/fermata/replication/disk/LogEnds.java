package dev.fermata.replication.disk;

import dev.fermata.replication.schema.Candidacy;

/** Raft's order of logs: by the term of the last entry, and then by its index. */
public final class LogEnds {
  private LogEnds() {}

  public static boolean isBehind(Candidacy candidate, int term, long index) {
    return candidate.getLastTerm() < term
        || (candidate.getLastTerm() == term && candidate.getLast() < index);
  }
}
