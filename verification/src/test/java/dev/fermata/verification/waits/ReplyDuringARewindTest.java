package dev.fermata.verification.waits;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.verification.known.KnownBug;
import dev.fermata.verification.waits.Survey.Text;
import org.junit.jupiter.api.Test;

/** The reply to the second call comes while a rewind has the workflow in its first wait again. */
class ReplyDuringARewindTest {
  @Test
  void theReplyToADeedGoesToTheSecondWait() {
    assertThat(replies(true)).isEqualTo("none yes");
  }

  @Test
  @KnownBug(number = 422, failsWith = "yes none")
  void soDoesTheReplyToAQuestion() {
    assertThat(replies(false)).isEqualTo("none yes");
  }

  private static String replies(boolean withDeeds) {
    var cluster = TestCluster.of(Survey.class);
    var mail = cluster.stub(Survey.MAIL, Text.class).answer(it -> it);
    cluster.put(Survey.PRICES, new Text("old"));
    var run = cluster.start("asksTwice", new Survey.Asking(withDeeds));
    cluster.skip(ofMinutes(11));
    assertThat(mail.requests()).hasSize(2);
    cluster.put(Survey.PRICES, new Text("new"));
    cluster.take(Survey.PRICES, new Text("old"), 1);
    cluster.skip(ofMinutes(1));
    cluster.put(Survey.REPLIES, new Text("yes"));
    cluster.skip(ofMinutes(21));
    return run.result(String.class);
  }
}
