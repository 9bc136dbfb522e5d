package dev.fermata.core.space.leader;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.TeamTurn;
import dev.fermata.core.schema.TurnOutcome;
import dev.fermata.core.space.ChannelPart;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** One contender's entry in a shard's {@link ConflictQueue}: first a waiter, and then a turn. */
final class QueueEntry {
  static final Comparator<Contender> OLDEST_FIRST =
      Comparator.comparingLong(Contender::getSince).thenComparing(Contender::getWorkflow);

  enum State {
    WAITING,
    /** The contender is in no queue, because the hold that it waits for is stuck. */
    ASIDE,
    /**
     * The copies that the contender takes are kept for it. Others may proceed if enough copies
     * remain.
     */
    SHARED,
    /** The contender must read again, so no younger contender may change its channels. */
    EXCLUSIVE,
    /** The same, except that the others of its {@link Team} may. */
    IN_TEAM,
    /** The contender's hold has been granted, so it needs no turn. */
    HOLDING
  }

  final Contender contender;
  final List<ChannelPart> channelParts;

  /** The parts in whose channels' queues the contender waits. */
  final List<ChannelPart> contested;

  final long waitsUntilMillis;
  final long exclusiveMillis;
  final Consumer<TurnOutcome> reply;
  State state = State.WAITING;
  boolean wasExclusive;

  /** The number of the team that it may join, or 0. */
  long team;

  Loop.Timer timer = () -> {};

  QueueEntry(
      Contender contender,
      List<ChannelPart> channelParts,
      List<ChannelPart> contested,
      long waitsUntilMillis,
      long exclusiveMillis,
      Consumer<TurnOutcome> reply) {
    this.contender = contender;
    this.channelParts = channelParts;
    this.contested = contested;
    this.waitsUntilMillis = waitsUntilMillis;
    this.exclusiveMillis = exclusiveMillis;
    this.reply = reply;
  }

  boolean hasTurn() {
    return state == State.SHARED || state == State.EXCLUSIVE || state == State.IN_TEAM;
  }

  boolean isUnanswered() {
    return state == State.WAITING || state == State.ASIDE;
  }

  /** The parts in whose channels' queues the entry is, in its current state. */
  List<ChannelPart> queuedParts() {
    return switch (state) {
      case WAITING, EXCLUSIVE, IN_TEAM -> contested;
      case SHARED -> channelParts.stream().filter(ChannelPart::takes).toList();
      case ASIDE, HOLDING -> List.of();
    };
  }

  void grant(List<Pattern> stale) {
    reply.accept(TurnOutcome.newBuilder().setGranted(true).addAllStale(stale).build());
  }

  void grant(List<Pattern> stale, TeamTurn turn) {
    reply.accept(
        TurnOutcome.newBuilder().setGranted(true).addAllStale(stale).setTeamTurn(turn).build());
  }

  void refuse() {
    reply.accept(TurnOutcome.getDefaultInstance());
  }
}
