package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Extracted;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.trial.ConversionCheck;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the dry run of an upgrade lists, besides replays that differ. */
class UpgradeObstaclesTest {
  private final Versions versions;

  UpgradeObstaclesTest(@TempDir Path folder) {
    versions = new Versions(folder);
  }

  @Test
  void anOpenVoteIsNone() throws Program.Refused {
    versions.start(
        "flow.atCommit(HOLD.prepares().within(Duration.ofHours(1)), new Note(\"\")); return \"\";");
    var workflow = versions.extract();

    assertThat(workflow.getHistory().getOpenCallsList()).hasSize(1);
    assertThat(obstacleOf(workflow)).isEmpty();
  }

  @Test
  void aConsumersLaterAttemptIsOneIfItsReleaseDidNotBindItToEarlierDeeds() throws Program.Refused {
    versions.start("return hold(flow, \"\");");
    var workflow = versions.extract().toBuilder();
    var sent = workflow.getHistoryBuilder().getStartBuilder().getRunBuilder().getSentKeysBuilder();
    sent.addKeysBuilder().setHash(1).setWallMillis(1);
    assertThat(obstacleOf(workflow.build())).contains("earlier attempts");

    sent.setBinding(true);
    assertThat(obstacleOf(workflow.build())).isEmpty();
  }

  private String obstacleOf(Extracted workflow) throws Program.Refused {
    var question = ConversionCheck.questionAbout(workflow, 0);
    return ConversionCheck.obstacle(Program.load(versions.jar), question).orElse("");
  }
}
