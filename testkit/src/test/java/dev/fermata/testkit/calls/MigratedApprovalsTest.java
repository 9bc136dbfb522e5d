package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A count gives a migration no reason to doubt an approval, and none to stretch one. */
class MigratedApprovalsTest {
  private static final String MEMBERS =
      """
      record Order(int number) { Order { [[|%s]] } }
      static final Channel<Order> ORDERS = Channels.named("orders", Order.class).at("");
      static final Mailbox<Nothing, Nothing> DECIDE = Mailbox.of("decide", Nothing.class, Nothing.class);
      """;

  private static final String ASKS =
      "flow.count(ORDERS); var price = flow.read(A); tell(flow, 0); flow.receive(DECIDE);";

  private final Versions versions;

  MigratedApprovalsTest(@TempDir Path folder) {
    versions = new Versions(folder);
    versions.members = MEMBERS.formatted("");
    versions.put("orders", "{'number': 1}");
    versions.put("a", "{'text': '900'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "if (number < 0) throw new IllegalArgumentException();"})
  void toAllowRepeatsIsNoApprovalOfAnotherPrice(String changeToTheCountedRecord) {
    versions.members = MEMBERS.formatted(changeToTheCountedRecord);
    versions.start(ASKS + "flow.sleep(Duration.ofSeconds([[99999|1]])); return price.text();");
    versions.send("decide", "{}");
    versions.put("a", "{'text': '90000'}");
    versions.take("a");

    assertThat(versions.migrate(true)).isEmpty();
    versions.cluster.pass(Duration.ofMinutes(1));
    assertThat(versions.cluster.status("w").getPaused().getReason()).isEqualTo("conflict");
  }

  @Test
  void anApprovedWorkflowGoesOnAlthoughItsCountHasGrown() {
    versions.start(ASKS + "return hold(flow, \"[[old|new]] \" + price.text());");
    versions.send("decide", "{}");
    versions.put("orders", "{'number': 2}");

    assertThat(versions.migrate(false)).isEmpty();
    assertThat(versions.finish()).isEqualTo("new 900");
  }

  @Test
  void aNewLabelLeavesTheNextApprovalValid() {
    versions.start("[[|flow.label(\"kind\", \"lamp\");]]" + ASKS + "return price.text();");

    assertThat(versions.migrate(false)).isEmpty();
    versions.send("decide", "{}");
    assertThat(versions.cluster.result("w")).isEqualTo("900");
    assertThat(versions.cluster.status("w").getRewinds()).isZero();
  }
}
