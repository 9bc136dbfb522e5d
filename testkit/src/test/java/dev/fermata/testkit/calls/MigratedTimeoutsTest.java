package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Status;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A migrated workflow keeps no reply for which its new code would not have waited. */
class MigratedTimeoutsTest {
  private final Versions versions;

  MigratedTimeoutsTest(@TempDir Path folder) {
    versions = new Versions(folder);
    versions.members =
        """
        static final Mailbox<Nothing, Nothing> DECIDE = Mailbox.of("decide", Nothing.class, Nothing.class);
        static Duration seconds(int seconds) { return Duration.ofSeconds(seconds); }
        """;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "flow.receive(DECIDE, seconds([[999|30]]));",
        "flow.receive(DECIDE[[|, seconds(30)]]);",
        "flow.take(A, seconds([[999|30]]));",
        "flow.fork(b -> b.take(A, seconds([[999|30]]))).join();",
        "flow.call(HOLD.within(seconds([[999|30]])), new Note(\"slow\"));"
      })
  void aTimeoutThatTheReplyHasOutlastedIsRefused(String wait) {
    replyAfterAMinute(wait);

    assertThat(versions.migrate(false)).contains("waits only 30000 ms");
    assertThat(versions.migrate(true)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "flow.receive(DECIDE, seconds([[999|500]]));",
        "flow.receive(DECIDE[[, seconds(999)|]]);",
        "flow.take(A); flow.fork(b -> b.call(TELL.within(seconds([[999|30]])), new Note(\"\"))).join();"
      })
  void oneThatItHasMetMayChange(String wait) {
    replyAfterAMinute(wait);

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.finish()).isEqualTo("new");
  }

  @ParameterizedTest
  @CsvSource({"30, waits only 30000 ms", "100, ''", "200, ''"})
  void anAnswerThatHasLainThroughAPauseNeedsNoShorterTimeout(int seconds, String refusal) {
    versions.start(
        "flow.call(HOLD.within(seconds([[100|%d]])), new Note(\"\")); return \"[[old|new]]\";"
            .formatted(seconds));
    versions.cluster.<Status>done(then -> versions.cluster.lane().clientService().pause("w", then));
    versions.post("{}");
    versions.cluster.pass(Duration.ofHours(1));

    var outcome = versions.migrate(false);
    assertThat(outcome).contains(refusal);
    assertThat(outcome.isEmpty()).isEqualTo(refusal.isEmpty());
  }

  private void replyAfterAMinute(String wait) {
    versions.start(wait + "return hold(flow, \"[[old|new]]\");");
    if (wait.contains("HOLD")) {
      versions.post("{}");
    }
    versions.send("decide", "{}");
    versions.put("a", "{'text': ''}");
  }
}
