package dev.fermata.verification.chaos.nemesis;

import dev.fermata.node.local.Member;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Commands;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ToIntBiFunction;

/**
 * Delays or loses the packets between the nodes of a local cluster, inside a {@link Sandbox}. Not
 * every kernel has netem, so delays come from a proxy for each pair, to which nftables redirects.
 */
public final class LinkShaper implements AutoCloseable {
  /** The sandbox has a network of its own, so any port is free. */
  private static final int FIRST_PORT = 7100;

  private static final String TABLES =
      """
      add table ip shaper
      add chain ip shaper proxies { type nat hook output priority -100; }
      add chain ip shaper losses { type filter hook input priority 0; }
      """;

  private record Link(String caller, String callee, DelayProxy proxy) {}

  private final List<Link> links = new ArrayList<>();
  private volatile ToIntBiFunction<String, String> delayMillis = (_, _) -> 0;

  /** Must come before the nodes start, since connections that exist are not redirected. */
  public Plan intercept(Plan original) {
    var plan = Nemesis.prepare(original).port(FIRST_PORT);
    var rules = new StringBuilder(TABLES);
    for (int from = 0; from < plan.nodes(); from++) {
      for (int to = 0; to < plan.nodes(); to++) {
        if (from != to) {
          rules.append(proxy(from, to));
        }
      }
    }
    Commands.run("nft", rules.toString());
    return plan;
  }

  private String proxy(int from, int to) {
    var target = new InetSocketAddress(Nemesis.host(to), FIRST_PORT + 2 * to + 1);
    var caller = "n" + (from + 1);
    var callee = "n" + (to + 1);
    var proxy =
        new DelayProxy(
            target,
            () -> delayMillis.applyAsInt(caller, callee),
            () -> delayMillis.applyAsInt(callee, caller));
    links.add(new Link(caller, callee, proxy));
    return "add rule ip shaper proxies ip saddr %s ip daddr %s tcp dport %d dnat to 127.0.0.1:%d\n"
        .formatted(Nemesis.host(from), Nemesis.host(to), target.getPort(), proxy.port());
  }

  /** From now on, delays what the first node of a pair sends to the second. */
  public void delay(ToIntBiFunction<String, String> millis) {
    delayMillis = millis;
  }

  /** Loses this share of all that the node sends, to clients too, in place of any earlier loss. */
  public static void lose(Member node, int percent) {
    var rule =
        "add rule ip shaper losses ip saddr %s numgen random mod 100 < %d drop\n"
            .formatted(URI.create(node.http()).getHost(), percent);
    Commands.run("nft", TABLES + "flush chain ip shaper losses\n" + (percent > 0 ? rule : ""));
  }

  /**
   * Loses this share of the packets, each way, between such nodes, in place of any earlier loss.
   */
  public void loseBetween(BiPredicate<String, String> pairs, int perMille) {
    var rules = new StringBuilder(TABLES + "flush chain ip shaper losses\n");
    for (var link : links) {
      if (pairs.test(link.caller, link.callee)) {
        for (var end : List.of("sport", "dport")) {
          rules.append(
              "add rule ip shaper losses tcp %s %d numgen random mod 1000 < %d drop\n"
                  .formatted(end, link.proxy.port(), perMille));
        }
      }
    }
    Commands.run("nft", rules.toString());
  }

  @Override
  public void close() {
    links.forEach(link -> link.proxy.close());
    Commands.run("nft", TABLES + "delete table ip shaper\n");
  }
}
