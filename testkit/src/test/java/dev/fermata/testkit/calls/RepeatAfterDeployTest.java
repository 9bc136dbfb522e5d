package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RepeatAfterDeployTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(2).deploy(Map.of("shipper", "http://shipper"));

  @Test
  void aRepeatGetsItsOutcomeThoughTheLatestDeployRefusesItsInput() {
    cluster.start("w", "ask", 1);
    assertThat(cluster.result("w")).isEqualTo("answered");
    var jar = Program.pack(List.of(Weighing.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    cluster.pass(Duration.ofSeconds(1));

    assertThat(start("w", 1)).isEqualTo(new Outcome.Done<>(cluster.status("w")));
    assertThat(start("w", 2)).isInstanceOf(Outcome.Refused.class).asString().contains("grams");
    assertThat(start("new", 1)).isInstanceOf(Outcome.Refused.class).asString().contains("grams");
  }

  private Outcome<Status> start(String id, int attempts) {
    var input = ByteString.copyFromUtf8("{\"attempts\":" + attempts + "}");
    return cluster.ask(then -> cluster.lane().clientService().start(id, "ask", input, "", then));
  }
}
