package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.calls.Bulky.Text;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The kit refuses what a node's HTTP layer would. */
class LimitsOfNodesTest {
  private static final Text SMALL = new Text("abc");
  private static final Text LARGE = new Text("x".repeat(1 << 20));

  private final TestCluster cluster = TestCluster.of(Bulky.class);
  private final Stub<Text, Text> shop = cluster.stub(Bulky.FETCH, Text.class);

  @Test
  void anOversizedResponseIsUnreadable() {
    shop.answer(_ -> LARGE);

    assertThat(cluster.start("fetch", SMALL).result(String.class)).startsWith("UNREADABLE");
  }

  @Test
  void anOversizedPostIsRefusedAndItsCallWaits() {
    var run = cluster.start("fetch", SMALL);
    var call = shop.next();

    assertThat(call.answer(LARGE)).isFalse();
    assertThat(call.answer(SMALL)).isTrue();
    assertThat(run.result(String.class)).isEqualTo("3 letters");
  }

  @Test
  void soIsAnOversizedInput() {
    assertThatThrownBy(() -> cluster.start("fetch", LARGE)).hasMessageContaining("1 MiB");
  }

  @Test
  void cookiesAreDropped() {
    shop.failWith(400, Map.of("Set-Cookie", "a=b"), "", 1);

    assertThat(cluster.start("fetch", SMALL).result(String.class))
        .isEqualTo("REFUSED without a cookie");
  }
}
