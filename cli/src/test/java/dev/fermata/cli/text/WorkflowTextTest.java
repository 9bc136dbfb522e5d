package dev.fermata.cli.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.fermata.client.Status;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WorkflowTextTest {
  @Test
  void onlyAPausedWorkflowIsShownAsPaused() {
    assertThat(WorkflowText.outcome(status("committed", null))).isEqualTo("w: committed\n");
    assertThat(
            WorkflowText.outcome(status("running", new Status.Paused("operator", "By hand.", "1"))))
        .isEqualTo("w: running, paused (operator)\n");
  }

  @Test
  void aPausesDetailKeepsItsLines() {
    var paused = new Status.Paused("conflict", "It owes a deed.\n- A cure.", "2");

    assertThat(WorkflowText.inspection(status("running", paused)))
        .contains("\npaused  It owes a deed.\n        - A cure.\n");
  }

  /** The commands print the client's record, which has a null where the HTTP body has no field. */
  private static JsonNode status(String state, Status.@Nullable Paused paused) {
    var status =
        new Status(
            "w",
            state,
            null,
            NullNode.getInstance(),
            null,
            null,
            null,
            0,
            0,
            0,
            0,
            paused,
            null,
            null,
            Map.of(),
            null,
            false);
    return new ObjectMapper().valueToTree(status);
  }
}
