package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChildrenAfterTheAckTest {
  private static final ByteString INPUT = ByteString.copyFromUtf8("{\"text\":\"\"}");

  private final ScriptedCluster cluster = new ScriptedCluster(4);

  @ParameterizedTest
  @ValueSource(strings = {"a long poll", "a poll", "a repeated start"})
  void aClientThatHearsOfACommitFindsItsChild(String request) {
    var jar = Program.pack(List.of(Bulky.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    cluster.commitMillis = 50;

    var parent = start();
    while (!parent.hasEnding()) {
      cluster.scheduler.runFor(1);
      parent =
          switch (request) {
            case "a long poll" ->
                cluster.done(then -> cluster.lane().clientService().status("p", 60_000, then));
            case "a poll" -> cluster.status("p");
            default -> start();
          };
    }

    var child = parent.getEnding().getResult().toStringUtf8().replace("\"", "");
    assertThat(cluster.status(child).getType()).isEqualTo("fetch");
  }

  private Status start() {
    return cluster.done(
        then -> cluster.lane().clientService().start("p", "delegate", INPUT, "", then));
  }
}
