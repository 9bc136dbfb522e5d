package dev.fermata.core.workflow.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.workflow.Program;
import org.junit.jupiter.api.Test;

class MigrationCheckTest {
  /** Its old program is not run beyond the last event, so it may make any of them there. */
  @Test
  void noCallOfARunawayCountsAsCutOff() {
    var call = ByteString.copyFromUtf8("a call");
    var question = MigrationQuestion.newBuilder().setBaselineOnly(true);
    question
        .getHistoryBuilder()
        .getStartBuilder()
        .setType(Program.TRANSACTION)
        .setInput(ByteString.copyFromUtf8("{}"));
    question.getHistoryBuilder().addOpenCalls(call).addFactsBuilder().setCall(call);

    var parked = MigrationCheck.of(Program.TRANSACTIONS, question.build());
    var runaway = MigrationCheck.of(Program.TRANSACTIONS, question.setPausedAs("runaway").build());

    assertThat(parked.getBaseline().getCutOffList()).containsExactly(call);
    assertThat(runaway.getBaseline().getCutOffList()).isEmpty();
  }
}
