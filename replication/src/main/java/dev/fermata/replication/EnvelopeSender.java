package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.store.DurableLog;

/**
 * Sends a replica's messages, each stamped with a start id and a round number. An answer repeats
 * the stamp of its request, which shows that it was sent to this run of the replica, and after a
 * known moment.
 */
final class EnvelopeSender {
  /**
   * At most this many messages wait for the disk. Further ones are dropped, and Raft resends them.
   */
  private static final int MAX_HELD = 256;

  final long start;

  private final Host host;
  private final int group;
  private final DurableLog log;
  private long round;
  private int held;

  EnvelopeSender(Host host, int group, DurableLog log) {
    this.host = host;
    this.group = group;
    this.log = log;
    start = host.uniqueNumber();
  }

  /** The round of the latest message. */
  long round() {
    return round;
  }

  Envelope.Builder envelope(int term) {
    return log.commandAge
        .tell(Envelope.newBuilder())
        .setStart(start)
        .setRound(++round)
        .setStanding(log.standing())
        .setIncarnation(log.incarnation())
        .setTerm(term);
  }

  Envelope.Builder answer(Envelope question, int term) {
    return envelope(term)
        .setAnswersStart(question.getStart())
        .setAnswersRound(question.getRound())
        .setFormat(host.format);
  }

  /** Sends without waiting for a sync. Only for messages that promise nothing about this disk. */
  void sendNow(String to, Envelope.Builder envelope, boolean bulk) {
    host.send(to, group, envelope.build(), bulk);
  }

  void sendWhenDurable(String to, Envelope.Builder envelope) {
    if (!host.enforces(Rule.SYNC_BEFORE_REPLY)) {
      sendNow(to, envelope, false);
    } else if (held < MAX_HELD) {
      held++;
      log.whenDurable(
          () -> {
            held--;
            sendNow(to, envelope, false);
          });
    }
  }
}
