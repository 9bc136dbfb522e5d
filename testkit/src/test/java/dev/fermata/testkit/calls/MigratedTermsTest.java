package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A migrated workflow gets no answer that was recorded under terms which its new code lacks. */
class MigratedTermsTest {
  private final Versions versions;

  MigratedTermsTest(@TempDir Path folder) {
    versions = new Versions(folder);
    versions.members =
        """
        record Quote([[|@Http.Header("X-Fee") java.util.Optional<Long> fee]]) {}
        static String outcome(Flow flow, Operation<Note, ?> operation) {
          try {
            flow.call(operation, new Note("o1"));
            return "answered";
          } catch (CallFailed e) {
            return e.kind().name();
          }
        }
        """;
  }

  @ParameterizedTest
  @CsvSource({"200, false", "200, true", "429, true"})
  void aHeaderThatWasNotKeptCannotBeRead(int status, boolean isCutOff) {
    versions.cluster.service = _ -> ScriptedCluster.status(status);
    startWith(
        "Operation.<Note, Quote>of(\"desk\", \"tell\", Quote.class).keyed().retrying(Retry.upTo(99))");
    if (isCutOff) {
      versions.take("a");
    }

    assertThat(versions.migrate(true)).contains("reads a header of desk/tell");
  }

  @Test
  void aPostedAnswerHasNoHeadersForAnyCode() {
    startWith("Operation.of(\"desk\", \"quote\", Quote.class)");
    var _ = versions.post("{}");
    versions.cluster.pass(Duration.ofSeconds(5));

    assertThatItIsMovedAndGets("answered");
  }

  @Test
  void aGiven202StaysTheAnswer() {
    startWith("HOLD[[.acceptedIsAnswer()|]]");

    assertThat(versions.migrate(true)).contains("has taken a 202 as the answer of desk/hold");
  }

  @Test
  void oneThatARewindHasCutOffIsLostToCodeThatWaitsForAReply() {
    startWith("HOLD[[.acceptedIsAnswer()|]]");
    versions.take("a");

    assertThat(versions.migrate(false)).isEmpty();
    versions.put("a", "{'text': ''}");
    versions.put("b", "{'text': ''}");
    versions.waiveTheSeal();
    assertThat(versions.cluster.result("w")).isEqualTo("LOST");
  }

  @ParameterizedTest
  @ValueSource(strings = {".within(Duration.ofHours(1))", ""})
  void aGivenTimeoutCannotGrow(String longer) {
    startWith("HOLD[[.within(Duration.ofSeconds(9))|%s]]".formatted(longer));

    assertThat(versions.migrate(true)).contains("desk/hold has timed out sooner");
  }

  @Test
  void butItCanShrink() {
    startWith("HOLD.within(Duration.ofSeconds([[9|3]]))");

    assertThatItIsMovedAndGets("TIMED_OUT");
  }

  @Test
  void termsThatDidNotDecideTheAnswerMayChange() {
    startWith("TELL[[.acceptedIsAnswer().within(Duration.ofSeconds(9))|]]");

    assertThatItIsMovedAndGets("answered");
  }

  private void startWith(String operation) {
    versions.put("a", "{'text': ''}");
    versions.start(
        """
        flow.read(A);
        var call = flow.fork(it -> outcome(it, %s));
        flow.take(B);
        return call.join();
        """
            .formatted(operation));
  }

  private void assertThatItIsMovedAndGets(String outcome) {
    assertThat(versions.migrate(false)).isEmpty();
    versions.put("a", "{'text': ''}");
    versions.put("b", "{'text': ''}");
    assertThat(versions.cluster.result("w")).isEqualTo(outcome);
  }
}
