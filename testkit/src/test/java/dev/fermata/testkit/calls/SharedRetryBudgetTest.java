package dev.fermata.testkit.calls;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedRetryBudgetTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @ValueSource(ints = {404, 503})
  void noticesThatFailForEverHoldBackNoOtherCallsOfTheirService(int status) {
    var jar = Program.pack(List.of(Banking.class));
    cluster.<Admin.Deployed>done(
        then -> cluster.lane().admin().deploy(jar, Map.of("bank", "http://bank"), then));
    cluster.service =
        post -> ScriptedCluster.status(post.operation().equals("ended") ? status : 200);
    startMany("tellLater", 200);
    cluster.pass(ofSeconds(90));

    startMany("payAfterCommit", 600);
    cluster.pass(ofSeconds(5));

    assertThat(cluster.arrivals.stream().filter(it -> it.post().operation().equals("pay")).count())
        .isEqualTo(600);
  }

  private void startMany(String type, int count) {
    for (int i = 0; i < count; i++) {
      var id = type + i;
      var input = ByteString.copyFromUtf8("{\"id\":\"%s\",\"how\":\"keyed\"}".formatted(id));
      cluster.<Status>done(then -> cluster.lane().clientService().start(id, type, input, "", then));
    }
  }
}
