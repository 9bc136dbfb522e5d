package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** More workflows wait on one channel than its shard has room to watch. */
class UnwatchedWaitsTest {
  private static final int WAITS = 1_500;
  private static final Budgets SMALL = Budgets.DEFAULT.withHeapBytes(4 << 20);

  private final SoloCluster cluster =
      new SoloCluster(1, 1, it -> it.withBudgets(SMALL), _ -> (_, _) -> {});

  @Test
  @KnownBug(number = 1435, failsWith = "has woken")
  void eachWakesSoonAfterItsTupleComes() {
    var jar = Program.pack(List.of(Stalls.class));
    var services = Map.of("bank", "http://bank", "ledger", "http://ledger", "boss", "http://boss");
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, services, then));
    for (int seat = 0; seat < WAITS; seat++) {
      start("awaitsSeat", seat);
      cluster.scheduler().runFor(10);
    }
    cluster.scheduler().runFor(100_000);

    for (int seat = WAITS - 1; seat > 0; seat -= 100) {
      start("freesSeat", seat);
      cluster.scheduler().runFor(2_000);
      assertThat(start("awaitsSeat", seat).hasEnding()).as("%d has woken", seat).isTrue();
    }
  }

  /** A repeat gives the workflow's status. */
  private Status start(String type, int seat) {
    var input = ByteString.copyFromUtf8("{\"value\":" + seat + "}");
    var clients = cluster.lane().clientService();
    return cluster.done(then -> clients.start(type + seat, type, input, "", then));
  }
}
