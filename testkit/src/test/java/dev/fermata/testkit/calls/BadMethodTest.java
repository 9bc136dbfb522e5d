package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BadMethodTest {
  @ParameterizedTest
  @ValueSource(strings = {"GET ", "GET /admin", "CONNECT", "É"})
  void aMethodFromTheOptionsConstructorIsCheckedToo(String method) {
    var cluster = new ScriptedCluster(1);
    var jar = Program.pack(List.of(Fetching.class));
    var services = Map.of("docs", "h2c://docs");
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, services, then));
    var input = ByteString.copyFromUtf8("{\"method\":\"" + method + "\"}");
    cluster.<Status>done(
        then -> cluster.lane().clientService().start("w", "fetch", input, "", then));
    cluster.pass(Duration.ofSeconds(1));

    assertThat(cluster.arrivals).isEmpty();
    assertThat(cluster.status("w").getEnding().getDetail()).contains("is no method");
  }
}
