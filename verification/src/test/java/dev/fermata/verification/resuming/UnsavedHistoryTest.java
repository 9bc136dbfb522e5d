package dev.fermata.verification.resuming;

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

/** A workflow's replay is bounded, by checkpoints or by a pause. */
class UnsavedHistoryTest {
  private long checkpointAt;

  @Test
  void aWorkflowThatHoldsAJoinerIsSaved() throws Program.Refused {

    assertThat(run("join")).isInstanceOf(Pause.Returned.class);
    assertThat(checkpointAt).isGreaterThan(10_000);
  }

  @Test
  void aWorkflowThatCannotBeSavedIsPaused() throws Program.Refused {

    assertThat(run("hide"))
        .isInstanceOfSatisfying(
            Pause.Aborted.class, it -> assertThat(it.ending().getPause()).isTrue());
  }

  @Test
  void oneWhoseObjectsASaveHasChangedIsPausedAtOnce() throws Program.Refused {
    var program = Program.load(Program.pack(List.of(HashCounts.class)));
    var execution = Execution.resume(program, history("countsHashesForLong").build());
    assertThat(execution.run(0)).isInstanceOf(Pause.Yielded.class);

    assertThat(execution.drain().hasCheckpoint()).isFalse();

    var ending = ((Pause.Aborted) execution.run(0)).ending();
    assertThat(ending.getPause()).isTrue();
    assertThat(ending.getReason()).isEqualTo("unsavable");
    assertThat(ending.getDetail()).contains("HashCounts$Key", "may only read");
    assertThat(execution.drain().getSegment().getCount()).as("further events").isZero();
  }

  /** As in a sandbox, no execution lives long enough to drain twice with new events. */
  @Test
  void aWorkflowThatIsLoadedAgainAndAgainIsPausedInTime() throws Program.Refused {
    var program = Program.load(Program.pack(List.of(Holders.class)));
    var history = history("hide");
    var execution = Execution.resume(program, history.build());
    while (execution.run(0) instanceof Pause.Yielded) {
      var segment = execution.drain().getSegment();
      if (segment.getCount() > 0) {
        history.addSegments(segment).setUntil(segment.getFrom() + segment.getCount());
        execution = Execution.resume(program, history.build());
      }
    }

    assertThat(execution.run(0))
        .isInstanceOfSatisfying(
            Pause.Aborted.class, it -> assertThat(it.ending().getPause()).isTrue());
    assertThat(history.getUntil()).isLessThanOrEqualTo(9_000);
  }

  private static History.Builder history(String type) {
    var start =
        Start.newBuilder()
            .setWorkflow("old")
            .setType(type)
            .setEncoding(Encoder.VERSION)
            .setInput(ByteString.copyFromUtf8("{}"))
            .setSecret(ByteString.copyFromUtf8("sixteen bytes..."));
    return History.newBuilder().setStart(start);
  }

  private Pause run(String type) throws Program.Refused {
    var history = history(type).build();
    var execution = Execution.resume(Program.load(Program.pack(List.of(Holders.class))), history);
    var pause = execution.run(0);
    for (; pause instanceof Pause.Yielded; pause = execution.run(0)) {
      checkpointAt = Math.max(checkpointAt, execution.drain().getCheckpoint().getAt());
    }
    return pause;
  }
}
