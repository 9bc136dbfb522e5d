package dev.fermata.benchmarks.peers;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs a {@link Relay} as if it were a peer, to find what a purchase's HTTP exchanges cost. */
final class BareHttp implements Peer {
  private static final int LOOPS = 3;

  private final List<URI> urls;

  BareHttp(int port) throws IOException {
    Servers.requireFree(port, LOOPS);
    this.urls = Servers.urls(port, LOOPS);
  }

  @Override
  public List<URI> urls() {
    return urls;
  }

  @Override
  public void start(Servers servers, URI stubs) throws IOException {
    servers.start(
        "relay",
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Xms1g",
            "-cp",
            System.getProperty("java.class.path"),
            Relay.class.getName(),
            stubs.toString(),
            Integer.toString(urls.getFirst().getPort()),
            Integer.toString(LOOPS)));
    urls.forEach(servers::awaitListening);
  }

  @Override
  public Optional<Map<String, Long>> balances() {
    return Optional.empty();
  }
}
