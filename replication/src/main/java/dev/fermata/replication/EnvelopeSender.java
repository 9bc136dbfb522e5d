package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.store.DurableLog;

/**
 * Stamps what one run of a replica sends. An answer repeats the stamp of its question, which shows
 * that it was given to this run, and after a known moment.
 */
final class EnvelopeSender {
  /** With the disk stuck, further messages are dropped. Raft sends them again. */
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
    return Envelope.newBuilder()
        .setStart(start)
        .setRound(++round)
        .setStanding(log.standing())
        .setIncarnation(log.incarnation())
        .setTerm(term);
  }

  Envelope.Builder answer(Envelope question, int term) {
    return envelope(term).setAnswersStart(question.getStart()).setAnswersRound(question.getRound());
  }

  /** For what promises nothing about this replica's disk. */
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
