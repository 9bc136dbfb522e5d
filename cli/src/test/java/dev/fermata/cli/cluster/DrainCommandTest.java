package dev.fermata.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/**
 * The command's side of a drain. The test plays a node whose overview shows no replica on n4, as it
 * does if its view is old, or if n4 has only shards that a resharding has yet to fill.
 */
class DrainCommandTest {
  private record Answer(int status, String body) {}

  private static final Answer OVERVIEW =
      new Answer(200, "{\"shards\": [], \"sequencer\": {\"replicas\": [\"n1\"]}}");

  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();

  @Test
  void itWaitsUntilTheControlGroupCountsNoReplica() throws Exception {
    drain(replicas(2), replicas(1), replicas(0));
    assertThat(answers).isEmpty();
  }

  @Test
  void aNodeThatHasLeftTheClusterIsDrained() throws Exception {
    drain(replicas(2), new Answer(410, "{}"));
    assertThat(answers).isEmpty();
  }

  @Test
  void itFailsIfTheDrainIsCancelled() {
    assertThatThrownBy(() -> drain(replicas(2), new Answer(409, "{\"detail\": \"not draining\"}")))
        .hasMessageContaining("not draining");
  }

  private static Answer replicas(int count) {
    return new Answer(200, "{\"replicas\": " + count + "}");
  }

  private void drain(Answer... script) throws IOException, InterruptedException {
    answers.addAll(List.of(script));
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/v1/cluster", exchange -> send(exchange, OVERVIEW));
    node.createContext("/v1/stamps", it -> send(it, new Answer(200, "{\"stamp\": \"1\"}")));
    node.createContext("/v1/admin/drains/n4", exchange -> send(exchange, answers.remove()));
    node.start();
    try {
      var cluster = "--cluster=http://localhost:" + node.getAddress().getPort();
      assertThat(CommandLine.populateCommand(new DrainCommand(), "n4", cluster).call()).isZero();
    } finally {
      node.stop(0);
    }
  }

  private static void send(HttpExchange exchange, Answer answer) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(answer.status, 0);
      exchange.getResponseBody().write(answer.body.getBytes(UTF_8));
    }
  }
}
