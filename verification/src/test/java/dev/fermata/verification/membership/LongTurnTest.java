package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A workflow does not starve on a busy channel, though one try at it takes some minutes. */
class LongTurnTest {
  private static final ByteString SALE =
      json("{'put':[{'channel':'sales','key':'busy','tuple':{}}]}");

  private final Fleet fleet = Fleet.founded(1, 3, 3, 3);
  private final ClientService clients = fleet.node("n1").lane(1).clientService();
  private int sales;

  @Test
  void aTurnIsRenewedUntilItsWorkflowHasCommitted() {
    var jar = Program.pack(List.of(Surveying.class));
    fleet.<Outcome<Admin.Deployed>>await(then -> fleet.admin("n1").deploy(jar, Map.of(), then));
    fleet.machines.keySet().forEach(node -> fleet.extraDelayMillis.put(node, 40L));
    keepSelling();
    clients.start("w", "survey", json("{'reads':3000}"), "", _ -> {});

    for (int minute = 0; minute < 20; minute++) {
      fleet.scheduler.runFor(60_000);
      if (status().hasEnding()) {
        break;
      }
    }

    assertThat(status().getEnding().getCommitted()).as("it has committed").isTrue();
    assertThat(fleet.<Outcome<Status>>await(then -> clients.transact("last", SALE, then)))
        .as("it leaves no turn behind")
        .isInstanceOf(Outcome.Done.class);
  }

  private void keepSelling() {
    clients.transact("sale-" + ++sales, SALE, _ -> {});
    fleet.scheduler.after(2_000, this::keepSelling);
  }

  private Status status() {
    Outcome<Status> outcome = fleet.await(then -> clients.status("w", 0, then));
    return ((Outcome.Done<Status>) outcome).value();
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
