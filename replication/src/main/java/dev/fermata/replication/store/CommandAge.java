package dev.fermata.replication.store;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.RaftTimings;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Envelope;

/**
 * Measures how old a log's last committed command is. Replicas tell each other, since one that has
 * restarted or copied its state has not seen that command arrive.
 *
 * <p>Invariant: the result is never more than the time since that command was proposed.
 */
public final class CommandAge {
  private final Loop loop;
  private long appendedAtMillis;

  /** The end of the committed log. */
  private long commit;

  /** No committed command is above this index, or was proposed after the time below. */
  private long index;

  private long proposedByMillis;

  /** The same by a peer's word, for the commands up to an index that may not be committed here. */
  private long peersIndex;

  private long peersProposedByMillis = Long.MAX_VALUE;

  CommandAge(Loop loop, long commit) {
    this.loop = loop;
    restartAt(commit);
  }

  /** For a state whose commands this replica has not seen arrive. */
  void restartAt(long applied) {
    commit = applied;
    index = applied;
    appendedAtMillis = loop.millis();
    proposedByMillis = appendedAtMillis;
  }

  void onAppended(Entry entry) {
    if (entry.getCommandsCount() > 0) {
      appendedAtMillis = loop.millis();
    }
  }

  public void onCommitted(long at, Entry entry) {
    commit = at;
    if (entry.getCommandsCount() > 0) {
      index = at;
      proposedByMillis = appendedAtMillis;
    }
  }

  public long millis() {
    takePeersWord();
    return loop.millis() - proposedByMillis;
  }

  /** Adds the age to a message, unless the log is so busy that it is next to nothing. */
  public Envelope.Builder tell(Envelope.Builder envelope) {
    long millis = millis();
    // Less a millisecond for the rounding of two clocks, which each exchange would add again.
    return millis < RaftTimings.TICK_MILLIS
        ? envelope
        : envelope.setQuietIndex(commit).setQuietMillis(millis - 1);
  }

  public void hear(Envelope envelope) {
    if (envelope.getQuietMillis() > 0 && envelope.getQuietIndex() >= index) {
      takePeersWord();
      peersIndex = envelope.getQuietIndex();
      peersProposedByMillis = loop.millis() - envelope.getQuietMillis();
    }
  }

  private void takePeersWord() {
    if (peersIndex >= index) {
      proposedByMillis = Math.min(proposedByMillis, peersProposedByMillis);
    }
  }
}
