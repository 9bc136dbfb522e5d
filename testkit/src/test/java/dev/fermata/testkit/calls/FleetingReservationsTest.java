package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Reservations that come and go between a take's read and its commit. */
class FleetingReservationsTest {
  private final Bank bank = new Bank();
  private final Random random = new Random(1);
  private final List<String> reasonsOfTakers = new ArrayList<>();
  private int ids;

  @Test
  void aBlockingTakeThatLosesOneRaceAfterAnotherDoesNotAbort() {
    bank.put("stop", "stops", "{'id': 'o1', 'how': ''}", 1);
    bank.cluster.commitMillis = 3;
    for (int i = 0; i < 12; i++) {
      keepRunning("hesitate", new ArrayList<>());
    }
    keepRunning("replaceTheStop", reasonsOfTakers);
    keepRunning("replaceTheStop", reasonsOfTakers);
    bank.cluster.pass(Duration.ofSeconds(20));

    assertThat(reasonsOfTakers).containsOnly("");
  }

  private void keepRunning(String type, List<String> reasons) {
    var id = "w" + ids++;
    var input = ByteString.copyFromUtf8("{\"how\":\"\",\"id\":\"" + id + "\"}");
    var client = bank.cluster.lane().clientService();
    Consumer<Outcome<Status>> ended =
        outcome -> {
          if (outcome instanceof Outcome.Done<Status>(var status)) {
            reasons.add(status.getEnding().getReason());
          }
          bank.cluster.scheduler.after(random.nextInt(10), () -> keepRunning(type, reasons));
        };
    client.start(id, type, input, "", _ -> client.status(id, 60_000, ended));
  }
}
