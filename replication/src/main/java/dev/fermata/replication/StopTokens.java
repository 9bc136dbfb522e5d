package dev.fermata.replication;

import dev.fermata.replication.DiskProof.Evidence;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.ReplicaEvent;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.schema.StopToken;
import dev.fermata.replication.schema.StoredProxy;
import dev.fermata.replication.store.DurableLog;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a replica that stops cleanly be proven after a reboot, when it has no mark and too few peers
 * to be admitted. In a {@link CleanStop} it leaves a one-time token in the {@link TokenStore}, and
 * writes the same token to its disk. This class redeems the token when the replica returns.
 *
 * <p>Invariant: a disk has a token only after its replica has stopped acknowledging, so such a disk
 * lacks nothing; and the store spends the token, on one start, before that start counts. The model
 * is journal/experiments/model/Identity.java.
 */
final class StopTokens {
  private static final Logger LOG = LoggerFactory.getLogger(StopTokens.class);

  private record Confirmation(StopToken token, StoredProxy promised) {}

  final StoredProxies stored;

  private final Guard guard;
  private final Host host;
  private final DurableLog log;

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

    stored = new StoredProxies(guard);
  }

  /** Leaves a token if there is a store, and calls back when the process may end. */
  void prepareToStop(Runnable done) {
    TokenStore store = host.tokenStore();
    if (store == null || stop != null) {
      done.run();
      return;
    }
    stop = new CleanStop(guard, store, done);
    stop.begin();
  }

  /** Why the store has not confirmed this replica's token, or an empty string. */
  String storeTrouble() {
    return storeTrouble;
  }

  /** Whether this replica has a token that is not known to be void. */
  boolean mayBeRedeemed() {
    StopToken own = log.ownToken();
    return own != null && own.getValue() != 0;
  }

  void tick() {
    if (confirmation != null && stop == null) {
      if (isTrusted() || !guard.owner.proof().awaitsTheLastMove()) {
        onStoreConfirmed(confirmation);
      }
      return;
    }
    if (host.now() - sentAt < host.timings.raft().resendMillis) {
      return;
    }
    sentAt = host.now();
    StopToken own = log.ownToken();
    if (stop != null) {
      stop.advance();
    } else if (own != null) {
      askStore(own);
    }
  }

  private boolean isTrusted() {
    return guard.owner.trust().awaitsStore();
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
      long start = host.enforces(Rule.TOKEN_IS_SPENT) ? guard.envelopes.start : 0;
      store.redeem(guard.group, own.getValue(), start, then, this::noteStoreTrouble);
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
      prove();
    }
  }

  private void noteStoreTrouble(String why) {
    if (storeTrouble.isEmpty()) {
      LOG.warn("Group {}: the token store has not confirmed this disk: {}", guard.group, why);
    }
    storeTrouble = why;
    asksStoreAt = host.now() + host.timings.raft().leaderTimeoutMillis;
  }

  private void prove() {
    String what =
        isTrusted()
            ? "has given up the token of this trusted disk"
            : "confirms that this is the disk that stopped";
    LOG.info("Group {}: the token store {}", guard.group, what);
    host.count(ReplicaEvent.TOKEN_REDEEMED);
    guard.owner.proof().prove(isTrusted() ? Evidence.OPERATOR : Evidence.TOKEN);
    guard.owner.restartEngine();
  }
}
