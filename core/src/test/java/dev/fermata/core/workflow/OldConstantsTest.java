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

  /** Nodes have set the root locale since format 7. */
  @Test
  void eachWorkflowSeesTheJdksFormattersAsItDidBefore() {
    var formatters = ExecutionHarness.load(Formatters.class);

    assertThat(resultOf(formatters, "localeOfAFormatter", Encoding.V1))
        .isEqualTo('"' + System.getProperty("user.language") + '"');
    assertThat(resultOf(formatters, "localeOfAFormatter", Encoding.V2)).isEqualTo("\"\"");
    assertThat(resultOf(formatters, "localeOfAFormatter", Encoding.LATEST)).isEqualTo("\"\"");
  }

  private int lengthUnder(Encoding encoding) {
    return Integer.parseInt(resultOf(program, "lengthOfALot", encoding));
  }

  private static String resultOf(Program program, String type, Encoding encoding) {
    var start =
        Start.newBuilder()
            .setType(type)
            .setEncoding(encoding.number())
            .setInput(ByteString.copyFromUtf8("{}"));
    var history = History.newBuilder().setStart(start).build();
    return new ExecutionHarness(program, history, new FakeSpace()).result();
  }
}
