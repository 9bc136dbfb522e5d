package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.port.CallTransport.Broken;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No once call with side effects is sent with a method that a proxy may repeat. */
class RepeatableMethodsTest {
  private static final String RULE = "must be a POST or a PATCH";

  private final Versions versions;

  RepeatableMethodsTest(@TempDir Path folder) {
    versions = new Versions(folder);
    versions.members =
        """
        static final Operation<Note, Nothing> ERASE = TELL.method("DELETE");
        static String erase(Flow flow, Operation<Note, Nothing> hiddenFromTheDeploy) {
          try {
            flow.call(hiddenFromTheDeploy, new Note("o1"));
            return "erased";
          } catch (RuntimeException e) {
            return "declined";
          }
        }
        """;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ERASE",
        "ERASE.within(Duration.ofSeconds(5))",
        "TELL.method(\"GET\").deed()",
        "Operation.of(\"desk\", \"tell\", Nothing.class).method(\"PUT\")"
      })
  void aDeployRefusesTheCallsThatItCanSee(String operation) {
    var body = "var how = %s; flow.call(how, new Note(\"\")); return \"\";".formatted(operation);

    assertThatThrownBy(() -> versions.start(body)).hasMessageContainingAll("Desk.java:", RULE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "flow.call(ERASE.keyed(), note)",
        "flow.call(ERASE.question(), note)",
        "flow.call(ERASE.method(\"PATCH\"), note)",
        "flow.call(note.text().isEmpty() ? TELL : ERASE, note)",
        "flow.callAfterCommit(ERASE, note)"
      })
  void otherUsesOfSuchAnOperationAreSent(String use) {
    versions.start("var note = new Note(\"\"); %s; return hold(flow, \"done\");".formatted(use));

    assertThat(versions.finish()).isEqualTo("done");
    versions.cluster.pass(Duration.ofSeconds(1));
    assertThat(versions.cluster.arrivals)
        .filteredOn(it -> it.post().operation().equals("tell"))
        .hasSize(1);
  }

  @Test
  void anyOtherPausesItsWorkflowUntilItIsKeyed() {
    versions.start("return erase(flow, ERASE[[|.keyed()]]);");

    var paused = versions.cluster.status("w").getPaused();
    assertThat(paused.getReason()).isEqualTo("repeatable-method");
    assertThat(paused.getDetail()).contains("Desk.java:", RULE, "DELETE");
    assertThat(versions.cluster.arrivals).isEmpty();

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.cluster.result("w")).isEqualTo("erased");
    assertThat(methodsSent()).containsExactly("DELETE");
  }

  /** The migration leaves the journal that an earlier release would have written. */
  @Test
  void oneThatHasItsAnswerIsReplayed() {
    versions.start("return hold(flow, erase(flow, ERASE[[.keyed()|]]));");
    assertThat(versions.migrate(false)).isEmpty();
    versions.cluster.failOver();

    assertThat(versions.finish()).isEqualTo("erased");
    assertThat(methodsSent()).containsExactly("DELETE", "POST");
  }

  @Test
  void oneThatWasRecordedAndNotYetSentWaitsUntilItIsKeyed() {
    versions.cluster.service = _ -> new Broken("connection refused", true);
    versions.start("return erase(flow, ERASE[[.keyed()|]]);");
    assertThat(versions.migrate(true)).isEmpty();
    versions.cluster.service = _ -> ScriptedCluster.status(200);
    versions.cluster.arrivals.clear();

    versions.cluster.pass(Duration.ofMinutes(5));
    assertThat(versions.cluster.arrivals).isEmpty();
    assertThat(versions.cluster.status("w").hasEnding()).isFalse();

    versions.start("return erase(flow, ERASE.keyed());");
    assertThat(versions.migrate(true)).isEmpty();
    assertThat(versions.cluster.result("w")).isEqualTo("erased");
    assertThat(methodsSent()).containsExactly("DELETE");
  }

  private List<String> methodsSent() {
    return versions.cluster.arrivals.stream().map(it -> it.post().method()).toList();
  }
}
