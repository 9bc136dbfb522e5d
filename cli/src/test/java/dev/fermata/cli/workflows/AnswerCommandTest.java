package dev.fermata.cli.workflows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Which call is answered if more branches wait than an inspection shows. */
class AnswerCommandTest {
  @Test
  void aKeyIsSentThoughItsBranchIsNotShown() {
    assertThat(choose(400, "w", "--call", "hidden-key-of-a-call"))
        .isEqualTo("hidden-key-of-a-call");
  }

  @Test
  void theOnlyCallThatIsShownIsChosenOnlyIfNoneCanBeHidden() {
    assertThat(choose(300, "w")).isEqualTo("shown-call");
    assertThatThrownBy(() -> choose(400, "w")).hasMessageContaining("Fermata-Call");
    assertThatThrownBy(() -> choose(400, "w", "--call", "till/price"))
        .hasMessageContaining("Fermata-Call");
  }

  @Test
  void anOpenCallThatNoBranchWaitsForGoesByAnyOfItsNames() {
    var inspection = inspection(300);
    var vote = ((ObjectNode) inspection).putArray("calls").addObject();
    vote.put("call", "0123456789abcdef")
        .put("key", "business")
        .put("service", "bank")
        .put("operation", "vote");

    for (var name : List.of("0123456789abcdef", "business", "bank/vote")) {
      var command = new AnswerCommand();
      new CommandLine(command).parseArgs("w", "--call", name);
      assertThat(command.choose(inspection).path("call").asText()).isEqualTo("0123456789");
    }
  }

  /** Without the key, a repeat would answer whichever call is open by then. */
  @Test
  void ifTheOutcomeIsUnknownItSaysWhichCallARepeatMustName() throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            boolean answers = exchange.getRequestURI().getPath().contains("/answers/");
            exchange.sendResponseHeaders(answers ? 503 : 200, 0);
            exchange.getResponseBody().write(inspection(300).toString().getBytes(UTF_8));
          }
        });
    node.start();
    try {
      var cluster = "--cluster=http://localhost:" + node.getAddress().getPort();
      var command = new AnswerCommand();
      new CommandLine(command).parseArgs("w", cluster, "--patience=1");
      assertThatThrownBy(command::call)
          .hasMessageContaining("--call shown-call")
          .hasMessageNotContaining("same id");
    } finally {
      node.stop(0);
    }
  }

  private static String choose(int forked, String... arguments) {
    var command = new AnswerCommand();
    new CommandLine(command).parseArgs(arguments);
    return command.choose(inspection(forked)).path("call").asText();
  }

  /** Shows 300 waiting branches, of which one has an open call. */
  private static JsonNode inspection(int forked) {
    var inspection = JsonNodeFactory.instance.objectNode().put("state", "running");
    var branches = inspection.putObject("portrait").put("forked", forked).putArray("branches");
    var need = branches.addObject().put("state", "waiting").putObject("waitingFor");
    need.put("subject", "till/price").put("call", "shown-call");
    while (branches.size() < 300) {
      branches.addObject().put("state", "waiting");
    }
    return inspection;
  }
}
