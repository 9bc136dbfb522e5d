package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Encoder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bugs that stay in old workflows and programs, since a fix would change their replay. */
class KnownOldRuleBugsTest {
  private final Program program = Program.load(Program.pack(List.of(OldRules.class)));

  KnownOldRuleBugsTest() throws Program.Refused {}

  @Test
  @KnownBug(number = 21, failsWith = "what the second workflow counts")
  void workflowsOfAnEarlierDeployShareNoState() {
    assertThat(result("count")).isEqualTo("1");
    assertThat(result("count")).as("what the second workflow counts").isEqualTo("1");
  }

  @Test
  void aWorkflowKeepsTextThatLooksLikeAnIdentityHash() {
    assertThat(result("label")).contains("[B@120]");
  }

  @Test
  void aWorkflowKeepsAFieldThatItsOtherRecordLacks() {
    assertThat(result("email")).contains("ann@example.org");
  }

  private String result(String type) {
    var start =
        Start.newBuilder()
            .setType(type)
            .setEncoding(Encoder.VERSION)
            .setInput(ByteString.copyFromUtf8("{}"));
    var pause = Execution.resume(program, History.newBuilder().setStart(start).build()).run(0);
    return ((Pause.Returned) pause).ending().getResult().toStringUtf8();
  }
}
