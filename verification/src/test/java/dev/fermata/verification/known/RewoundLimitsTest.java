package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Batches.Size;
import dev.fermata.verification.known.Batches.Text;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What rewinds have cut off does not use up the limits on calls and answers. */
class RewoundLimitsTest {
  private static final int LARGE = 1_000_000;

  private final TestCluster cluster = TestCluster.of(Batches.class);

  @Test
  void callsAndTimersUpToTheLimitCommitAfterFourRewinds() {
    var run = rewound(4, new Size(100, 190), 1);

    assertThat(run.result(String.class)).isEqualTo("v4");
    run.recording().replaysWith(Batches.class);
  }

  @Test
  void soDoAnswersUpToTheLimit() {
    assertThat(rewound(3, new Size(8, 0), LARGE).result(String.class)).isEqualTo("v3");
  }

  @Test
  void withoutARewindOneMoreAnswerIsStillTooMuch() {
    cluster.stub(Batches.FETCH, Text.class).answer(_ -> new Text("x".repeat(LARGE)));
    cluster.put(Batches.SETTING, new Text("v0"));

    assertThat(cluster.start("batch", new Size(9, 0)).abortReason()).isEqualTo("halted");
  }

  @Test
  void answersUpToTheLimitCommitHoweverOftenTheyAreCutOff() {
    assertThat(rewound(6, new Size(8, 0), LARGE).result(String.class)).isEqualTo("v6");
  }

  @Test
  void aRewoundRunGetsNoMoreAnswersThanAnother() {
    cluster.stub(Batches.FETCH, Text.class).answer(_ -> new Text("x".repeat(LARGE)));
    var boss = cluster.stub(Batches.SIGN, Text.class);
    cluster.put(Batches.SETTING, new Text("v0"));
    var run = cluster.start("batch", new Size(8, 0));
    var signature = boss.next();
    cluster.take(Batches.SETTING, new Text("v0"), 1);
    cluster.put(Batches.SETTING, new Text("v1"));
    signature.answer(new Text("signed"));
    boss.next().answer(new Text("x".repeat(LARGE)));

    assertThat(run.ending().getDetail()).contains("bytes of outside answers");
  }

  /** Changes the setting, and fails over, whenever the workflow waits for its last call. */
  private Run rewound(int times, Size size, int answerChars) {
    cluster.stub(Batches.FETCH, Text.class).answer(_ -> new Text("x".repeat(answerChars)));
    var boss = cluster.stub(Batches.SIGN, Text.class);
    cluster.put(Batches.SETTING, new Text("v0"));
    var run = cluster.start("batch", size);
    for (int version = 0; version < times; version++) {
      var signature = boss.next();
      cluster.take(Batches.SETTING, new Text("v" + version), 1);
      cluster.put(Batches.SETTING, new Text("v" + (version + 1)));
      cluster.skip(Duration.ofSeconds(5));
      cluster.failOver();
      signature.answer(new Text("signed"));
    }
    cluster.skip(Duration.ofSeconds(5));
    if (run.isRunning()) {
      boss.next().answer(new Text("signed"));
    }
    return run;
  }
}
