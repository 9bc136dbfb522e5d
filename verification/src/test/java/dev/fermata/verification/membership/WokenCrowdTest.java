package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.MemoryBudget.Use;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import dev.fermata.lane.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One namespace's workflows all wake at once, and there is memory for only a few. */
class WokenCrowdTest {
  private static final int CROWD = 700;
  private static final Namespace BATCH = Namespace.named("batch");
  private static final Namespace SHOP = Namespace.named("shop");
  private static final ByteString SIGN =
      ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"signs\",\"key\":\"k\",\"tuple\":{}}]}");

  private final Fleet fleet = Fleet.founded(1, 3, 1, 3);
  private final Lane lane = fleet.node("n1").lane(0);
  private final List<Namespace> committed = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"ACTIVE_RUNS, 0", "ACTIVE_RUNS, 200000", "ASSIGNED_WORKFLOWS, 0"})
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aWorkflowOfAnotherNamespacePassesThem(Use scarce, int inputBytes) {
    park(BATCH, CROWD, 0);
    park(SHOP, 1, inputBytes);
    for (var node : List.of("n1", "n2", "n3")) {
      fleet.node(node).lane(0).scheduler().memory().open(scarce).add(1L << 40);
    }
    fleet.scheduler.runFor(1_000);

    wake(BATCH);
    wake(SHOP);
    fleet.awaitThat("all have committed", () -> committed.size() == CROWD + 1);

    assertThat(committed.indexOf(SHOP)).isLessThan(CROWD / 10);
  }

  /** The larger crowd has more timers than a home keeps in memory. */
  @ParameterizedTest
  @ValueSource(ints = {3_000, 9_000})
  void aTimerOfAnotherNamespacePassesThem(int crowd) {
    deploy(BATCH);
    deploy(SHOP);
    long due = fleet.scheduler.millis() + 40_000;
    for (int i = 0; i < crowd; i++) {
      sleepUntil(BATCH, i, due);
      fleet.scheduler.runFor(i % 20 == 0 ? 40 : 0);
    }
    sleepUntil(SHOP, 0, due + 100);
    fleet.scheduler.runFor(5_000);
    fleet.machines.keySet().forEach(node -> fleet.extraDelayMillis.put(node, 40L));

    fleet.awaitThat("all have committed", () -> committed.size() == crowd + 1);

    assertThat(committed.indexOf(SHOP)).isLessThan(1_000);
  }

  private void sleepUntil(Namespace namespace, int number, long due) {
    var id = namespace.stored("w" + number);
    var nap = ByteString.copyFromUtf8("{\"millis\":" + (due - fleet.scheduler.millis()) + "}");
    lane.clientService().start(id, namespace.stored("sleep"), nap, "", _ -> follow(id));
  }

  private void deploy(Namespace namespace) {
    var jar = Program.pack(List.of(Signs.class));
    this.<Admin.Deployed>done(
        then ->
            fleet
                .admin("n1")
                .deploy(namespace, jar, ServiceSettings.of(Map.of()), Set.of(), Stamps.NONE, then));
  }

  private void park(Namespace namespace, int workflows, int inputBytes) {
    deploy(namespace);
    for (int i = 0; i < workflows; i++) {
      var id = namespace.stored("w" + i);
      var input = ByteString.copyFromUtf8("{\"padding\":\"%s\"}".formatted("x".repeat(inputBytes)));
      this.<Status>done(
          then -> lane.clientService().start(id, namespace.stored("await"), input, "", then));
      follow(id);
    }
  }

  private void follow(String id) {
    lane.clientService()
        .status(
            id,
            60_000,
            outcome -> {
              if (outcome instanceof Outcome.Done<Status>(var status)
                  && status.getEnding().getCommitted()) {
                committed.add(Namespace.of(id));
              } else {
                follow(id);
              }
            });
  }

  private void wake(Namespace namespace) {
    this.<Status>done(then -> lane.clientService().transact(namespace.stored("sign"), SIGN, then));
  }

  private <T> void done(Consumer<Consumer<Outcome<T>>> request) {
    assertThat(fleet.await(request)).isInstanceOf(Outcome.Done.class);
  }
}
