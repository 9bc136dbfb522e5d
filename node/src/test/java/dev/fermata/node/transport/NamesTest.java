package dev.fermata.node.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.Packet;
import dev.fermata.http.Netty;
import dev.fermata.node.Namespaces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each case runs in a process that has a hosts file, a name server and a network of its own. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NamesTest {
  enum Case {
    A_PEER_MOVES_IN_THE_HOSTS_FILE,
    A_SHORT_NAME_GETS_THE_SEARCH_DOMAIN,
    A_PEERS_FIRST_ADDRESSES_ARE_WRONG,
    EVERY_ADDRESS_OF_A_SEED_IS_ASKED,
    SILENT_NAMES_HOLD_UP_NO_OTHER
  }

  private static final int PORT = 7101;

  /** Less than the JDK would cache a name, and than a silent name server is waited for. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** The search domain and the first option are as Docker writes them. */
  private static final String RESOLVER =
      "nameserver %s\nsearch shop.test\noptions ndots:0 timeout:30\n".formatted(NameServer.ADDRESS);

  private static final Packet GOSSIP =
      Packet.newBuilder().setGossip(Gossip.getDefaultInstance()).build();

  @ParameterizedTest
  @EnumSource
  void namesResolveAsTheyDoForOtherPrograms(Case which, @TempDir Path dir) throws Exception {
    var hosts = Files.createFile(dir.resolve("hosts"));
    Files.writeString(dir.resolve("resolv.conf"), RESOLVER);
    Files.writeString(dir.resolve("host.conf"), "multi on\n");
    var command =
        Namespaces.after("for f in hosts resolv.conf host.conf; do mount --bind $f /etc/$f; done");
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("-XX:TieredStopAtLevel=1", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(NamesTest.class.getName(), which.name(), hosts.toString()));
    var process =
        new ProcessBuilder(command).directory(dir.toFile()).redirectErrorStream(true).start();

    var output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) throws Exception {
    Netty.cacheNamesBriefly();
    var hosts = Path.of(arguments[1]);
    try (var _ = new NameServer(Map.of("b.shop.test", "127.0.0.12"));
        var a = peer("a", 11);
        var b = peer("b", 12)) {
      switch (Case.valueOf(arguments[0])) {
        case A_PEER_MOVES_IN_THE_HOSTS_FILE -> move(hosts, a);
        case A_SHORT_NAME_GETS_THE_SEARCH_DOMAIN -> sendUntilItArrives(a, "b:" + PORT, b);
        case A_PEERS_FIRST_ADDRESSES_ARE_WRONG -> {
          name(hosts, "many", 10, 11, 12);
          a.join("ours", "b", new Address("many", PORT));
          sendUntilItArrives(a, "b", b);
        }
        case EVERY_ADDRESS_OF_A_SEED_IS_ASKED -> {
          // Before the last come a machine that is gone, the node itself and another new node.
          try (var member = peer("member", 13)) {
            name(hosts, "seeds", 10, 11, 12, 13);
            sendUntilItArrives(a, "seeds:" + PORT, member);
          }
        }
        case SILENT_NAMES_HOLD_UP_NO_OTHER -> {
          for (int n = 0; n < 50; n++) {
            a.send("silent%d.shop.test:%d".formatted(n, PORT), GOSSIP);
          }
          sendUntilItArrives(a, "b.shop.test:" + PORT, b);
        }
      }
      assertThat(a.failures).isEmpty();
    }
  }

  private static void move(Path hosts, Peer a) throws Exception {
    a.join("ours", "c", new Address("mover", PORT));
    for (int at : List.of(13, 23)) {
      name(hosts, "mover", at);
      try (var c = peer("c", at)) {
        sendUntilItArrives(a, "c", c);
      }
    }
  }

  private static Peer peer(String id, int at) throws IOException {
    return new Peer(id, new Address("127.0.0." + at, PORT));
  }

  private static void name(Path hosts, String name, int... places) throws IOException {
    var text = new StringBuilder();
    for (int at : places) {
      text.append("127.0.0.%d %s\n".formatted(at, name));
    }
    Files.writeString(hosts, text);
  }

  private static void sendUntilItArrives(Peer from, String name, Peer to)
      throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    do {
      assertThat(deadline - System.nanoTime()).as("the time left to reach " + name).isPositive();
      from.send(name, GOSSIP);
    } while (to.arrivals.poll(100, MILLISECONDS) == null);
  }
}
