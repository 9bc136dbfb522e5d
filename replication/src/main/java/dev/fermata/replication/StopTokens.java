package dev.fermata.replication;

import static java.util.Objects.requireNonNull;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.StopToken;
import dev.fermata.replication.schema.StoredProxy;
import dev.fermata.replication.schema.TokenStep;
import dev.fermata.replication.schema.TokenStep.Kind;
import dev.fermata.replication.store.DurableLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a replica that stops cleanly be proven after a reboot, when it has no mark and too few peers
 * to be admitted. In a {@link CleanStop} it leaves a one-time token in the {@link TokenStore}, or
 * in its proven peers' {@link HeldTokens}. It writes the same token to its disk, and this class
 * redeems the token when the replica returns.
 *
 * <p>Invariant: a disk has a token only after its replica has stopped acknowledging, so such a disk
 * lacks nothing; and the keeper spends the token durably, on one start, before that start counts.
 * Of several holders, the machine that stopped needs any one and all others need every one, so no
 * two starts both have enough. The model is journal/experiments/model/Identity.java.
 */
final class StopTokens {
  private static final Logger LOG = LoggerFactory.getLogger(StopTokens.class);

  /** Stands for the {@link TokenStore} where a token names its keeper. */
  static final String STORE = "";

  private record Confirmation(StopToken token, StoredProxy promised) {}

  final HeldTokens held;
  final StoredProxies stored;

  private final Guard guard;
  private final Host host;
  private final DurableLog log;

  /** What each holder has answered to this start's redemption. */
  private final Map<String, Kind> answers = new HashMap<>();

  private @Nullable CleanStop stop;
  private long sentAt;
  private long asksStoreAt;
  private String storeTrouble = "";

  /**
   * The store's answer waits for a tick, which a guard that is stopped or replaced does not get.
   */
  private @Nullable Confirmation confirmation;

  StopTokens(Guard guard) {
    this.guard = guard;
    host = guard.host;
    log = guard.log;
    held = new HeldTokens(guard);
    stored = new StoredProxies(guard);
  }

  /** Leaves a token if one may be needed, and calls back when the process may end. */
  void prepareToStop(Runnable done) {
    if (stop != null) {
      done.run();
      return;
    }
    stop = new CleanStop(guard, done);
    stop.begin();
  }

  /** Why the store has not confirmed this replica's token, or an empty string. */
  String storeTrouble() {
    return host.tokenStore() == null ? "this node has no --token-store" : storeTrouble;
  }

  /** Whether this replica has a token that is not known to be void. */
  boolean mayBeRedeemed() {
    StopToken own = log.ownToken();
    return own != null
        && own.getValue() != 0
        && (own.getMarked()
            ? !awaitedKeepers().stream().allMatch(it -> answers.get(it) == Kind.NOT_HELD)
            : !answers.containsValue(Kind.NOT_HELD));
  }

  /** The keepers of this replica's token that have not given it up. */
  List<String> awaitedKeepers() {
    return Stream.ofNullable(log.ownToken())
        .flatMap(own -> Stream.concat(Stream.of(own.getNode()), own.getOtherHoldersList().stream()))
        .filter(keeper -> answers.get(keeper) != Kind.REDEEMED)
        .toList();
  }

  /** Whether a holder has said that it must first redeem its own. */
  boolean waits(String holder) {
    return answers.get(holder) == Kind.HOLDER_WAITS;
  }

  void tick() {
    if (confirmation != null && stop == null) {
      onStoreConfirmed(confirmation);
      return;
    }
    if (host.now() - sentAt < host.timings.raft().resendMillis) {
      return;
    }
    sentAt = host.now();
    StopToken own = log.ownToken();
    if (stop != null) {
      stop.advance();
    } else if (own != null && own.getNode().equals(STORE)) {
      askStore(own);
    } else if (own != null) {
      var step = TokenStep.newBuilder().setKind(Kind.REDEEM).setValue(own.getValue());
      var envelope =
          guard.envelopes.envelope(log.term()).setTokenStep(step.setTrusted(isTrusted()));
      awaitedKeepers().forEach(holder -> guard.envelopes.sendNow(holder, envelope, false));
    }
  }

  void receive(String from, Envelope envelope) {
    boolean canHold = log.isProven() && stop == null;
    switch (envelope.getTokenStep().getKind()) {
      case PROBE -> held.onProbe(from, envelope, canHold);
      case DEPOSIT -> held.onDeposit(from, envelope, canHold);
      case APPOINT -> held.onAppoint(from, envelope);
      case REDEEM -> held.onRedeem(from, envelope);
      case RESTORE_VOTER -> guard.restoreThirdVoter();
      case CAN_HOLD, CANNOT_HOLD, DISK_WORKS, DEPOSITED, APPOINTED ->
          onAnswerToStop(from, envelope);
      case REDEEMED -> onRedeemed(from, envelope);
      case NOT_HELD, HOLDER_WAITS -> {
        if (answersOwnRedemption(from, envelope)) {
          answers.put(from, envelope.getTokenStep().getKind());
        }
      }
      case UNRECOGNIZED -> {}
    }
  }

  /** The only messages that a replica takes once it has left its token. Others are ignored. */
  void onAnswerToStop(String from, Envelope envelope) {
    if (stop != null && envelope.getAnswersStart() == guard.envelopes.start) {
      stop.onAnswer(from, envelope);
    }
  }

  private boolean answersOwnRedemption(String holder, Envelope answer) {
    StopToken own = log.ownToken();
    return answer.getAnswersStart() == guard.envelopes.start
        && own != null
        && awaitedKeepers().contains(holder)
        && own.getValue() == answer.getTokenStep().getValue();
  }

  private void onRedeemed(String holder, Envelope answer) {
    if (!answersOwnRedemption(holder, answer)) {
      return;
    }
    answers.put(holder, Kind.REDEEMED);
    if (!requireNonNull(log.ownToken()).getMarked() && !awaitedKeepers().isEmpty()) {
      return;
    }
    // The proxy has done nothing without this holder, but may have voted in any term up to its own.
    if (answer.getTerm() >= log.term() && host.enforces(Rule.REDEEMER_FOLLOWS_ITS_PROXY)) {
      log.setTerm(answer.getTerm(), holder);
    }
    prove(holder);
  }

  private boolean isTrusted() {
    return guard.owner.trust().awaitsKeeper();
  }

  private void askStore(StopToken own) {
    TokenStore store = host.tokenStore();
    if (store == null || host.now() < asksStoreAt) {
      return;
    }
    asksStoreAt = Long.MAX_VALUE;
    Consumer<Optional<StoredProxy>> then = promised -> onStoreAnswer(own, promised);
    if (isTrusted()) {
      // A token that is on no disk takes the place of whichever the store has.
      store.deposit(guard.group, host.uniqueNumber(), then, this::noteStoreTrouble);
    } else {
      store.redeem(
          guard.group, own.getValue(), guard.envelopes.start, then, this::noteStoreTrouble);
    }
  }

  private void onStoreAnswer(StopToken own, Optional<StoredProxy> promised) {
    asksStoreAt = host.now();
    if (promised.isEmpty()) {
      // It is asked again, since a folder that is not mounted yet looks like an empty store.
      noteStoreTrouble("it does not have that token");
    } else {
      confirmation = new Confirmation(own, promised.get());
    }
  }

  private void onStoreConfirmed(Confirmation confirmed) {
    confirmation = null;
    if (!confirmed.token.equals(log.ownToken())) {
      return;
    }
    if (host.enforces(Rule.REDEEMER_FOLLOWS_THE_STORE)) {
      confirmed.promised.getFences().getLowestMap().forEach(log::raiseFence);
      if (confirmed.promised.getTerm() >= log.term()) {
        log.setTerm(confirmed.promised.getTerm(), host.self);
      }
    }
    if (!guard.retireIfSuperseded()) {
      prove("the token store");
    }
  }

  private void noteStoreTrouble(String why) {
    if (storeTrouble.isEmpty()) {
      LOG.warn("Group {}: the token store has not confirmed this disk: {}", guard.group, why);
    }
    storeTrouble = why;
    asksStoreAt = host.now() + host.timings.raft().leaderTimeoutMillis;
  }

  private void prove(String keeper) {
    String what =
        isTrusted()
            ? "has given up the token of this trusted disk"
            : "confirms that this is the disk that stopped";
    LOG.info("Group {}: {} {}", guard.group, keeper, what);
    host.count(ReplicaEvent.TOKEN_REDEEMED);
    if (isTrusted()) {
      log.prove();
    } else {
      log.proveByToken();
    }
    guard.owner.restartEngine();
  }

  static StopToken token(String node, long value) {
    return StopToken.newBuilder().setNode(node).setValue(value).build();
  }
}
