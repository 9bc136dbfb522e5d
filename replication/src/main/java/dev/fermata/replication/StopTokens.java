package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.schema.StopToken;
import dev.fermata.replication.schema.TokenStep;
import dev.fermata.replication.schema.TokenStep.Kind;
import dev.fermata.replication.store.DurableLog;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a replica that stops cleanly while a voter is down be proven after a reboot, when it has no
 * mark and no leader can hear every member. The replica leaves a one-time token with one proven
 * peer, writes the same token to its disk, and presents the token when it returns.
 *
 * <p>Invariant: a disk has a token only after its replica has stopped acknowledging, so such a disk
 * lacks nothing; and the holder spends the token durably, on one start, before that start counts.
 * The model is journal/experiments/model/Identity.java.
 */
final class StopTokens {
  private static final Logger LOG = LoggerFactory.getLogger(StopTokens.class);

  /** After this many Raft timeouts the replica stops without a token. */
  private static final int MAX_TIMEOUTS = 3;

  /** A stop that is under way. */
  private static final class Stop {
    final long since;
    final Set<String> silent;
    final Runnable done;

    /** The peer that will hold the token: the leader if it can, or else the first that can. */
    @Nullable String candidate;

    /** The candidate's answer to the probe. The deposit is stamped as an answer to it. */
    Envelope offer = Envelope.getDefaultInstance();

    /** Null while the members are being probed. */
    @Nullable StopToken token;

    Stop(long since, Set<String> silent, Runnable done) {
      this.since = since;
      this.silent = silent;
      this.done = done;
    }
  }

  private record Redemption(long start, long value) {}

  private final Guard guard;
  private final Host host;
  private final DurableLog log;

  /** Each node's latest redemption, so that a lost answer can be repeated to the same start. */
  private final Map<String, Redemption> redeemed = new HashMap<>();

  /** For each node, the earliest round of this replica that a deposit may still answer. */
  private final Map<String, Long> depositFloors = new HashMap<>();

  private @Nullable Stop stop;
  private boolean stopping;
  private long sentAt;

  StopTokens(Guard guard) {
    this.guard = guard;
    host = guard.host;
    log = guard.log;
  }

  /**
   * Leaves a token if some member is down, and calls back when the process may end. A learner
   * counts only beside two voters, where an admission waits for it too.
   */
  void prepareToStop(Runnable done) {
    var others = new LinkedHashSet<>(guard.engine.voters());
    boolean votes = others.remove(host.self);
    if (stopping || !votes || others.isEmpty() || !log.isProven()) {
      done.run();
    } else {
      if (others.size() == 1) {
        others.addAll(guard.engine.members().getLearnersList());
      }
      stop = new Stop(host.now(), others, done);
      sentAt = 0;
      tick();
    }
    stopping = true;
  }

  void tick() {
    if (host.now() - sentAt < host.timings.raft().resendMillis) {
      return;
    }
    sentAt = host.now();
    StopToken own = log.ownToken();
    if (stop != null) {
      continueStop(stop);
    } else if (own != null && !stopping) {
      send(own.getNode(), Kind.REDEEM, own.getValue());
    }
  }

  private void continueStop(Stop current) {
    long millis = host.now() - current.since;
    if (millis < host.timings.raft().leaderTimeoutMillis) {
      current.silent.forEach(member -> send(member, Kind.PROBE, 0));
    } else if (current.candidate == null
        || millis >= MAX_TIMEOUTS * host.timings.raft().leaderTimeoutMillis) {
      stop = null;
      current.done.run();
    } else {
      if (current.token == null) {
        current.token = token(current.candidate, host.uniqueNumber());
      }
      var deposit = TokenStep.newBuilder().setKind(Kind.DEPOSIT).setValue(current.token.getValue());
      var envelope = guard.envelopes.answer(current.offer, log.term()).setTokenStep(deposit);
      guard.envelopes.sendNow(current.token.getNode(), envelope, false);
    }
  }

  void receive(String from, Envelope envelope) {
    long value = envelope.getTokenStep().getValue();
    boolean toThisStart = envelope.getAnswersStart() == guard.envelopes.start;
    switch (envelope.getTokenStep().getKind()) {
      case PROBE ->
          guard.envelopes.sendNow(
              from, answer(envelope, canHold() ? Kind.CAN_HOLD : Kind.CANNOT_HOLD), false);
      case CAN_HOLD, CANNOT_HOLD -> {
        if (toThisStart) {
          onPresent(from, envelope);
        }
      }
      case DEPOSIT -> onDeposit(from, envelope);
      case DEPOSITED -> onDeposited(token(from, value));
      case REDEEM -> onRedeem(from, envelope);
      case REDEEMED -> {
        if (toThisStart && token(from, value).equals(log.ownToken())) {
          onRedeemed(from);
        }
      }
      case UNRECOGNIZED -> {}
    }
  }

  /**
   * Records a member's answer to the probe. If all members are up, the replica stops without a
   * token and keeps its mark, since they can admit it after a reboot.
   */
  private void onPresent(String member, Envelope answer) {
    Stop current = stop;
    if (current == null || current.token != null || !current.silent.remove(member)) {
      return;
    }
    boolean canHold =
        answer.getTokenStep().getKind() == Kind.CAN_HOLD && guard.engine.voters().contains(member);
    if (canHold && (current.candidate == null || member.equals(guard.engine.leader()))) {
      current.candidate = member;
      current.offer = answer;
    }
    if (current.silent.isEmpty()) {
      stop = null;
      current.done.run();
    }
  }

  private boolean canHold() {
    return log.isProven() && !stopping;
  }

  /**
   * Stores a peer's token. Ignores a late or repeated deposit, which could restore a spent token.
   */
  private void onDeposit(String from, Envelope request) {
    boolean fresh =
        request.getAnswersStart() == guard.envelopes.start
            && request.getAnswersRound() >= depositFloors.getOrDefault(from, 0L);
    if (canHold()
        && guard.engine.isMember(from)
        && (fresh || !host.enforces(Rule.DEPOSIT_IS_FRESH))) {
      depositFloors.put(from, request.getAnswersRound());
      log.hold(token(from, request.getTokenStep().getValue()));
      guard.envelopes.sendWhenDurable(from, answer(request, Kind.DEPOSITED));
    }
  }

  private void onDeposited(StopToken token) {
    Stop current = stop;
    if (current == null || !token.equals(current.token) || !log.isProven()) {
      return;
    }
    stop = null;
    LOG.info(
        "Group {}: stopping while {} is down, so {} holds a token for this replica's return",
        guard.group,
        String.join(", ", current.silent),
        token.getNode());
    guard.owner.onTokenLeft();
    log.stopWith(token);
    log.whenDurable(current.done);
  }

  private void onRedeem(String from, Envelope request) {
    var redemption = new Redemption(request.getStart(), request.getTokenStep().getValue());
    if (!log.isProven() || request.getStanding() != Standing.UNPROVEN) {
      return;
    }
    if (log.holds(token(from, redemption.value))) {
      redeemed.put(from, redemption);
      depositFloors.put(from, guard.envelopes.round() + 1);
      if (host.enforces(Rule.TOKEN_IS_SPENT)) {
        log.dropTokenOf(from);
      }
    }
    if (redemption.equals(redeemed.get(from))) {
      guard.envelopes.sendWhenDurable(from, answer(request, Kind.REDEEMED));
    }
  }

  private void onRedeemed(String holder) {
    LOG.info("Group {}: {} confirms that this is the disk that stopped", guard.group, holder);
    host.count(ReplicaEvent.TOKEN_REDEEMED);
    log.prove();
  }

  private static StopToken token(String node, long value) {
    return StopToken.newBuilder().setNode(node).setValue(value).build();
  }

  private void send(String to, Kind kind, long value) {
    var step = TokenStep.newBuilder().setKind(kind).setValue(value);
    guard.envelopes.sendNow(to, guard.envelopes.envelope(log.term()).setTokenStep(step), false);
  }

  private Envelope.Builder answer(Envelope request, Kind kind) {
    var step = request.getTokenStep().toBuilder().setKind(kind);
    return guard.envelopes.answer(request, log.term()).setTokenStep(step);
  }
}
