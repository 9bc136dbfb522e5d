package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.Proxy;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.schema.StopToken;
import dev.fermata.replication.schema.TokenStep;
import dev.fermata.replication.schema.TokenStep.Kind;
import dev.fermata.replication.store.DurableLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stop tokens that a replica keeps for its peers. A stopped peer cannot count again without
 * this replica's word, or a new incarnation. So meanwhile this replica is its <em>proxy</em>: where
 * it votes or witnesses an admission, it does so for the peer too. A proxy commits nothing. Where a
 * token has several holders, all this is true only of them together.
 *
 * <p>Invariant: a proxy does only what the stopped replica could have done itself, and that replica
 * takes over its term and fences with the token.
 */
final class HeldTokens {
  private record Redemption(long start, long value) {}

  private final Guard guard;
  private final Host host;
  private final DurableLog log;

  /** Each node's latest redemption, so that a lost answer can be repeated to the same start. */
  private final Map<String, Redemption> redeemed = new HashMap<>();

  /** For each node, the earliest round of this replica that a deposit may still answer. */
  private final Map<String, Long> depositFloors = new HashMap<>();

  HeldTokens(Guard guard) {
    this.guard = guard;
    host = guard.host;
    log = guard.log;
  }

  /** The stopped voters for which this replica speaks. */
  List<Proxy> proxies() {
    if (log.heldTokens().isEmpty() || !log.isProven()) {
      return List.of();
    }
    return log.heldTokens().stream()
        .filter(StopToken::hasProxy)
        .map(StopToken::getProxy)
        .filter(this::isCurrent)
        .toList();
  }

  /**
   * Whether this replica, as a candidate or a leader, counts its own or a peer's proxy. It does not
   * while the members change: its lead could admit nobody, and would prevent a unanimous vote.
   */
  boolean counts(Proxy proxy) {
    return isCurrent(proxy) && guard.engine.areMembersCommitted();
  }

  /** How many holders must speak for a proxy, with the very same words. */
  int holdersNeededBy(Proxy proxy) {
    return host.enforces(Rule.PROXY_NEEDS_ALL_HOLDERS) ? Math.max(1, proxy.getHoldersCount()) : 1;
  }

  private boolean isCurrent(Proxy proxy) {
    String node = proxy.getNode();
    return !node.equals(host.self)
        && guard.engine.voters().contains(node)
        && (proxy.getIncarnation() >= log.fenceOf(node) || !host.enforces(Rule.PROXY_IS_FENCED));
  }

  /** Ends the proxy for a node that runs again, and so speaks for itself. Its token stays valid. */
  void onHeardFrom(String node, long start) {
    StopToken token = tokenOf(node);
    if (token != null && token.hasProxy() && token.getProxy().getStart() != start) {
      log.hold(token.toBuilder().clearProxy().build());
    }
  }

  void onProbe(String from, Envelope probe, boolean canHold) {
    guard.envelopes.sendNow(from, answer(probe, canHold ? Kind.CAN_HOLD : Kind.CANNOT_HOLD), false);
    if (canHold) {
      log.testDisk();
      guard.envelopes.sendWhenDurable(from, answer(probe, Kind.DISK_WORKS));
    }
  }

  /** Ignores a late or repeated deposit, which could restore a spent token. */
  void onDeposit(String from, Envelope request, boolean canHold) {
    boolean fresh =
        request.getAnswersStart() == guard.envelopes.start
            && request.getAnswersRound() >= depositFloors.getOrDefault(from, 0L);
    if (canHold
        && guard.engine.isMember(from)
        && (fresh || !host.enforces(Rule.DEPOSIT_IS_FRESH))) {
      depositFloors.put(from, request.getAnswersRound());
      if (tokenNamedIn(from, request) == null) {
        log.hold(StopTokens.token(from, request.getTokenStep().getValue()));
      }
      guard.envelopes.sendWhenDurable(from, answer(request, Kind.DEPOSITED));
    }
  }

  void onAppoint(String from, Envelope request) {
    StopToken token = tokenNamedIn(from, request);
    if (token != null) {
      log.hold(token.toBuilder().setProxy(request.getTokenStep().getProxy()).build());
      guard.envelopes.sendWhenDurable(from, answer(request, Kind.APPOINTED));
    }
  }

  void onRedeem(String from, Envelope request) {
    var redemption = new Redemption(request.getStart(), request.getTokenStep().getValue());
    if (request.getStanding() != Standing.UNPROVEN) {
      return;
    }
    if (!log.isProven()) {
      boolean later = tokenNamedIn(from, request) != null && guard.stopTokens.mayBeRedeemed();
      guard.envelopes.sendNow(
          from, answer(request, later ? Kind.HOLDER_WAITS : Kind.NOT_HELD), false);
      return;
    }
    if (tokenNamedIn(from, request) != null || request.getTokenStep().getTrusted()) {
      redeemed.put(from, redemption);
      depositFloors.put(from, guard.envelopes.round() + 1);
      if (host.enforces(Rule.TOKEN_IS_SPENT)) {
        log.dropTokenOf(from);
      }
    }
    if (redemption.equals(redeemed.get(from))) {
      Envelope.Builder answer = answer(request, Kind.REDEEMED);
      if (host.enforces(Rule.REDEEMER_FOLLOWS_ITS_PROXY)) {
        answer.setFences(log.fences());
      }
      guard.envelopes.sendWhenDurable(from, answer);
    } else {
      guard.envelopes.sendNow(from, answer(request, Kind.NOT_HELD), false);
    }
  }

  private @Nullable StopToken tokenNamedIn(String from, Envelope request) {
    StopToken token = tokenOf(from);
    return token != null && token.getValue() == request.getTokenStep().getValue() ? token : null;
  }

  private @Nullable StopToken tokenOf(String node) {
    for (StopToken token : log.heldTokens()) {
      if (token.getNode().equals(node)) {
        return token;
      }
    }
    return null;
  }

  private Envelope.Builder answer(Envelope request, Kind kind) {
    var step = TokenStep.newBuilder().setKind(kind).setValue(request.getTokenStep().getValue());
    return guard.envelopes.answer(request, log.term()).setTokenStep(step);
  }
}
