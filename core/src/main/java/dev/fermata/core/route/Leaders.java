package dev.fermata.core.route;

import dev.fermata.core.port.Log;
import dev.fermata.core.schema.View;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A lane's best guess at who leads each group. */
final class Leaders {
  private final String self;
  private final Liveness liveness;
  private final Map<Integer, String> guesses = new HashMap<>();
  private final Map<Integer, Log<?, ?>> replicasHere = new HashMap<>();
  private final Map<Integer, String> lastFollowed = new HashMap<>();
  private View view = View.getDefaultInstance();

  Leaders(String self, Liveness liveness) {
    this.self = self;
    this.liveness = liveness;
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
  }

  /** Notes whom each replica follows, which it will have forgotten when it is elected itself. */
  void tick() {
    replicasHere.forEach(
        (group, log) -> {
          var leader = log.leader();
          if (leader != null && !leader.equals(self)) {
            lastFollowed.put(group, leader);
            liveness.listenTo(leader);
          }
        });
  }

  void electedHere(int group) {
    var predecessor = lastFollowed.remove(group);
    if (predecessor != null) {
      liveness.succeeded(predecessor);
    }
  }

  /** Whom this lane's own replica follows, if it has one. */
  @Nullable String followedHere(int group) {
    var log = replicasHere.get(group);
    return log == null ? null : log.leader();
  }

  @Nullable Log<?, ?> replicaHere(int group) {
    return replicasHere.get(group);
  }

  /** Null if there is no guess, or the node guessed is silent. */
  @Nullable String guess(int group) {
    var guess = guesses.get(group);
    if (guess == null && group < view.getGroupsCount()) {
      guess = view.getGroups(group).getPreferredLeader();
    }
    return guess == null || guess.isEmpty() || liveness.wasSuspect(guess) ? null : guess;
  }

  void learn(int group, String leader) {
    guesses.put(group, leader);
  }

  /** The nodes that might lead the group. The last guess may be news that the view lacks. */
  Set<String> candidates(int group) {
    var nodes = new LinkedHashSet<String>();
    if (group < view.getGroupsCount()) {
      nodes.addAll(view.getGroups(group).getReplicasList());
    }
    Stream.of(guesses.get(group), followedHere(group)).filter(Objects::nonNull).forEach(nodes::add);
    return nodes;
  }
}
