package dev.fermata.cli.workflows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** What the commands make of a node's answers. */
class RepairCommandsTest {
  private static final String STATUS = "{'id': 'w', 'result': null, %s}";

  @Test
  void discardingAllMeetsACallOnceThoughItIsOnTwoPages() throws Exception {
    var page = "{'calls': [{'workflow': '%s', 'key': 'k'}], 'next': %s}";
    var pages =
        new ArrayDeque<>(
            List.of(
                page.formatted("a", "'more'"),
                page.formatted("b", "'more'"),
                page.formatted("a", "null")));
    var discarded = new CopyOnWriteArrayList<String>();
    UnaryOperator<String> node =
        path -> {
          if (path.equals("/v1/calls")) {
            return pages.remove();
          }
          discarded.add(path.replace("/v1/admin/calls/", ""));
          return STATUS.formatted("'state': 'committed'");
        };

    assertThat(run(node, new CallsCommand.Discard(), "--all", "--pending")).isZero();
    assertThat(discarded).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void aPauseFailsIfTheWorkflowHasAnother() throws Exception {
    var status =
        STATUS.formatted("'state': 'running', 'paused': {'reason': 'failed', 'detail': ''}");

    assertThat(run(_ -> status, new PauseCommand(), "w")).isOne();
  }

  @Test
  void aResumeSucceedsThoughItsWorkflowHasEndedSince() throws Exception {
    var status = STATUS.formatted("'state': 'committed', 'tookEffect': true");

    assertThat(run(_ -> status, new ResumeCommand(), "w")).isZero();
  }

  private static int run(
      UnaryOperator<String> answers, Callable<Integer> command, String... arguments)
      throws Exception {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            var path = exchange.getRequestURI().getPath();
            var answer = path.equals("/v1/stamps") ? "{'stamp': 's'}" : answers.apply(path);
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(answer.replace('\'', '"').getBytes(UTF_8));
          }
        });
    node.start();
    try {
      var line = new ArrayList<>(List.of(arguments));
      line.add("--cluster=http://localhost:" + node.getAddress().getPort());
      new CommandLine(command).parseArgs(line.toArray(String[]::new));
      return command.call();
    } finally {
      node.stop(0);
    }
  }
}
