package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.MigrationQuestion;
import org.junit.jupiter.api.Test;

class MigrationCheckTest {
  @Test
  void aWorkflowWhoseHomeIsOfAnOlderVersionIsRefused() {
    var question = MigrationQuestion.newBuilder();
    question
        .getHistoryBuilder()
        .getStartBuilder()
        .setType(Program.TRANSACTION)
        .setInput(ByteString.copyFromUtf8("{}"));

    assertThat(MigrationCheck.of(Program.TRANSACTIONS, question.build()).getDifference())
        .contains("older version");
  }

  /** Its old program is not run beyond the last event, so it may make any of them there. */
  @Test
  void noRewoundJournalVouchesForTheCallsOfARunaway() {
    var call = ByteString.copyFromUtf8("a call");
    var question = MigrationQuestion.newBuilder().setClaimsOnly(true);
    question
        .getHistoryBuilder()
        .getStartBuilder()
        .setType(Program.TRANSACTION)
        .setInput(ByteString.copyFromUtf8("{}"));
    question.getFactsBuilder().addCallsBuilder().setCall(call).setOpen(true);
    question.getFactsBuilder().addRewoundBuilder();

    var parked = MigrationCheck.of(Program.TRANSACTIONS, question.build());
    var runaway = MigrationCheck.of(Program.TRANSACTIONS, question.setPausedAs("runaway").build());

    assertThat(parked.getCurrentCallsList()).isEmpty();
    assertThat(runaway.getCurrentCallsList()).containsExactly(call);
  }
}
