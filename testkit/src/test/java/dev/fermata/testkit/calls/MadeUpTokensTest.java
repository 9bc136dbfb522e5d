package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Party;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.worker.calls.ReplyToken;
import org.junit.jupiter.api.Test;

/** A reply needs no access token, so the names in its reply token must leave nothing behind. */
class MadeUpTokensTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  /** A lane that made queues for these would drop the idle ones of the real namespace. */
  @Test
  void theNamespacesInThemGetNoQueues() {
    var scheduler = cluster.lane().scheduler();
    var real = scheduler.tenant(Namespace.named("real"), Party.CLIENTS);
    for (int i = 0; i < 1_000; i++) {
      var token = tokenOf(Namespace.named("n" + i).stored("w"));
      Outcome<Receipt> outcome =
          cluster.ask(
              then -> cluster.lane().clientService().reply(token, 200, ByteString.EMPTY, then));
      assertThat(outcome)
          .isInstanceOfSatisfying(
              Outcome.Refused.class, it -> assertThat(it.why()).isEqualTo(Outcome.Why.NOT_FOUND));
    }
    assertThat(scheduler.tenant(Namespace.named("real"), Party.CLIENTS)).isSameAs(real);
  }

  @Test
  void aNameThatNoNamespaceCanHaveMakesNoToken() {
    var longest = Namespace.named("n".repeat(Namespace.MAX_NAME_CHARS)).stored("w");
    assertThat(ReplyToken.parse(tokenOf(longest))).isPresent();
    assertThat(ReplyToken.parse(tokenOf(longest.replaceFirst("n", "nn")))).isEmpty();
  }

  private static String tokenOf(String workflow) {
    return new ReplyToken(workflow, ByteString.copyFrom(new byte[16])).text();
  }
}
