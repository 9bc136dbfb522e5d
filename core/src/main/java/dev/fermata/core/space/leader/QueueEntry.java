package dev.fermata.core.space.leader;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.ReservationOutcome;
import dev.fermata.core.space.ChannelPart;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** A contender's place in the lines of a shard, and then its turn. */
final class QueueEntry {
  static final Comparator<Contender> OLDEST_FIRST =
      Comparator.comparingLong(Contender::getSince).thenComparing(Contender::getWorkflow);

  enum State {
    WAITING,
    /** Waits in no line, because what it waits for may take long. */
    ASIDE,
    /** The copies that it takes are kept for it; others that fit beside them may pass. */
    SHARED,
    /** It has to observe again, so no younger contender may disturb its channels. */
    EXCLUSIVE,
    /** Its hold has been granted, and keeps others off by itself. */
    HOLDING
  }

  final Contender contender;
  final List<ChannelPart> channelParts;

  /** The stakes in whose lines it waits. */
  final List<ChannelPart> contested;

  final long waitsUntilMillis;
  final Consumer<ReservationOutcome> reply;
  State state = State.WAITING;
  boolean wasExclusive;
  Loop.Timer timer = () -> {};

  QueueEntry(
      Contender contender,
      List<ChannelPart> channelParts,
      List<ChannelPart> contested,
      long waitsUntilMillis,
      Consumer<ReservationOutcome> reply) {
    this.contender = contender;
    this.channelParts = channelParts;
    this.contested = contested;
    this.waitsUntilMillis = waitsUntilMillis;
    this.reply = reply;
  }

  boolean isReserved() {
    return state == State.SHARED || state == State.EXCLUSIVE;
  }

  boolean isUnanswered() {
    return state == State.WAITING || state == State.ASIDE;
  }

  /** The stakes in whose lines it stands in its present state. */
  List<ChannelPart> queuedParts() {
    return switch (state) {
      case WAITING, EXCLUSIVE -> contested;
      case SHARED -> channelParts.stream().filter(ChannelPart::takes).toList();
      case ASIDE, HOLDING -> List.of();
    };
  }

  void grant(List<Pattern> stale) {
    reply.accept(ReservationOutcome.newBuilder().setGranted(true).addAllStale(stale).build());
  }

  void refuse() {
    reply.accept(ReservationOutcome.getDefaultInstance());
  }
}
