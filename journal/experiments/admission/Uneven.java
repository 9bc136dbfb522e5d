package dev.fermata.verification.membership;

import dev.fermata.core.rpc.Groups;
import java.util.*;

/** Arguments: microseconds for a task and for a packet, purchases a second, and seconds. */
public class Uneven {
  public static void main(String[] a) {
    var market = new UnevenMarket(Long.parseLong(a[0]), Long.parseLong(a[1]));
    int rate = Integer.parseInt(a[2]), seconds = Integer.parseInt(a[3]);
    boolean verbose = a.length > 4;
    long packets = market.fleet.packetsSent.values().stream().mapToLong(x -> x).sum();
    for (int s = 0; s < seconds; s++) {
      market.offer(rate, 1000);
      if (verbose && s % 2 == 1) {
        var line = new StringBuilder("%3d".formatted(s + 1));
        for (var id : market.fleet.machines.keySet()) {
          var node = market.fleet.node(id);
          int leads = 0;
          for (int g = 0; g < UnevenMarket.NODES; g++) if (market.fleet.view().getGroups(g).getPreferredLeader().equals(id)) leads++;
          long lag = 0, waiting = 0;
          for (int l = 0; l < 2; l++) { lag = Math.max(lag, node.loops().get(l).lagMillis()); waiting += node.lane(l).scheduler().waiting(); }
          line.append(" |%d q%-4d l%-3d w%-4d".formatted(leads, Math.max(0, market.busyUntilMicros.get(id) - market.fleet.scheduler.micros()) / 1000, lag, waiting));
        }
        System.out.println(line);
      }
    }
    packets = market.fleet.packetsSent.values().stream().mapToLong(x -> x).sum() - packets;
    var all = market.finish();
    var out = new StringBuilder();
    for (int from = 0; from < seconds; from += 6) {
      long f = from * 1000L;
      var those = all.stream().filter(it -> it.sentAt >= f && it.sentAt < f + 6_000).toList();
      out.append("  %4d/s %4d %5d".formatted(those.stream().filter(it -> !it.refused).count() / 6, UnevenMarket.percentileOfWaits(those, 50), UnevenMarket.percentileOfWaits(those, 99)));
    }
    System.out.printf("RESULT %s refused %d, p99 %d, longest start %d;%s%n", String.join(" ", a), all.stream().filter(it -> it.refused).count(),
        UnevenMarket.percentileOfWaits(all, 99), all.stream().mapToLong(it -> it.answeredAt - it.sentAt).max().orElse(0), out);
  }
}
