package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayTest {
  private static final Program PROGRAM = ExecutionHarness.load(SamplePrograms.class);

  private static FakeSpace space() {
    return new FakeSpace().with("a", 1, 2).with("a", 2, 3);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          loopsAndLambdas          | [9,4,1]
          recursionAndSwitches     | 10
          catchesAndFinally        | [2,"REFUSED 503",5,0,1]
          forksCopyWhatTheyCapture | [[1,3],[1,2]]
          patterns                 | ["p1","p3","p9","p4",3,false]
          countedTakes             | [false,[1*7,2*1,1*2],true,[2*2],[]]
          joinsAndChoices          | [[2*2],[2*1],{"n":5},{"n":2}]
          timeouts                 | [null,null,{"n":2},true]
          races                    | [[10,5],[1*20,1*10]]
          workersShareABag         | [21,32,13,34,25,16,37]
          timeAndChance            | ["1970-01-01T00:00:01Z",false,0]
          """)
  void aRunACheckpointAtEveryWaitAndAReplayAgree(String type, String expected) {
    var plain = new ExecutionHarness(PROGRAM, type, space());
    assertThat(
            plain.result().replaceAll("\\{\"count\":(\\d+),\"tuple\":\\{\"n\":(\\d+)}}", "$1*$2"))
        .isEqualTo(expected);

    var interrupted = new ExecutionHarness(PROGRAM.resumingAtEveryWait(), type, space());
    assertThat(interrupted.settle())
        .isEqualTo(new ExecutionHarness(PROGRAM, type, space()).settle());
    assertThat(interrupted.finish()).isEqualTo(plain.finish());
    assertThat(interrupted.warnings).isEmpty();
    assertThat(interrupted.journal()).isEqualTo(plain.journal());

    var replay = new ExecutionHarness(PROGRAM, plain.history(), new FakeSpace());
    replay.wallMillis = 99_000;
    assertThat(replay.settle()).isEqualTo(plain.settle());
    assertThat(replay.execution.claims()).isEqualTo(plain.execution.claims());
    assertThat(replay.journal()).isEqualTo(plain.journal());
    assertThat(replay.sent).isEmpty();
    assertThat(replay.space.finds).isZero();
  }

  @Test
  void everyCheckpointFinishesTheSameInAnotherJvm(@TempDir Path folder) throws Exception {
    var expected = new ArrayList<Outcome>();
    try (var histories = Files.newOutputStream(folder.resolve("histories"))) {
      for (var type : PROGRAM.types()) {
        var plain = new ExecutionHarness(PROGRAM, type, space());
        var result = plain.result();
        for (var history : historiesAtEveryWait(type)) {
          history.history().writeDelimitedTo(histories);
          expected.add(new Outcome(result, plain.journal().substring(history.journalBytes())));
        }
      }
    }
    var java = ProcessHandle.current().info().command().orElseThrow();
    var classPath = System.getProperty("java.class.path");
    var elsewhere =
        new ProcessBuilder(java, "-cp", classPath, Elsewhere.class.getName(), folder.toString())
            .redirectErrorStream(true)
            .start();
    var complaints = new String(elsewhere.getInputStream().readAllBytes());

    assertThat(elsewhere.waitFor()).as(complaints).isZero();
    assertThat(expected).hasSizeGreaterThan(60);
    assertThat(Files.readAllLines(folder.resolve("outcomes")))
        .isEqualTo(expected.stream().map(Outcome::line).toList());
  }

  @Test
  void aDamagedCheckpointIsDetectedAndTheJournalStillServes() {
    var stage = new ExecutionHarness(PROGRAM.resumingAtEveryWait(), "races", space());
    var result = stage.result();
    var history = stage.history(4, stage.length());
    byte[] state = history.getCheckpoint().getState().toByteArray();

    for (int i = 0; i < state.length; i++) {
      state[i] ^= 4;
      var damaged = history.toBuilder();
      damaged.getCheckpointBuilder().setState(ByteString.copyFrom(state));
      assertThatThrownBy(() -> Execution.resume(PROGRAM, damaged.build()))
          .isInstanceOf(Execution.DamagedCheckpoint.class);
      state[i] ^= 4;
    }
    assertThat(new ExecutionHarness(PROGRAM, stage.history(0, stage.length()), space()).result())
        .isEqualTo(result);
  }

  @Test
  void aReplayThatDivergesSaysWhereAndHow() {
    var stage = new ExecutionHarness(PROGRAM, "countedTakes", space());
    stage.finish();
    var other = stage.history().toBuilder();
    other.getStartBuilder().setType("loopsAndLambdas");

    var replay = new ExecutionHarness(PROGRAM, other.build(), space());
    assertThat(replay.result())
        .startsWith("diverged: Cannot replay event 0: it recorded match(a) in branch 0")
        .contains("call(echo) in branch 0", "SamplePrograms.java:");
    assertThat(replay.sent).isEmpty();

    other.getStartBuilder().setType("patterns");
    assertThat(new ExecutionHarness(PROGRAM, other.build(), space()).result())
        .startsWith("diverged");
  }

  private record Saved(History history, int journalBytes) {}

  private record Outcome(String result, ByteString restOfJournal) {
    String line() {
      return result + " " + HexFormat.of().formatHex(restOfJournal.toByteArray());
    }
  }

  private static List<Saved> historiesAtEveryWait(String type) {
    var stage = new ExecutionHarness(PROGRAM.resumingAtEveryWait(), type, space());
    var saved = new ArrayList<Saved>();
    stage.afterDrain =
        progress -> {
          if (progress.hasCheckpoint()) {
            // The other stage learns of the open calls when they are asked for again.
            var history = stage.history().toBuilder().clearOpenCalls().build();
            saved.add(new Saved(history, stage.journal().size()));
          }
        };
    stage.finish();
    assertThat(saved).as(type).hasSizeGreaterThanOrEqualTo((int) stage.length() - 1);
    return saved;
  }

  /** The other JVM. */
  static final class Elsewhere {
    public static void main(String[] arguments) throws IOException {
      var lines = new ArrayList<String>();
      try (var histories = Files.newInputStream(Path.of(arguments[0], "histories"))) {
        for (History history; (history = History.parseDelimitedFrom(histories)) != null; ) {
          var stage = new ExecutionHarness(PROGRAM, history, space());
          assertThat(stage.execution.replayed()).isZero();
          lines.add(new Outcome(stage.result(), stage.journal()).line());
        }
      }
      Files.write(Path.of(arguments[0], "outcomes"), lines);
    }
  }
}
