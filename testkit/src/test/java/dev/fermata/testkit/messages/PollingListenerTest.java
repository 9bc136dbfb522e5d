package dev.fermata.testkit.messages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.messages.Listeners.Habit;
import dev.fermata.testkit.messages.Listeners.Text;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Polls and reminders make no difference to what a changed price does after two messages. */
class PollingListenerTest {
  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void oneThatDoesNotCommitTheOldPriceGoesOn(boolean polls, boolean reminds) {
    assertItCommitsTheNewPrice(new Habit(polls, reminds, true), _ -> {});
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void oneThatWouldCommitItIsPausedUntilTheNewOneIsAccepted(boolean polls, boolean reminds) {
    assertItCommitsTheNewPrice(
        new Habit(polls, reminds, false),
        run -> {
          assertThat(run.paused().getDetail()).contains(Conflicts.OVER_A_CHANGE);
          run.accept();
        });
  }

  private static void assertItCommitsTheNewPrice(Habit habit, Consumer<Run> operator) {
    var cluster = TestCluster.of(Listeners.class);
    var mail = cluster.stub(Listeners.REMIND, Text.class).answer(it -> it);
    cluster.put(Listeners.PRICES, new Text("old"));
    var run = cluster.start("listen", habit);
    cluster.skip(Duration.ofMinutes(11));
    cluster.skip(Duration.ofMinutes(5));
    run.send(Listeners.NOTES, "1", new Text("a")).reply();
    cluster.put(Listeners.PRICES, new Text("new"));
    cluster.take(Listeners.PRICES, new Text("old"), 1);
    run.send(Listeners.NOTES, "2", new Text("b"));
    operator.accept(run);

    assertThat(run.result(String.class)).isEqualTo("new");
    assertThat(mail.requests()).hasSize(habit.reminds() ? 1 : 0);
  }
}
