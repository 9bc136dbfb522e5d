package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.trial.ConversionCheck;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An answer has won a race, but the timer fired before it could be cancelled. No event names it.
 */
class BeatenTimersTest {
  private final Versions versions;

  BeatenTimersTest(@TempDir Path folder) {
    versions = new Versions(folder);
    versions.start(
        """
        var racers = flow.forkEach(java.util.List.of("answer", "timer"), (branch, racer) -> {
          if (racer.equals("answer")) hold(branch, ""); else branch.sleep(Duration.ofHours(1));
          return racer;
        });
        return hold(flow, racers.first(1).getFirst());
        """);
    var pause = HomeRequest.newBuilder();
    pause.getPauseBuilder().setWorkflow("w").getPausedBuilder().setReason("operator");
    ask(pause);
    assertThat(versions.post("{}")).isInstanceOf(Outcome.Done.class);
    versions.cluster.pass(Duration.ofHours(2));
    ask(HomeRequest.newBuilder().setResume("w"));
    versions.cluster.pass(Duration.ofMinutes(1));
  }

  /** An earlier release gave a timer no identity, or worked it out in another way. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void anUpgradeDoesNotMissIt(long identity) throws Program.Refused {
    var workflow = versions.extract().toBuilder();
    workflow.getHistoryBuilder().getFactsBuilderList().stream()
        .filter(it -> it.getKind() == Intent.Kind.TIMER)
        .forEach(it -> it.setIdentity(identity));
    assertThat(workflow.getHistory().getAnswersList())
        .extracting(Answer::getKind)
        .contains(Answer.Kind.TIMED_OUT);

    var question = ConversionCheck.questionAbout(workflow.build(), 0);
    assertThat(ConversionCheck.obstacle(Program.load(versions.jar), question)).isEmpty();
  }

  private HomeResponse ask(HomeRequest.Builder request) {
    var router = versions.cluster.lane().router();
    return versions.cluster.scheduler.await(60_000, then -> router.askHome("w", request, then));
  }
}
