package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.host.TokenStore.Cards;
import dev.fermata.replication.schema.Standing;

/**
 * Tells the token store from a bare mount point, which would show no {@link LastMove}. Each node
 * leaves a card in the store, and only a store that is shared has the card of a peer.
 *
 * <p>Invariant: a replica that has found a peer's card, or began without its group's data, is never
 * the first to leave one. So nodes that share a machine take no bare mount point for their store.
 */
final class SharedStore {
  private final Guard guard;
  private final Host host;
  private boolean found;
  private long asksAt;

  SharedStore(Guard guard) {
    this.guard = guard;
    host = guard.host;
  }

  Cards cardsIn(TokenStore store) {
    var peers = guard.engine.voters().stream().filter(it -> !it.equals(host.self)).toList();
    return new Cards(!isKnown(store) && !isLost(), peers);
  }

  void tick() {
    TokenStore store = host.tokenStore();
    // Any other disk may have been mounted by mistake, and is left as it is.
    boolean isRefilled = isLost() && guard.engine.leader() != null;
    if (isRefilled || (guard.log.isProven() && (found || store == null))) {
      guard.log.setSharedStore(store == null ? 0 : store.hashOfUrl());
    }
    if (store != null && !found && host.now() >= asksAt && guard.engine.voters().size() > 1) {
      asksAt = Long.MAX_VALUE;
      store.findCards(cardsIn(store), () -> found = true, _ -> askLater());
    }
  }

  private void askLater() {
    asksAt = host.now() + host.timings.raft().leaderTimeoutMillis;
  }

  private boolean isKnown(TokenStore store) {
    return guard.log.sharedStore() == store.hashOfUrl();
  }

  private boolean isLost() {
    return guard.log.standing() == Standing.LOST;
  }
}
