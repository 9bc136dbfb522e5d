package dev.fermata.replication;

import static java.util.Objects.requireNonNull;

import dev.fermata.replication.host.Host;
import dev.fermata.replication.host.TokenStore;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.schema.Envelope;
import dev.fermata.replication.schema.Fences;
import dev.fermata.replication.schema.Proxy;
import dev.fermata.replication.schema.TokenStep;
import dev.fermata.replication.schema.TokenStep.Kind;
import dev.fermata.replication.store.DurableLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's clean stop. It leaves its {@linkplain StopTokens token} in the store if there is
 * one. Otherwise it leaves one with its peers, but only if too few are left to admit it. Where they
 * can, its mark serves it better, since a token ties it to its holders.
 */
final class CleanStop {
  private static final Logger LOG = LoggerFactory.getLogger(CleanStop.class);

  /** In the order in which they come. Each has a timeout. */
  private enum Phase {
    STORING,
    /** Asks who is up. A group of two also takes its third voter back, who may return first. */
    PROBING,
    DEPOSITING,
    /** Writes the token to the disk. The replica takes no part from here on. */
    LEAVING,
    /** Makes the token's keeper its proxy. */
    APPOINTING,
    OVER
  }

  private final Guard guard;
  private final Host host;
  private final DurableLog log;
  private final Engine engine;
  private final Runnable done;

  /** Each member's first answer to the probe. A deposit is stamped as an answer to that. */
  private final Map<String, Envelope> answers = new LinkedHashMap<>();

  /** The members whose disks have taken a write since the probe. */
  private final Set<String> tested = new HashSet<>();

  private long token;
  private boolean storing;
  private String storeTrouble = "it has not answered";
  private Phase phase = Phase.STORING;
  private long since;
  private boolean stored;
  private boolean restoresVoter;

  /** Empty if the store has the token. */
  private final List<String> holders = new ArrayList<>();

  /** The holders that have answered this phase's message. */
  private final Set<String> confirmed = new HashSet<>();

  CleanStop(Guard guard, Runnable done) {
    this.guard = guard;
    this.done = done;
    host = guard.host;
    log = guard.log;
    engine = guard.engine;
    token = host.uniqueNumber();
    since = host.now();
  }

  void begin() {
    if (!engine.isVoter() || engine.isLoneVoter() || !log.isProven()) {
      end();
    } else {
      advance();
    }
  }

  /** Sends or repeats this phase's message, or goes on if its time is over. */
  void advance() {
    long millis = host.now() - since;
    boolean late = millis >= 2 * host.timings.raft().leaderTimeoutMillis;
    switch (phase) {
      case STORING -> store(millis >= host.timings.raft().tokenStoreMillis);
      case PROBING ->
          probe(late || (millis >= host.timings.raft().leaderTimeoutMillis && !awaitsThirdVoter()));
      case DEPOSITING, APPOINTING -> {
        if (late && phase == Phase.DEPOSITING && !confirmed.isEmpty()) {
          holders.retainAll(confirmed);
          leaveToken();
        } else if (late) {
          end();
        } else if (stored) {
          appointTheStore();
        } else {
          holders.stream()
              .filter(it -> !confirmed.contains(it))
              .forEach(
                  it ->
                      guard.envelopes.sendNow(
                          it, phase == Phase.DEPOSITING ? deposit(it) : appointment(), false));
        }
      }
      case LEAVING, OVER -> {}
    }
  }

  void onAnswer(String from, Envelope answer) {
    Kind kind = answer.getTokenStep().getKind();
    if (phase == Phase.PROBING
        && (kind == Kind.CAN_HOLD || kind == Kind.CANNOT_HOLD || kind == Kind.DISK_WORKS)) {
      answers.putIfAbsent(from, answer);
      if (kind == Kind.DISK_WORKS) {
        tested.add(from);
      }
      // After a change of members, the rest of the timeout lets the other voter hear of its commit.
      if (peers().stream().allMatch(this::hasFullyAnswered)
          && !awaitsThirdVoter()
          && !restoresVoter) {
        chooseKeeper();
      }
    } else if (phase == Phase.DEPOSITING && kind == Kind.DEPOSITED) {
      onConfirmed(from, this::leaveToken);
    } else if (phase == Phase.APPOINTING && kind == Kind.APPOINTED) {
      onConfirmed(from, this::end);
    }
  }

  private void onConfirmed(String holder, Runnable next) {
    confirmed.add(holder);
    if (confirmed.containsAll(holders)) {
      next.run();
    }
  }

  /** Tries one token at a time, and each only once, since a failed write may still arrive. */
  private void store(boolean timeIsOver) {
    TokenStore store = host.tokenStore();
    if (store == null) {
      enter(Phase.PROBING);
    } else if (timeIsOver) {
      LOG.warn("Group {}: cannot leave a token in the store: {}", guard.group, storeTrouble);
      enter(Phase.PROBING);
    } else if (!storing) {
      storing = true;
      token = host.uniqueNumber();
      store.deposit(guard.group, token, it -> onStored(it.isPresent()), this::onNotStored);
    }
  }

  private void onStored(boolean taken) {
    if (!taken) {
      onNotStored("another machine of this node wrote there at the same time");
    } else if (phase == Phase.STORING) {
      storing = false;
      stored = true;
      enter(Phase.PROBING);
    }
  }

  private void onNotStored(String why) {
    storing = false;
    storeTrouble = why;
  }

  private void probe(boolean timeIsOver) {
    if (timeIsOver || (stored && !awaitsThirdVoter() && !restoresVoter)) {
      chooseKeeper();
      return;
    }
    for (String peer : peers()) {
      if (!answers.containsKey(peer)) {
        guard.envelopes.sendNow(peer, message(Kind.PROBE), false);
      }
    }
    restoresVoter |= awaitsThirdVoter();
    if (restoresVoter) {
      guard.restoreThirdVoter();
      peers().forEach(peer -> guard.envelopes.sendNow(peer, message(Kind.RESTORE_VOTER), false));
    }
  }

  /** Without a token a third voter would do harm: the two would need it after their reboots. */
  private boolean awaitsThirdVoter() {
    return engine.voters().size() == 2 && (stored || !possibleHolders().isEmpty());
  }

  private void chooseKeeper() {
    if (stored) {
      leaveToken();
    } else if (possibleHolders().isEmpty() || othersCanAdmit()) {
      end();
    } else {
      holders.addAll(possibleHolders());
      enter(Phase.DEPOSITING);
    }
  }

  /** A learner matters only beside two voters, where an admission waits for it too. */
  private List<String> peers() {
    List<String> learners =
        engine.voters().size() == 2 ? engine.members().getLearnersList() : List.of();
    return Stream.concat(engine.voters().stream(), learners.stream())
        .filter(member -> !member.equals(host.self))
        .toList();
  }

  private boolean othersCanAdmit() {
    var present = new HashSet<>(peers());
    missing().forEach(present::remove);
    return guard.admitsByMajority()
        ? present.size() >= engine.majority() && guard.quorums.areWitnesses(present)
        : missing().isEmpty();
  }

  /** The peers that are silent, unproven, stopping too, or whose disks hang. */
  private List<String> missing() {
    return peers().stream().filter(peer -> !canHold(peer) || !tested.contains(peer)).toList();
  }

  /** The voters that can hold the token. A slow disk serves only if there is no other. */
  private List<String> possibleHolders() {
    var able = engine.voters().stream().filter(this::canHold).toList();
    var quick = able.stream().filter(tested::contains).toList();
    return quick.isEmpty() ? able : quick;
  }

  private boolean canHold(String peer) {
    return answers.containsKey(peer) && !refuses(peer);
  }

  private boolean refuses(String peer) {
    return answerOf(peer).getTokenStep().getKind() == Kind.CANNOT_HOLD;
  }

  private boolean hasFullyAnswered(String peer) {
    return refuses(peer) || tested.contains(peer);
  }

  private Envelope answerOf(String peer) {
    return answers.getOrDefault(peer, Envelope.getDefaultInstance());
  }

  private void leaveToken() {
    if (!log.isProven() || !guard.owner.stopsForToken(guard)) {
      end();
      return;
    }
    String why = ", for want of " + String.join(", ", missing()) + ",";
    (stored ? Stream.of("the token store") : holders.stream().map(holder -> holder + why))
        .forEach(
            it -> LOG.info("Group {}: {} has a token for this replica's return", guard.group, it));
    phase = Phase.LEAVING;
    // A proxy would make a replica that is to trust its disk wait for the holder.
    boolean appoints = host.settings.trustDiskAfterMillis() == 0;
    var own = StopTokens.token(stored ? StopTokens.STORE : holders.getFirst(), token).toBuilder();
    holders.stream().skip(1).forEach(own::addOtherHolders);
    log.stopWith(
        (appoints ? own.setProxy(Proxy.getDefaultInstance()) : own).setMarked(true).build(),
        appoints ? () -> enter(Phase.APPOINTING) : this::end);
  }

  private Envelope.Builder deposit(String holder) {
    return guard.envelopes.answer(answerOf(holder), log.term()).setTokenStep(step(Kind.DEPOSIT));
  }

  private void appointTheStore() {
    if (storing) {
      return;
    }
    storing = true;
    Proxy proxy = proxy();
    Fences fences = log.fences();
    requireNonNull(host.tokenStore())
        .appoint(
            guard.group,
            token,
            it ->
                StoredProxies.promised(
                    it.toBuilder().setProxy(proxy).build(), proxy.getTerm(), 0, fences),
            _ -> end(),
            this::onNotStored);
  }

  private Proxy proxy() {
    // Only a leader counts its own entries, so those that it has not committed bind nobody.
    Leadership leading = guard.leadership();
    boolean commitsSuffice = leading != null && engine.commit() >= leading.firstIndex;
    return Proxy.newBuilder()
        .setNode(host.self)
        .addAllHolders(holders)
        .setStart(guard.envelopes.start)
        .setIncarnation(log.incarnation())
        .setTerm(log.term())
        .setLast(commitsSuffice ? engine.commit() : log.last())
        .setLastTerm(log.lastTerm())
        .build();
  }

  private Envelope.Builder appointment() {
    return guard
        .envelopes
        .envelope(log.term())
        .setFences(log.fences())
        .setTokenStep(step(Kind.APPOINT).setProxy(proxy()));
  }

  private Envelope.Builder message(Kind kind) {
    return guard.envelopes.envelope(log.term()).setTokenStep(TokenStep.newBuilder().setKind(kind));
  }

  private TokenStep.Builder step(Kind kind) {
    return TokenStep.newBuilder().setKind(kind).setValue(token);
  }

  private void enter(Phase next) {
    phase = next;
    confirmed.clear();
    since = host.now();
    advance();
  }

  private void end() {
    if (phase != Phase.OVER) {
      phase = Phase.OVER;
      done.run();
    }
  }
}
