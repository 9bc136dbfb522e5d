package dev.fermata.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.api.Channels;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.testkit.SignOffs.Nothing;
import dev.fermata.testkit.SignOffs.Price;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code changingEachMatch} says of a workflow that waits for a person. */
class ChangingApprovalsTest {
  private static final Nothing NOTHING = new Nothing();

  private final TestCluster cluster = TestCluster.resumingAtEveryWait(SignOffs.class);
  private final Stub<Nothing, Nothing> boss = cluster.stub(SignOffs.ASK, Nothing.class);

  @ParameterizedTest
  @ValueSource(strings = {"commitsWhatItRead", "commitsAfterATuple", "commitsAfterAPost"})
  void aValueThatReachesTheCommitAfterAReplyFailsTheTest(String type) {
    var run = start(type);
    switch (type) {
      case "commitsAfterATuple" -> cluster.put(SignOffs.NODS, NOTHING);
      case "commitsAfterAPost" -> boss.next().answer(NOTHING);
      default -> run.send(SignOffs.YES, "1", NOTHING);
    }

    assertThatThrownBy(run::committed)
        .hasMessageContainingAll(
            "paused as conflict", "SignOffs.java:", "900", "901", Conflicts.OVER_A_CHANGE, "peek");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ignoresWhatItRead", "peeks", "readsAfterTheReply", "racesASleep"})
  void oneThatIsUnusedOrPeekedAtOrReadLaterPasses(String type) {
    var run = start(type);
    run.send(SignOffs.YES, "1", NOTHING);

    assertThat(run.ending().getCommitted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ignoresWhatItRead", "commitsWhatItRead", "racesASleep"})
  void anExpiryThatWouldBeLateFailsTheTest(String type) {
    assertThatThrownBy(start(type)::abortReason)
        .hasMessageContainingAll(
            "would expire PT72H late", "prices/lamp", "SignOffs.java:", "peek");
  }

  @ParameterizedTest
  @ValueSource(strings = {"peeks", "fixesItsDeadlineFirst", "takesWithoutUsing", "onlySleeps"})
  void oneThatIsFirmOrMustStartAgainPasses(String type) {
    assertThat(start(type).abortReason()).isEqualTo("expired");
  }

  @Test
  void aWatchdogNamesItsChannel() {
    assertThat(start("ignoresWhatItRead", SignOffs.PRICES).abortReason()).isEqualTo("expired");
  }

  /** The warning is true of the cluster itself. */
  @Test
  void theExpiryIsReallyLate() {
    var run = start("ignoresWhatItRead", SignOffs.PRICES);
    cluster.take(SignOffs.PRICE, new Price(900), 1);
    cluster.put(SignOffs.PRICE, new Price(901));
    cluster.skip(SignOffs.PATIENCE.plusDays(1));

    assertThat(run.isRunning()).isTrue();
    assertThat(run.abortReason()).isEqualTo("expired");
  }

  private Run start(String type, Channels<?>... exceptOn) {
    cluster.stub(SignOffs.MAIL, Nothing.class).answer(it -> it);
    cluster.changingEachMatch(exceptOn).put(SignOffs.PRICE, new Price(900));
    var run = cluster.start(type, NOTHING);
    cluster.skip(Duration.ofHours(1));
    return run;
  }
}
