package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.Batches.Size;
import dev.fermata.verification.known.Batches.Text;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What rewinds have cut off does not use up the limits on calls and answers. */
class RewoundLimitsTest {
  private static final int LARGE = 1_000_000;

  private final TestCluster cluster = TestCluster.of(Batches.class);
  private final Stub<Text, Text> boss = cluster.stub(Batches.SIGN, Text.class);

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
    cluster.put(Batches.SETTING, new Text("v0"));
    var run = cluster.start("batch", new Size(8, 0));
    var signature = boss.next();
    cluster.take(Batches.SETTING, new Text("v0"), 1);
    cluster.put(Batches.SETTING, new Text("v1"));
    signature.answer(new Text("signed"));
    boss.next().answer(new Text("x".repeat(LARGE)));

    assertThat(run.ending().getDetail()).contains("bytes of outside answers");
  }

  @Test
  void aQuestionIsAskedOnceHoweverMuchIsCutOff() {
    var rates = cluster.stub(Batches.RATE, Text.class).answer(_ -> new Text("old"));
    var run = start("coolsOff", new Size(8, 0), LARGE, "rate");
    var settings = List.of("rate", "v1", "v2", "v3", "rate");
    for (int i = 1; i < settings.size(); i++) {
      change(boss.next(), settings.get(i - 1), settings.get(i));
    }
    cluster.skip(Duration.ofMinutes(59));

    assertThat(rates.requests()).as("how often it is asked").hasSize(1);
    assertThat(run.paused().getDetail()).contains("the answer is no longer kept");
    run.resume();
    assertThat(run.paused().getReason()).isEqualTo("conflict");
  }

  @Test
  void aForgottenQuestionThatGetsAnotherAnswerStartsItsTimerAfresh() {
    var rates = cluster.stub(Batches.RATE, Text.class).answer(_ -> new Text("old"));
    var run = start("coolsOff", new Size(8, 0), LARGE, "rate");
    var signature = boss.next();
    rates.answer(_ -> new Text("new"));
    change(signature, "rate", "v1");
    change(boss.next(), "v1", "v2");
    change(boss.next(), "v2", "v3");
    change(boss.next(), "v3", "rate");
    assertThat(run.paused().getReason()).isEqualTo("conflict");
    run.waive();
    cluster.skip(Duration.ofMinutes(59));

    assertThat(rates.requests()).hasSize(2);
    assertThat(boss.requests()).doesNotContain(new Text("new"));
    boss.next().answer(new Text("signed"));
    assertThat(run.result(String.class)).isEqualTo("new");
  }

  @Test
  void aForgottenQuestionGetsANewKeyIfItsServiceHasHadANotice() {
    var rates = cluster.stub(Batches.RATE, Text.class);
    var run = start("withdraws", new Size(100, 155), 1, "hurried");
    change(boss.next(), "hurried", "v1");
    change(boss.next(), "v1", "v2");
    change(boss.next(), "v2", "v3");
    rates.answer(_ -> new Text("rate"));
    change(boss.next(), "v3", "patient");

    assertThat(run.result(String.class)).isEqualTo("rate");
    assertThat(rates.keys()).hasSize(2).doesNotHaveDuplicates();
  }

  private Run start(String type, Size size, int answerChars, String setting) {
    cluster.stub(Batches.FETCH, Text.class).answer(_ -> new Text("x".repeat(answerChars)));
    cluster.put(Batches.SETTING, new Text(setting));
    return cluster.start(type, size);
  }

  private void change(Stub<Text, Text>.Held signature, String from, String to) {
    cluster.take(Batches.SETTING, new Text(from), 1);
    cluster.put(Batches.SETTING, new Text(to));
    cluster.skip(Duration.ofSeconds(5));
    cluster.failOver();
    signature.answer(new Text("signed"));
  }

  /** Changes the setting, and fails over, whenever the workflow waits for its last call. */
  private Run rewound(int times, Size size, int answerChars) {
    var run = start("batch", size, answerChars, "v0");
    for (int version = 0; version < times; version++) {
      change(boss.next(), "v" + version, "v" + (version + 1));
    }
    cluster.skip(Duration.ofSeconds(5));
    if (run.isRunning()) {
      boss.next().answer(new Text("signed"));
    }
    return run;
  }
}
