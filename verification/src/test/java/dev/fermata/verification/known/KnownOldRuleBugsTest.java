package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.binding.Encoding;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bugs that stay in old workflows and programs, since a fix would change their replay. */
class KnownOldRuleBugsTest {
  private final Program program = Program.load(Program.pack(List.of(OldRules.class)));

  KnownOldRuleBugsTest() throws Program.Refused {}

  @Test
  @KnownBug(number = 21, failsWith = "what the second workflow counts")
  void workflowsOfAnEarlierDeployShareNoState() {
    assertThat(result("count", Encoding.LATEST)).isEqualTo("1");
    assertThat(result("count", Encoding.LATEST))
        .as("what the second workflow counts")
        .isEqualTo("1");
  }

  @Test
  @KnownBug(number = 22, failsWith = "the text of an old workflow")
  void anOldWorkflowKeepsTextThatLooksLikeAnIdentityHash() {
    assertThat(result("label", Encoding.LATEST)).contains("[B@120]");
    assertThat(result("label", Encoding.V1)).as("the text of an old workflow").contains("[B@120]");
  }

  @Test
  @KnownBug(number = 76, failsWith = "the field that an old workflow reads")
  void anOldWorkflowKeepsAFieldThatItsOtherRecordLacks() {
    assertThat(result("email", Encoding.LATEST)).contains("ann@example.org");
    assertThat(result("email", Encoding.V1))
        .as("the field that an old workflow reads")
        .contains("ann@example.org");
  }

  private String result(String type, Encoding encoding) {
    var start =
        Start.newBuilder()
            .setType(type)
            .setEncoding(encoding.number())
            .setInput(ByteString.copyFromUtf8("{}"));
    var pause = Execution.resume(program, History.newBuilder().setStart(start).build()).run(0);
    return ((Pause.Returned) pause).ending().getResult().toStringUtf8();
  }
}
