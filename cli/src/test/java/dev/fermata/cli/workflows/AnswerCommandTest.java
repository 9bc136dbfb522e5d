package dev.fermata.cli.workflows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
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
    assertThatThrownBy(() -> choose(400, "w")).hasMessageContaining("Idempotency-Key");
    assertThatThrownBy(() -> choose(400, "w", "--call", "till/price"))
        .hasMessageContaining("Idempotency-Key");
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
