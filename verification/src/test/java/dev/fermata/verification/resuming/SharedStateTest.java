package dev.fermata.verification.resuming;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Start;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Pause;
import dev.fermata.core.workflow.Program;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedStateTest {
  @Test
  void aWorkflowOfAnEarlierDeployThatSharesStateIsPaused() throws Program.Refused {
    var program = Program.load(Program.pack(List.of(SharedCounter.class)));
    var start = Start.newBuilder().setType("count").setInput(ByteString.copyFromUtf8("{}"));

    var pause = Execution.resume(program, History.newBuilder().setStart(start).build()).run(0);

    assertThat(pause)
        .isInstanceOfSatisfying(
            Pause.Aborted.class,
            it -> {
              assertThat(it.ending().getPause()).isTrue();
              assertThat(it.ending().getReason()).isEqualTo("shared-state");
              assertThat(it.ending().getDetail()).contains("the constant SHARED holds a int[]");
            });
  }
}
