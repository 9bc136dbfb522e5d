package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BadMethodTest {
  static final class Fetching {
    record Ask(String method) {}

    record Empty() {}

    private Fetching() {}

    @Workflow
    public static void fetch(Flow flow, Ask ask) {
      var options = new Operation.Options(ask.method(), Retry.standard(), "", false);
      flow.call(
          new Operation<Empty, Empty>("docs", "doc", Empty.class, true, Duration.ZERO, options),
          new Empty());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET ", "GET /admin", "CONNECT", "É"})
  void aMethodFromTheOptionsConstructorIsCheckedToo(String method) {
    var cluster = new ScriptedCluster(1);
    var jar = Program.pack(List.of(Fetching.class));
    var services = Map.of("docs", "h2c://docs");
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, services, then));
    var input = ByteString.copyFromUtf8("{\"method\":\"" + method + "\"}");
    cluster.<Status>done(then -> cluster.lane().clientService().start("w", "fetch", input, "", then));
    cluster.pass(Duration.ofSeconds(1));

    assertThat(cluster.arrivals).isEmpty();
    assertThat(cluster.status("w").getEnding().getDetail()).contains("is no method");
  }
}
