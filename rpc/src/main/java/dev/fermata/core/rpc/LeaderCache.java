package dev.fermata.core.rpc;

import dev.fermata.core.port.ElectionCause;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.schema.View;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A lane's best guess at who leads each group. */
final class LeaderCache {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderCache.class);

  private final String self;
  private final FailureDetector detector;
  private final Monitor monitor;
  private final Map<Integer, String> guesses = new HashMap<>();
  private final Map<Integer, Integer> advisedDelays = new HashMap<>();
  private final Map<Integer, Log<?, ?>> replicasHere = new HashMap<>();
  private final Map<Integer, String> lastFollowed = new HashMap<>();
  private final Set<Integer> ledBefore = new HashSet<>();
  private View view = View.getDefaultInstance();

  LeaderCache(String self, Router.Shared shared) {
    this.self = self;
    this.detector = shared.detector();
    this.monitor = shared.monitor();
  }

  View view() {
    return view;
  }

  void see(View newer) {
    view = newer;
  }

  void replicaOpened(int group, Log<?, ?> log) {
    replicasHere.put(group, log);
  }

  void replicaClosed(int group) {
    replicasHere.remove(group);
    lastFollowed.remove(group);
    ledBefore.remove(group);
  }

  /**
   * Records each local replica's leader, which the replica has forgotten by the time it is elected.
   */
  void tick() {
    replicasHere.forEach(
        (group, log) -> {
          var leader = log.leader();
          if (leader != null && !leader.equals(self)) {
            lastFollowed.put(group, leader);
          }
        });
  }

  /** Logs and counts an election that this node has won. Returns its predecessor, if known. */
  @Nullable String electedHere(int group) {
    var predecessor = lastFollowed.remove(group);
    var log = replicasHere.get(group);
    if (log == null) {
      return predecessor;
    }
    var cause = causeOfElection(group, log, predecessor);
    ledBefore.add(group);
    monitor.elected(cause);
    LOG.info(
        "{}: {} is leader in term {}, since {}",
        Groups.name(group),
        self,
        log.report().term(),
        explain(cause, Objects.requireNonNullElse(predecessor, "the last leader")));
    return predecessor;
  }

  /** The predecessor is unknown if there was none, or if it led for less than a tick. */
  private ElectionCause causeOfElection(int group, Log<?, ?> log, @Nullable String predecessor) {
    if (log.wasHandedTheLead()) {
      return ElectionCause.HAND_OVER;
    }
    if (predecessor != null) {
      return detector.causeOfReplacing(predecessor);
    }
    return ledBefore.contains(group) ? ElectionCause.REELECTION : ElectionCause.START;
  }

  private String explain(ElectionCause cause, String predecessor) {
    return switch (cause) {
      case START -> "it knew of no other";
      case REELECTION -> "its own last term ended";
      case HAND_OVER -> predecessor + " handed over";
      case SILENCE -> predecessor + " was silent for " + detector.quietMillis(predecessor) + " ms";
      case DISCONNECTION -> "the connection to " + predecessor + " broke";
      case TIMEOUT -> "the replica on " + predecessor + " stopped leading";
    };
  }

  boolean isKnown(String node) {
    return view.getNodesList().stream().anyMatch(info -> info.getId().equals(node));
  }

  /** The leader that this lane's own replica follows, if the lane has a replica. */
  @Nullable String followedHere(int group) {
    var log = replicasHere.get(group);
    return log == null ? null : log.leader();
  }

  @Nullable Log<?, ?> replicaHere(int group) {
    return replicasHere.get(group);
  }

  /** The presumed leader, or null if there is none or it is suspected. */
  @Nullable String guess(int group) {
    var guess = guesses.get(group);
    if (guess == null && group < view.getGroupsCount()) {
      guess = view.getGroups(group).getPreferredLeader();
    }
    return guess == null || guess.isEmpty() || detector.isSuspect(guess) ? null : guess;
  }

  /** How long the group's leader last asked that requests which are not urgent be held. */
  int advisedDelayMillis(int group) {
    return advisedDelays.isEmpty() ? 0 : advisedDelays.getOrDefault(group, 0);
  }

  void noteAdvice(int group, int delayMillis) {
    if (delayMillis > 0) {
      advisedDelays.put(group, Math.min(delayMillis, RpcTimings.MAX_ADVISED_DELAY_MILLIS));
    } else if (!advisedDelays.isEmpty()) {
      advisedDelays.remove(group);
    }
  }

  void learn(int group, String leader) {
    guesses.put(group, leader);
  }

  /**
   * The nodes that might lead the group. They include the last guess, which may be newer than the
   * view.
   */
  Set<String> candidates(int group) {
    var nodes = new LinkedHashSet<String>();
    if (group < view.getGroupsCount()) {
      nodes.addAll(view.getGroups(group).getReplicasList());
    }
    Stream.of(guesses.get(group), followedHere(group)).filter(Objects::nonNull).forEach(nodes::add);
    return nodes;
  }
}
