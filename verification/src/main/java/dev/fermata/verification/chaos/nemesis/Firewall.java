package dev.fermata.verification.chaos.nemesis;

import static java.util.stream.Collectors.joining;

import dev.fermata.node.local.LocalCluster;
import dev.fermata.verification.driver.Commands;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;

/** Drops packets between nodes, silently. Clients and stubs still reach every node. */
final class Firewall {
  private static final String EMPTY =
      """
      add table ip fermata
      add chain ip fermata cuts { type filter hook input priority 0; }
      flush chain ip fermata cuts
      """;

  private final LocalCluster cluster;

  Firewall(LocalCluster cluster) {
    this.cluster = cluster;
  }

  static Optional<String> whyNot() {
    return Commands.whyNot("nft", EMPTY);
  }

  /** Replaces all cuts, in one step, with those from the first node of a pair to the second. */
  void cut(BiPredicate<String, String> isCut) {
    var rules = new StringBuilder(EMPTY);
    for (var from : cluster.members()) {
      var deaf =
          cluster.members().stream()
              .filter(to -> !to.equals(from) && isCut.test(from.id(), to.id()))
              .map(to -> host(to.http()))
              .collect(joining(", "));
      if (!deaf.isEmpty()) {
        rules.append(
            "add rule ip fermata cuts ip saddr %s ip daddr { %s } drop\n"
                .formatted(host(from.http()), deaf));
      }
    }
    Commands.run("nft", rules.toString());
  }

  /** Cuts each of these nodes off from all others, each other included. */
  void isolate(List<String> nodes) {
    cut((from, to) -> nodes.contains(from) || nodes.contains(to));
  }

  void heal() {
    isolate(List.of());
  }

  private static String host(String url) {
    return URI.create(url).getHost();
  }
}
