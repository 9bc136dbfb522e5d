package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Reservations that come and go between a take's read and its commit. */
class FleetingReservationsTest {
  private static final int TAKERS = 100;

  private final Bank bank = new Bank();

  @Test
  void aBlockingTakeThatLosesOneRaceAfterAnotherDoesNotAbort() {
    bank.put("stop", "stops", "{'id': 'o1', 'how': ''}", 1);
    bank.cluster.commitMillis = 3;
    var random = new Random(1);
    for (int i = 0; i < 5 * TAKERS; i++) {
      startAfter(random.nextInt(3_000), "hesitate", "h" + i);
    }
    for (int i = 0; i < TAKERS; i++) {
      startAfter(random.nextInt(3_000), "replaceTheStop", "t" + i);
    }
    bank.cluster.pass(Duration.ofSeconds(15));

    for (int i = 0; i < TAKERS; i++) {
      assertThat(bank.cluster.status("t" + i).getEnding()).matches(it -> it.getCommitted());
    }
  }

  private void startAfter(long millis, String type, String id) {
    var input = ByteString.copyFromUtf8("{\"how\":\"\",\"id\":\"" + id + "\"}");
    var client = bank.cluster.lane().clientService();
    bank.cluster.scheduler.after(millis, () -> client.start(id, type, input, "", _ -> {}));
  }
}
