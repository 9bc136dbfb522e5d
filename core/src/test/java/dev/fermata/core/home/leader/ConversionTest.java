package dev.fermata.core.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Intent;
import org.junit.jupiter.api.Test;

/** A conversion is a migration that keeps the program, and so all that the program has declared. */
class ConversionTest {
  private static final ByteString PROGRAM = ByteString.copyFromUtf8("own");
  private static final ByteString CALL = ByteString.copyFromUtf8("sixteen bytes...");

  private final MeasuredHome replica = new MeasuredHome();

  ConversionTest() {
    var start = HomeCommand.newBuilder();
    start.getStartBuilder().setWorkflow("w").setProgram(PROGRAM).setOnEnd("desk/ended");
    replica.home.apply(start.build(), 1);
    var command = HomeCommand.newBuilder();
    var append = command.getAppendBuilder().setWorkflow("w").setNonce(1).setWallMillis(1);
    append.setRevision(replica.workflow("w").revision());
    var call = append.getProgressBuilder().addIntentsBuilder().setCall(CALL);
    call.setKind(Intent.Kind.ONCE).setService("desk").setAnswerType("Note");
    replica.home.apply(command.build(), 1);
  }

  @Test
  void itKeepsTheNoticeOfTheEnd() {
    assertThat(migratedTo(PROGRAM).start().getOnEnd()).isEqualTo("desk/ended");
  }

  @Test
  void itKeepsTheTypesThatRepliesAreCheckedAgainst() {
    assertThat(migratedTo(PROGRAM).calls().answerType(CALL)).isEqualTo("Note");
  }

  @Test
  void anotherProgramInheritsNeither() {
    var workflow = migratedTo(ByteString.copyFromUtf8("other"));

    assertThat(workflow.start().getOnEnd()).isEmpty();
    assertThat(workflow.calls().answerType(CALL)).isEmpty();
  }

  private WorkflowState migratedTo(ByteString program) {
    var command = HomeCommand.newBuilder();
    var migrate = command.getMigrateBuilder().setWorkflow("w").setProgram(program);
    migrate.setRevision(replica.workflow("w").revision());
    assertThat(replica.home.apply(command.build(), 1).getMigrated()).isTrue();
    return replica.workflow("w");
  }
}
