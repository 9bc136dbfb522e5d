package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.schema.Fences;
import dev.fermata.replication.schema.Proxy;
import dev.fermata.replication.store.DurableLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's clean stop, which leaves a {@linkplain StopTokens token} in the token store. If the
 * store does not take the token in time, the replica keeps its machine's mark, as if it were
 * killed.
 */
final class CleanStop {
  private static final Logger LOG = LoggerFactory.getLogger(CleanStop.class);

  /** In the order in which they come. */
  private enum Phase {
    STORING,
    /** Writes the token to the disk. The replica takes no part from here on. */
    LEAVING,
    /** Tells the store what it needs to vote for this replica. */
    APPOINTING,
    OVER
  }

  private final Guard guard;
  private final Host host;
  private final DurableLog log;
  private final Engine engine;
  private final TokenStore store;
  private final Runnable done;

  private long token;
  private boolean asking;
  private String trouble = "it has not answered";
  private Phase phase = Phase.STORING;
  private long since;

  CleanStop(Guard guard, TokenStore store, Runnable done) {
    this.guard = guard;
    this.store = store;
    this.done = done;
    host = guard.host;
    log = guard.log;
    engine = guard.engine;
    since = host.now();
  }

  void begin() {
    if (!engine.isVoter() || engine.isLoneVoter() || !log.isProven()) {
      end();
    } else {
      advance();
    }
  }

  /** Sends or repeats this phase's request to the store, or gives up if its time is over. */
  void advance() {
    long millis = host.now() - since;
    switch (phase) {
      case STORING -> {
        if (millis >= host.timings.raft().tokenStoreMillis) {
          LOG.warn("Group {}: cannot leave a token in the store: {}", guard.group, trouble);
          end();
        } else if (!asking) {
          deposit();
        }
      }
      case APPOINTING -> {
        if (millis >= 2 * host.timings.raft().leaderTimeoutMillis) {
          end();
        } else if (!asking) {
          appoint();
        }
      }
      case LEAVING, OVER -> {}
    }
  }

  /** Tries one token at a time, and each only once, since a failed write may still arrive. */
  private void deposit() {
    asking = true;
    token = host.uniqueNumber();
    store.deposit(guard.group, token, it -> onDeposited(it.isPresent()), this::onFailed);
  }

  private void onDeposited(boolean taken) {
    if (!taken) {
      onFailed("another write for this node came first");
    } else if (phase == Phase.STORING) {
      asking = false;
      leaveToken();
    }
  }

  private void onFailed(String why) {
    asking = false;
    trouble = why;
  }

  private void leaveToken() {
    if (!log.isProven() || !guard.owner.stopsForToken(guard)) {
      end();
      return;
    }
    LOG.info("Group {}: the token store has a token for this replica's return", guard.group);
    phase = Phase.LEAVING;
    log.stopWith(
        token,
        () -> {
          phase = Phase.APPOINTING;
          since = host.now();
          advance();
        });
  }

  private void appoint() {
    asking = true;
    Proxy proxy = proxy();
    Fences fences = log.fences();
    store.appoint(
        guard.group,
        token,
        it ->
            StoredProxies.promised(
                it.toBuilder().setProxy(proxy).build(), proxy.getTerm(), 0, fences),
        _ -> end(),
        this::onFailed);
  }

  private Proxy proxy() {
    // Only a leader counts its own entries, so those that it has not committed bind nobody.
    Leadership leading = guard.leadership();
    boolean commitsSuffice = leading != null && engine.commit() >= leading.firstIndex;
    return Proxy.newBuilder()
        .setNode(host.self)
        .setIncarnation(log.incarnation())
        .setTerm(log.term())
        .setLast(commitsSuffice ? engine.commit() : log.last())
        .setLastTerm(log.lastTerm())
        .build();
  }

  private void end() {
    if (phase != Phase.OVER) {
      phase = Phase.OVER;
      done.run();
    }
  }
}
