package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.calls.payroll.Payroll;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A workflow type stays with its Java package, unless a deploy means to move it. */
class TakeoverTest {
  private static final ByteString PAYROLL = Program.pack(List.of(Payroll.class));

  private final ScriptedCluster cluster =
      new ScriptedCluster(1).deploy(Map.of("shipper", "http://shipper"));

  @Test
  void anUnrelatedJarIsRefusedAndChangesNothing() {
    var before = cluster.lane().router().view().getTypesMap();

    assertThat(deploy(PAYROLL, "ship").toString())
        .contains("CONFLICT", Payroll.class.getName(), "--replace order");
    assertThat(cluster.lane().router().view().getTypesMap()).isEqualTo(before);
  }

  @Test
  void oneThatMeansToGetsTheTypeAndThenHoldsItLikewise() {
    assertThat(deploy(PAYROLL, "order")).isInstanceOf(Outcome.Done.class);
    cluster.start("w", "order", 1);

    assertThat(cluster.result("w")).isEqualTo("payroll");
    assertThat(deploy(PAYROLL)).as("a repeat").isInstanceOf(Outcome.Done.class);
    assertThat(deploy(ScriptedCluster.JAR).toString()).contains("CONFLICT", "--replace order");
  }

  @Test
  void aTestThatRedeploysMeansToWhateverThePackage() {
    var kit = TestCluster.of(Shipping.class);
    kit.redeploy(Shipping.class);
    kit.redeploy(Payroll.class);

    assertThat(kit.start("order", new Payroll.Slip(1)).result(String.class)).isEqualTo("payroll");
  }

  private Outcome<Admin.Deployed> deploy(ByteString jar, String... replaced) {
    var outcomes = new ArrayList<Outcome<Admin.Deployed>>();
    var services = ServiceSettings.of(Map.of());
    cluster
        .lane()
        .admin()
        .deploy(Namespace.DEFAULT, jar, services, Set.of(replaced), Stamps.NONE, outcomes::add);
    cluster.pass(Duration.ofSeconds(10));
    return outcomes.getFirst();
  }
}
