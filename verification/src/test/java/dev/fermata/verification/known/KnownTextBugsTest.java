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

class KnownTextBugsTest {
  @Test
  @KnownBug(number = 22, failsWith = "the message that an old workflow sees")
  void anOldWorkflowGetsTheMessageThatItGotBefore() throws Program.Refused {
    var start =
        Start.newBuilder()
            .setType("message")
            .setEncoding(Encoder.VERSION)
            .setInput(ByteString.copyFromUtf8("{}"));
    var program = Program.load(Program.pack(List.of(NullText.class)));
    var pause = Execution.resume(program, History.newBuilder().setStart(start).build()).run(0);

    assertThat(((Pause.Returned) pause).ending().getResult().toStringUtf8())
        .as("the message that an old workflow sees")
        .contains("getOrDefault");
  }

  @Test
  void aSynchronizedViewHasTheTextOfItsList() throws Program.Refused {
    var start =
        Start.newBuilder()
            .setType("view")
            .setEncoding(Encoder.VERSION)
            .setInput(ByteString.copyFromUtf8("{}"));
    var program = Program.load(Program.pack(List.of(OwnText.class)));
    var pause = Execution.resume(program, History.newBuilder().setStart(start).build()).run(0);

    assertThat(((Pause.Returned) pause).ending().getResult().toStringUtf8())
        .as("the text of the view")
        .contains("a basket");
  }

  @Test
  @KnownBug(number = 22, failsWith = "the text of the part")
  void soHasAPartOfSuchAView() throws Program.Refused {
    var start =
        Start.newBuilder()
            .setType("part")
            .setEncoding(Encoder.VERSION)
            .setInput(ByteString.copyFromUtf8("{}"));
    var program = Program.load(Program.pack(List.of(OwnText.class)));
    var pause = Execution.resume(program, History.newBuilder().setStart(start).build()).run(0);

    assertThat(((Pause.Returned) pause).ending().getResult().toStringUtf8())
        .as("the text of the part")
        .contains("a basket");
  }
}
