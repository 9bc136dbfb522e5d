package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Receipt;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An answer that was acknowledged is one that the workflow's program can read. */
class MigratedAnswersTest {
  private static final String OLD_FORM = "{'text': 'yes'}";
  private static final String NEW_FORM = "{'text': 'yes', 'by': 'ann'}";

  /** It is rewound to before its call once the tuple on A is gone. */
  private static final String REWOUND =
      """
      flow.read(A);
      var verdict = flow.fork(branch -> branch.call(%s, new Note("")));
      flow.take(B);
      return verdict.join().text();
      """;

  private final Versions versions;

  MigratedAnswersTest(@TempDir Path folder) {
    versions = new Versions(folder);
    versions.members =
        """
        record Verdict(String text [[|, String by]]) {}
        static final Operation<Note, Verdict> APPROVE = Operation.of("desk", "approve", Verdict.class);
        """;
    versions.put("a", "{'text': ''}");
  }

  /** Each entry of the log takes 20 ms, so both checks can be made before either is applied. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 70})
  void aPostThatRacesAMigrationComesWhollyBeforeOrAfterIt(int delayMillis) {
    versions.start("return flow.call(APPROVE, new Note(\"\")).text();");
    versions.cluster.commitMillis = 20;
    var outcomes = new ArrayList<Outcome<Receipt>>();
    versions.cluster.scheduler.after(delayMillis, () -> versions.post(OLD_FORM, outcomes::add));

    boolean isMoved = versions.migrate(false).isEmpty();
    versions.cluster.pass(Duration.ofSeconds(1));

    assertThat(outcomes)
        .singleElement()
        .isInstanceOf(isMoved ? Outcome.Refused.class : Outcome.Done.class);
    var _ = versions.post(NEW_FORM);
    assertThat(versions.cluster.result("w")).isEqualTo("yes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"APPROVE", "APPROVE.question()"})
  void anAnswerThatARewindHasCutOffIsTriedToo(String operation) {
    rewindAfter(operation, OLD_FORM);

    assertThat(versions.migrate(false)).contains("cannot read a recorded answer of desk/approve");
    assertThat(finish()).isEqualTo("yes");
  }

  @Test
  void itIsNoObstacleIfItFits() {
    rewindAfter("APPROVE", NEW_FORM);

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(finish()).isEqualTo("yes");
  }

  @Test
  void aPostToACallThatARewindHasCutOffIsCheckedByTheNewCode() {
    versions.start(REWOUND.formatted("APPROVE"));
    versions.take("a");
    assertThat(versions.cluster.status("w").getRewinds()).isOne();
    assertThat(versions.migrate(false)).isEmpty();

    assertThat(versions.post(OLD_FORM)).isInstanceOf(Outcome.Refused.class);
    assertThat(versions.post(NEW_FORM)).isEqualTo(new Outcome.Done<>(Receipt.RECORDED));
    assertThat(finish()).isEqualTo("yes");
  }

  private void rewindAfter(String operation, String answer) {
    versions.start(REWOUND.formatted(operation));
    versions.take("a");
    assertThat(versions.cluster.status("w").getRewinds()).isOne();
    assertThat(versions.post(answer)).isEqualTo(new Outcome.Done<>(Receipt.RECORDED));
  }

  private String finish() {
    versions.put("a", "{'text': ''}");
    versions.put("b", "{'text': ''}");
    versions.waiveTheSeal();
    return versions.cluster.result("w");
  }
}
