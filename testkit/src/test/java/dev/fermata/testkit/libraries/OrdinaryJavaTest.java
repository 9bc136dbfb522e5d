package dev.fermata.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.libraries.Chatty.Count;
import dev.fermata.testkit.libraries.Sometimes.Text;
import java.security.GeneralSecurityException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrdinaryJavaTest {
  private static final class Loaded {
    static final TestCluster EVERYDAY = TestCluster.resumingAtEveryWait(Everyday.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "guava collections",
        "guava text",
        "commons-lang",
        "joda-money",
        "kotlin",
        "classes for Java 1.3",
        "jdk",
        "tables"
      })
  void aWorkflowGetsWhatPlainJavaDoes(String topic) throws GeneralSecurityException {
    var run = Loaded.EVERYDAY.start("everyday", new Everyday.Topic(topic));
    assertThat(run.result(String.class)).isEqualTo(Everyday.about(topic, () -> {}));
  }

  @Test
  void aRefusalShowsTheCallsFromTheAuthorsLine() {
    assertThatThrownBy(() -> TestCluster.of(Impure.class))
        .hasMessageMatching(
            "(?s).*Impure.java:\\d+: this calls com.google.common.base.Stopwatch.createStarted"
                + " -> .*Ticker.read.*, where java.lang.System.nanoTime is not allowed.*");
  }

  @Test
  void aRuleThatOnlySomePathsBreakHaltsTheRunThatTakesOne() {
    var cluster = TestCluster.of(Sometimes.class);

    assertThat(cluster.start("identity", new Text("")).result(String.class)).isEqualTo("null");
    assertThat(cluster.start("identity", new Text("x")).ending().getDetail())
        .containsPattern("Sometimes.java:\\d+: this calls .*identityToString.*identityHashCode");
    assertThat(cluster.start("remember", new Text("x")).ending().getDetail())
        .containsPattern("Sometimes.java:\\d+: .* is changed that a static field leads to");
  }

  @Test
  void aLineIsLoggedOnceThoughItsWorkflowIsReplayed() {
    var cluster = TestCluster.of(Chatty.class);
    var run = cluster.start("chat", new Count(2));
    for (int i = 0; i < 2; i++) {
      cluster.skip(Duration.ofSeconds(50));
      cluster.failOver();
    }

    assertThat(run.committed().log())
        .containsExactly("INFO begins with 2 naps", "WARN woke from nap 0", "WARN woke from nap 1");
    assertThat(run.status().getResumes()).isPositive();
  }

  @Test
  void aRewindLogsOnlyWhatItDoesAnew() {
    var cluster = TestCluster.of(Chatty.class);
    var counts = Chatty.COUNTS.at("k");
    cluster.put(counts, new Count(1));
    var run = cluster.start("pick", new Count(0));
    cluster.skip(Duration.ofSeconds(5));
    cluster.take(counts, new Count(1), 1);
    cluster.put(counts, new Count(2));

    assertThat(run.committed().log()).containsExactly("INFO looks", "INFO took 1", "INFO took 2");
  }

  @Test
  void aThousandSleepsOfAMinuteTakeAThousandMinutes() {
    var run = TestCluster.of(Chatty.class).start("sleepy", new Count(1_000));
    assertThat(run.result(Long.class)).isBetween(1_000L, 1_005L);
  }
}
