package dev.fermata.cli.workflows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Which workflows a bulk resume asks for. Each has the reason of its pause as its id. */
class ResumeCommandTest {
  @Test
  void thoseThatMayRepeatADeedAreNotResumedInPassing() throws IOException {
    assertThat(resumed(List.of("failed", "restored", "key-expired"), "--all"))
        .containsExactly("failed?reason=failed");
  }

  @Test
  void theyAreIfThatIsTheReason() throws IOException {
    assertThat(resumed(List.of("restored"), "--all", "--reason=restored"))
        .containsExactly("restored?reason=restored");
  }

  private static List<String> resumed(List<String> listed, String... arguments) throws IOException {
    var page =
        listed.stream()
            .map(id -> "{'id': '%s', 'paused': {'reason': '%s'}}".formatted(id, id))
            .collect(joining(", ", "{'workflows': [", "]}"));
    var resumed = new CopyOnWriteArrayList<String>();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            var target = exchange.getRequestURI().toString();
            var answer = target.startsWith("/v1/stamps") ? "{'stamp': 's'}" : page;
            if (exchange.getRequestMethod().equals("DELETE")) {
              resumed.add(target.replace("/v1/admin/pauses/", "").replace("&stamp=s", ""));
              answer = "{'id': 'w', 'state': 'running', 'result': null}";
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(answer.replace('\'', '"').getBytes(UTF_8));
          }
        });
    node.start();
    try {
      var cluster = "--cluster=http://localhost:" + node.getAddress().getPort();
      var command = new ResumeCommand();
      new CommandLine(command)
          .parseArgs(
              Stream.concat(Stream.of(arguments), Stream.of(cluster)).toArray(String[]::new));
      assertThat(command.call()).isZero();
      return resumed;
    } finally {
      node.stop(0);
    }
  }
}
