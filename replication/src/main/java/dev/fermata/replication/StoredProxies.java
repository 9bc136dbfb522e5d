package dev.fermata.replication;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.Rule;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.schema.Candidacy;
import dev.fermata.replication.schema.Fences;
import dev.fermata.replication.schema.Proxy;
import dev.fermata.replication.schema.StoredProxy;
import dev.fermata.replication.store.DurableLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;

/**
 * Asks the token store to vote, or to witness an admission, for voters whose stop tokens it keeps.
 * The store is then that voter's <em>proxy</em>. It runs no code, so the asker writes each promise
 * beside the token itself. Only a replica that lacks witnesses asks.
 *
 * <p>Invariant: a promise counts only once it is in the store beside a valid token, so that whoever
 * redeems that token takes it over. A proxy does only what the stopped replica could have done
 * itself, and commits nothing.
 */
final class StoredProxies {
  /**
   * @param lastMove the group's, as the store had it beside the proxy
   * @param round this replica's round when it asked for a promise, or 0 if it only looked
   */
  private record Answer(StoredProxy stored, Candidacy lastMove, long round) {}

  private static final Answer NONE =
      new Answer(StoredProxy.getDefaultInstance(), Candidacy.getDefaultInstance(), 0);

  private final Guard guard;
  private final Host host;
  private final DurableLog log;
  private final Set<String> asked = new HashSet<>();
  private final Map<String, Long> looksAgainAt = new HashMap<>();

  /** These wait for a tick, which a guard that is stopped or replaced does not get. */
  private final Map<String, Answer> arrived = new LinkedHashMap<>();

  /** The voters that had a proxy when the store last answered. */
  private final Map<String, Answer> known = new LinkedHashMap<>();

  StoredProxies(Guard guard) {
    this.guard = guard;
    host = guard.host;
    log = guard.log;
  }

  /** Adds a term and fences. If the term is new, its vote goes to the given start, or to none. */
  static StoredProxy promised(StoredProxy stored, int term, long start, Fences fences) {
    var merged = stored.getFences().toBuilder();
    fences
        .getLowestMap()
        .forEach(
            (node, fence) ->
                merged.putLowest(node, Math.max(fence, merged.getLowestOrDefault(node, 0))));
    var next = stored.toBuilder().setFences(merged);
    return (term > stored.getTerm() ? next.setTerm(term).setVotedFor(start) : next).build();
  }

  /** Takes the answers that have arrived, with their fences, and says whether there were any. */
  boolean takeAnswers() {
    if (arrived.isEmpty()) {
      return false;
    }
    arrived.values().forEach(it -> it.stored.getFences().getLowestMap().forEach(log::raiseFence));
    asked.removeAll(arrived.keySet());
    known.putAll(arrived);
    known.values().removeIf(answer -> !answer.stored.hasProxy());
    arrived.clear();
    return true;
  }

  /** Whether the store has yet to answer for a proxy that it is known to have had. */
  boolean isAnswerDue() {
    return asked.stream().anyMatch(known::containsKey);
  }

  void askForVote(String voter, boolean binding) {
    Answer answer = known.get(voter);
    if (!binding) {
      lookFor(voter);
    } else if (answer != null && answer.stored.getTerm() < log.term()) {
      askForPromise(voter);
    }
  }

  /** The proxies that have given this candidate their vote. It must still compare their logs. */
  List<Proxy> voting(boolean binding) {
    return known.values().stream()
        .map(Answer::stored)
        .filter(
            it ->
                !binding
                    || (it.getTerm() == log.term() && it.getVotedFor() == guard.envelopes.start))
        .map(StoredProxy::getProxy)
        .toList();
  }

  /**
   * Has a voter's proxy follow this leader in a later round than the given one.
   *
   * @param follows gets the proxy, if one is known, and the latest round that it has answered
   */
  void askToWitness(String voter, long round, ObjLongConsumer<Proxy> follows) {
    Answer answer = known.get(voter);
    if (answer == null || !counts(answer.stored.getProxy())) {
      lookFor(voter);
    } else if (answer.stored.getTerm() <= log.term()) {
      long answered = answer.stored.getTerm() == log.term() ? answer.round : 0;
      follows.accept(answer.stored.getProxy(), answered);
      if (answered <= round) {
        askForPromise(voter);
      }
    }
  }

  /**
   * Whether this replica, as a candidate or a leader, counts a proxy. It does not while the members
   * change: its lead could admit nobody, and would prevent a unanimous vote.
   */
  boolean counts(Proxy proxy) {
    String node = proxy.getNode();
    Answer answer = known.get(node);
    return !node.equals(host.self)
        && answer != null
        && guard.owner.proof().mayUseAProxy(answer.lastMove)
        && guard.engine.voters().contains(node)
        && (proxy.getIncarnation() >= log.fenceOf(node) || !host.enforces(Rule.PROXY_IS_FENCED))
        && guard.engine.areMembersCommitted();
  }

  private void lookFor(String voter) {
    if (host.now() >= looksAgainAt.getOrDefault(voter, 0L)) {
      looksAgainAt.put(voter, host.now() + host.timings.raft().leaderTimeoutMillis);
      ask(voter, UnaryOperator.identity(), 0);
    }
  }

  private void askForPromise(String voter) {
    int term = log.term();
    long start = guard.envelopes.start;
    Fences fences = log.fences();
    ask(voter, stored -> promised(stored, term, start, fences), guard.envelopes.round());
  }

  private void ask(String voter, UnaryOperator<StoredProxy> change, long round) {
    TokenStore store = host.tokenStore();
    if (store != null && asked.add(voter)) {
      log.whenDurable(
          () ->
              store.changeProxy(
                  guard.group,
                  voter,
                  change,
                  found ->
                      arrived.put(
                          voter,
                          found
                              .map(it -> new Answer(it.stored(), it.lastMove(), round))
                              .orElse(NONE)),
                  _ -> arrived.put(voter, NONE)));
    }
  }
}
