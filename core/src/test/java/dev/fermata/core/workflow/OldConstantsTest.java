package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.binding.Encoding;
import org.junit.jupiter.api.Test;

class OldConstantsTest {
  private final Program program = ExecutionHarness.load(Lookalikes.class);

  @Test
  void anOldWorkflowSeesTheConstantsThatItSawBefore() {
    assertThat(lengthUnder(Encoding.LATEST)).isEqualTo("[B@120]".length());
    assertThat(lengthUnder(Encoding.V1)).isEqualTo("[B]".length());
  }

  private int lengthUnder(Encoding encoding) {
    var start =
        Start.newBuilder()
            .setType("lengthOfALot")
            .setEncoding(encoding.number())
            .setInput(ByteString.copyFromUtf8("{}"));
    var history = History.newBuilder().setStart(start).build();
    return Integer.parseInt(new ExecutionHarness(program, history, new FakeSpace()).result());
  }
}
