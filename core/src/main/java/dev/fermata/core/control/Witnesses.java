package dev.fermata.core.control;

import dev.fermata.core.port.Loop;
import dev.fermata.core.route.Polls;
import dev.fermata.core.schema.Mandate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the followers of the control group that one lane asks to vouch for their leader. Its own
 * node is first, as that costs no packet. The others are in an order of its own, which spreads the
 * lanes of a large cluster evenly. Only speed depends on the choice.
 */
final class Witnesses {
  private static final long SHUNNED_MILLIS = 5_000;

  private final String self;
  private final Loop loop;
  private final Map<String, Long> shunnedUntil = new HashMap<>();
  private Mandate mandate = Mandate.getDefaultInstance();
  private List<String> preferred = List.of();

  Witnesses(String self, Loop loop) {
    this.self = self;
    this.loop = loop;
  }

  void learn(Mandate latest) {
    if (!latest.equals(mandate)) {
      mandate = latest;
      var followers = new ArrayList<>(latest.getFollowersList());
      Collections.shuffle(followers, loop.random());
      if (followers.remove(self)) {
        followers.addFirst(self);
      }
      preferred = followers;
      shunnedUntil.keySet().retainAll(followers);
    }
  }

  /** It has kept somebody waiting. */
  void shun(String node) {
    shunnedUntil.put(node, loop.millis() + SHUNNED_MILLIS);
  }

  /** Just enough of them, or none if there are too few. */
  List<String> choose() {
    var chosen = new ArrayList<String>();
    for (var node : preferred) {
      var until = shunnedUntil.get(node);
      if (chosen.size() < needed(mandate) && (until == null || until <= loop.millis())) {
        chosen.add(node);
      }
    }
    return chosen.size() < needed(mandate) ? List.of() : chosen;
  }

  /** Whether the leader and those found in its term are a majority, replaced machines aside. */
  static boolean uphold(Mandate mandate, Map<String, Polls.Answer> answers) {
    int agreeing = 0;
    for (var follower : mandate.getFollowersList()) {
      var answer = answers.get(follower);
      if (answer != null
          && answer.term() == mandate.getTerm()
          && answer.incarnation() >= mandate.getIncarnationsOrDefault(follower, 0)) {
        agreeing++;
      }
    }
    return agreeing >= needed(mandate);
  }

  private static int needed(Mandate mandate) {
    return (mandate.getFollowersCount() + 1) / 2;
  }
}
