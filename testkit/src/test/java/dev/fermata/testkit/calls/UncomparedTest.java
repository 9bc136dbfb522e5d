package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.MigrationVerdict;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.trial.MigrationCheck;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A migration takes nothing to be unchanged just because the old program cannot be replayed. */
class UncomparedTest {
  private final Versions versions;

  UncomparedTest(@TempDir Path folder) {
    versions = new Versions(folder);
  }

  @Test
  void aMatchThatTimedOutIsMadeAgain() throws Program.Refused {
    versions.start("return \"\" + hold(flow, flow.take(A, Duration.ofSeconds(1)).isPresent());");
    var question = withoutBaseline();

    var verdict = verdictOn(question);
    assertThat(verdict.getDifference()).isEmpty();
    assertThat(verdict.getUntil()).isEqualTo(question.getHistory().getUntil() - 1);
  }

  @ParameterizedTest
  @CsvSource({
    "PT5S, true, another keyedBy",
    "PT1H, false, another keyedBy",
    "PT5S, false, keyedBy cannot be checked"
  })
  void aDeedGetsNoOtherKey(String timeout, boolean isRecorded, String why) throws Program.Refused {
    versions.start(
        """
        try {
          flow.call(HOLD.[[keyed()|keyedBy(Note::text)]].within(Duration.parse("%s")), new Note("o1"));
        } catch (CallFailed _) {
          flow.take(B);
        }
        return "";
        """
            .formatted(timeout));
    var question = withoutBaseline();
    if (!isRecorded) {
      question
          .getHistoryBuilder()
          .getFactsBuilderList()
          .forEach(CallFacts.Builder::clearBusinessKey);
    }

    assertThat(verdictOn(question).getDifference()).contains(why);
  }

  private MigrationQuestion.Builder withoutBaseline() {
    var workflow = versions.extract();
    return MigrationQuestion.newBuilder()
        .setHistory(workflow.getHistory())
        .setFacts(workflow.getMigrationFacts());
  }

  private MigrationVerdict verdictOn(MigrationQuestion.Builder question) throws Program.Refused {
    return MigrationCheck.of(Program.load(versions.jar), question.build());
  }
}
