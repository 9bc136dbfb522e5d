package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deed keeps its Idempotency-Key, whatever a migration does to its keyedBy. */
class MigratedKeysTest {
  private final Versions versions;
  private final ScriptedCluster cluster;

  MigratedKeysTest(@TempDir Path folder) {
    versions = new Versions(folder);
    cluster = versions.cluster;
    cluster.service = _ -> ScriptedCluster.status(504);
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyed()", "keyed().question()"})
  void anOpenCallMustKeepItsBusinessKey(String old) {
    cluster.service = _ -> ScriptedCluster.status(429);
    versions.start(
        "flow.call(TELL.[[%s|keyedBy(Note::text)]].retrying(Retry.upTo(99)), new Note(\"o1\")); return \"paid\";"
            .formatted(old));

    assertThat(versions.migrate(false)).contains("another keyedBy for the call desk/tell");
    assertThat(versions.migrate(true)).isEmpty();
    cluster.service = _ -> ScriptedCluster.status(200);
    assertPaidUnderOneKey();
  }

  @ParameterizedTest
  @CsvSource({
    "[[keyed()|keyedBy(Note::text)]], false",
    "[[keyedBy(Note::text)|keyed()]], false",
    "[[keyed()|keyedBy(Note::text)]], true",
    "[[keyed().question()|keyedBy(Note::text)]], false",
    "[[keyed().question()|keyedBy(Note::text)]], true",
    "keyedBy((Note it) -> it.text() + [[1|2]]), true"
  })
  void aCallThatWasGivenUpIsSentAgainUnderItsFirstKey(String keys, boolean isCutOff) {
    versions.put("a", "{'text': 'PT5S'}");
    versions.start(
        """
        try {
          flow.call(TELL.%s.within(Duration.parse(flow.read(A).text())), new Note("o1"));
        } catch (CallFailed _) {
          flow.take(B);
        }
        return "paid";
        """
            .formatted(keys));
    if (isCutOff) {
      versions.take("a");
    } else {
      assertThat(versions.migrate(false)).contains("another keyedBy");
    }
    assertThat(versions.migrate(!isCutOff)).isEmpty();

    cluster.failOver();
    cluster.service = _ -> ScriptedCluster.status(200);
    versions.take("a");
    versions.put("a", "{'text': 'PT1H'}");
    assertPaidUnderOneKey();
  }

  private void assertPaidUnderOneKey() {
    assertThat(cluster.result("w")).isEqualTo("paid");
    assertThat(cluster.arrivals.stream().map(it -> it.post().idempotencyKey()).distinct())
        .hasSize(1);
  }
}
