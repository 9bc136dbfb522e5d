package dev.fermata.core.cluster;

import dev.fermata.core.schema.Gossip;
import dev.fermata.core.view.Views;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Asks a starting node's seeds which cluster they are in, and stops the node if most are in
 * another. A single seed that differs may have the wrong data folder itself.
 */
final class SeedDiscovery {
  private static final int MAX_ASKED = 5;
  private static final int ROUNDS = 40;

  private final NodeState nodeState;
  private final List<String> sample;
  private final Set<String> answered = new HashSet<>();
  private int foreign;
  private int rounds;

  SeedDiscovery(NodeState nodeState, RandomGenerator random) {
    this.nodeState = nodeState;
    var seeds = new ArrayList<>(nodeState.settings().seeds());
    Collections.shuffle(seeds, random);
    this.sample = List.copyOf(seeds.subList(0, Math.min(MAX_ASKED, seeds.size())));
  }

  /** The seeds to ask in this round. A node without a view keeps asking until it has one. */
  List<String> due() {
    if (Views.isBootstrapped(nodeState.view()) && ++rounds > ROUNDS) {
      return List.of();
    }
    return sample.stream().filter(seed -> !answered.contains(seed)).toList();
  }

  void onAnswer(Gossip answer) {
    var mine = nodeState.view().getCluster();
    var theirs = answer.getCluster();
    if (mine.isEmpty() || theirs.isEmpty() || !sample.contains(answer.getAskedAs())) {
      return;
    }
    if (answered.add(answer.getAskedAs())
        && !theirs.equals(mine)
        && 2 * ++foreign > sample.size()) {
      nodeState.refuse(
          ("This data folder belongs to cluster %s, but the seed at %s and most others are in"
                  + " another cluster, %s. Give the node its own folder, or an empty one.")
              .formatted(mine, answer.getAskedAs(), theirs));
    }
  }
}
