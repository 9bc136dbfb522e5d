package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More workflows wait for tuples than a shard has room to watch. */
class ManyWaitsTest {
  private static final int WAITS = 1_500;
  private static final Budgets SMALL = Budgets.DEFAULT.withHeapBytes(4 << 20);

  private ScriptedCluster cluster = new ScriptedCluster(1, SMALL);

  @ParameterizedTest
  @ValueSource(strings = {"any", "matching"})
  void eachWakesSoonAfterItsTupleComes(String type) {
    park(type);

    for (int n = WAITS - 1; n > WAITS - 80; n--) {
      start("give", n);
      cluster.pass(Duration.ofSeconds(1));
      assertThat(hasCommitted(type, n)).as("workflow %d has committed", n).isTrue();
    }
  }

  @Test
  void theLastOfACrowdOnOneChannelIsPolled() {
    park("shared");

    for (int n = WAITS - 1; n > WAITS - 4; n--) {
      start("give", n);
      awaitPoll("shared", n);
    }
  }

  @Test
  void oneThatNeedsACounterWakesToo() {
    park("any");
    start("clutter", 600);
    cluster.pass(Duration.ofSeconds(1));
    start("choosy", 0);
    cluster.pass(Duration.ofSeconds(5));

    start("wrap", 0);
    cluster.pass(Duration.ofSeconds(2));

    assertThat(hasCommitted("choosy", 0)).isTrue();
  }

  @Test
  void soDoesOneBehindMoreThanATaskCanCount() {
    park("any");
    start("clutter", 500);
    cluster.pass(Duration.ofSeconds(1));
    for (int n = 0; n < 200; n++) {
      start("choosy", n);
      cluster.pass(Duration.ofMillis(10));
    }
    start("numbered", 1_000);
    cluster.pass(Duration.ofSeconds(100));

    start("plain", 1_000);

    awaitPoll("numbered", 1_000);
  }

  @Test
  void severalHomesWakeTheirsBesideAHotChannel() {
    cluster = new ScriptedCluster(4, SMALL);
    park("shared");
    park("matching");

    for (int n = WAITS - 1; n > WAITS - 40; n--) {
      start("give", n);
      for (int i = 0; i < 20; i++) {
        start("give", 20 * n + i);
        cluster.pass(Duration.ofMillis(50));
      }
      assertThat(hasCommitted("matching", n)).as("workflow %d has committed", n).isTrue();
    }
  }

  private void awaitPoll(String type, int n) {
    for (int seconds = 0; seconds < 70 && !hasCommitted(type, n); seconds++) {
      cluster.pass(Duration.ofSeconds(1));
    }
    assertThat(hasCommitted(type, n)).as("workflow %d has committed", n).isTrue();
  }

  private void park(String type) {
    var jar = Program.pack(List.of(Gifts.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    for (int n = 0; n < WAITS; n++) {
      start(type, n);
      cluster.pass(Duration.ofMillis(10));
    }
    cluster.pass(Duration.ofSeconds(100));
  }

  private void start(String type, int n) {
    var input = ByteString.copyFromUtf8("{\"n\":" + n + "}");
    cluster.<Status>done(
        then -> cluster.lane().clientService().start(idOf(type, n), type, input, "", then));
  }

  private boolean hasCommitted(String type, int n) {
    return cluster.status(idOf(type, n)).getEnding().getCommitted();
  }

  private static String idOf(String type, int n) {
    return "%s-%04d".formatted(type, n);
  }
}

final class Gifts {
  record Gift(int n) {}

  record Box(int n, boolean red, boolean round) {}

  private static final Channels<Gift> GIFTS = Channels.named("gifts", Gift.class);
  private static final Channels<Box> BOXES = Channels.named("boxes", Box.class);

  @Workflow
  static void any(Flow flow, Gift gift) {
    flow.take(GIFTS.at("k" + gift.n()));
  }

  @Workflow
  static void matching(Flow flow, Gift gift) {
    flow.take(GIFTS.at("k" + gift.n()).where(Gift::n, gift.n()));
  }

  @Workflow
  static void shared(Flow flow, Gift gift) {
    flow.take(GIFTS.at("all").where(Gift::n, gift.n()));
  }

  @Workflow
  static void choosy(Flow flow, Gift gift) {
    flow.read(BOXES.at("all").where(Box::red, true).where(Box::round, true));
  }

  @Workflow
  static void numbered(Flow flow, Gift gift) {
    flow.read(BOXES.at("all").where(Box::n, gift.n()));
  }

  @Workflow
  static void plain(Flow flow, Gift gift) {
    flow.put(BOXES.at("all"), new Box(gift.n(), false, false));
  }

  @Workflow
  static void clutter(Flow flow, Gift gift) {
    for (int n = 0; n < gift.n(); n++) {
      flow.put(BOXES.at("all"), new Box(n, true, false));
      flow.put(BOXES.at("all"), new Box(n, false, true));
    }
  }

  @Workflow
  static void wrap(Flow flow, Gift gift) {
    flow.put(BOXES.at("all"), new Box(gift.n(), true, true));
  }

  @Workflow
  static void give(Flow flow, Gift gift) {
    flow.put(GIFTS.at("k" + gift.n()), gift);
    flow.put(GIFTS.at("all"), gift);
  }
}
