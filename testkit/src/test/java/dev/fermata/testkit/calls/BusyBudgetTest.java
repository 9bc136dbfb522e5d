package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.MessageStatus;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An approved order has two false matches on one budget, which a crowd keeps debiting. */
class BusyBudgetTest {
  private static final int SPENDERS = 20;
  private static final ByteString NOTHING = ByteString.copyFromUtf8("{}");
  private static final ByteString FUNDS =
      ByteString.copyFromUtf8(
          """
          {"put": [{"channel": "budgets", "key": "", "tuple": {"cents": 1000000}}]}""");

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private int spent;

  @Test
  void itCommitsWhileTheCrowdGoesOn() {
    var jar = Program.pack(List.of(BusyBudget.class));
    var clients = cluster.lane().clientService();
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    cluster.<Status>done(then -> clients.transact("funds", FUNDS, then));
    cluster.<Status>done(then -> clients.start("order", "order", NOTHING, "", then));
    cluster.pass(Duration.ofSeconds(1));
    cluster.commitMillis = 5;
    for (int i = 0; i < SPENDERS; i++) {
      keepSpending();
    }
    cluster.pass(Duration.ofSeconds(1));

    cluster.<MessageStatus>done(
        then -> clients.messages().send("order", "yes", "1", NOTHING, 0, then));
    int before = spent;
    cluster.pass(Duration.ofSeconds(10));

    var status = cluster.status("order");
    assertThat(status.getEnding().getCommitted()).as("%d rewinds", status.getRewinds()).isTrue();
    assertThat(spent - before).isGreaterThan(10 * SPENDERS);
  }

  private void keepSpending() {
    var clients = cluster.lane().clientService();
    var id = "spend-" + spent++;
    clients.start(id, "spend", NOTHING, "", _ -> clients.status(id, 60_000, _ -> keepSpending()));
  }
}
