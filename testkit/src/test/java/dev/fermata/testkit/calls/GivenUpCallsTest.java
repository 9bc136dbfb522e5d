package dev.fermata.testkit.calls;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests to a service that hangs. */
class GivenUpCallsTest {
  private static final int HEAP_BYTES = 32 << 20;

  private final ScriptedCluster cluster =
      new ScriptedCluster(1, Budgets.DEFAULT.withHeapBytes(HEAP_BYTES))
          .deploy(Map.of("shipper", "http://shipper"));

  GivenUpCallsTest() {
    cluster.latencyMillis = ofHours(1).toMillis();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ship", "ask"})
  void aCancelledCallIsTakenBackAndNoOther(String type) {
    start("cancelled", type);
    start("wanted", type);
    cancel("cancelled");
    cluster.pass(ofSeconds(2));
    assertThat(takenBack()).isOne();

    cluster.failOver();
    cluster.pass(ofSeconds(600));
    assertThat(takenBack()).isOne();
    cancel("wanted");
    cluster.pass(ofSeconds(17));
    assertThat(takenBack()).isEqualTo(2);
  }

  @Test
  void soIsOneWhoseAnswerWasPosted() {
    start("w", "ship");
    var token = cluster.arrivals.getFirst().post().replyToken();
    var answer = ByteString.copyFromUtf8("{}");
    cluster.<Receipt>done(then -> cluster.lane().clientService().reply(token, 200, answer, then));
    cluster.pass(ofSeconds(2));
    assertThat(takenBack()).isOne();
  }

  @Test
  void aCallThatOwesANoticeWaitsAWhileForItsAcceptance() {
    start("w", "askBriefly");
    cancel("w");
    cluster.pass(ofSeconds(50));
    assertThat(takenBack()).isZero();
    cluster.pass(ofSeconds(20));
    assertThat(takenBack()).isOne();
  }

  @Test
  void butOnlySoManyDo() {
    for (int i = 0; i < 300; i++) {
      start("w" + i, "askBriefly");
      cancel("w" + i);
    }
    cluster.pass(ofSeconds(2));
    assertThat(takenBack()).isEqualTo(300 - 256);
  }

  @Test
  void smallCallsWaitOnDiskOnceTheirShareIsSpent() {
    cluster.latencyMillis = 60_000;
    int count = 1_000;
    for (int i = 0; i < count; i++) {
      cluster.start("w" + i, "ship", 1);
    }
    for (int i = 0; i < count; i++) {
      while (!cluster.status("w" + i).hasEnding()) {
        cluster.pass(ofSeconds(10));
      }
      assertThat(cluster.result("w" + i)).isEqualTo("answered");
    }
    var memory = cluster.lane().scheduler().memory();
    long ceiling = memory.ceiling(MemoryBudget.Use.REQUESTS_IN_FLIGHT);
    assertThat(cluster.maxInFlight * 3_000L).isBetween(ceiling / 4, ceiling);
    assertThat(memory.used(MemoryBudget.Use.REQUESTS_IN_FLIGHT)).isZero();
  }

  private void start(String id, String type) {
    cluster.start(id, type, 1);
    cluster.scheduler.runFor(50);
  }

  private void cancel(String id) {
    cluster.<Status>done(then -> cluster.lane().clientService().cancel(id, then));
  }

  private long takenBack() {
    return cluster.arrivals.stream().filter(it -> it.post().takenBack().getAsBoolean()).count();
  }
}
