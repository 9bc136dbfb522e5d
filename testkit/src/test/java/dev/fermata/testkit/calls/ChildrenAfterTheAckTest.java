package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChildrenAfterTheAckTest {
  private final ScriptedCluster cluster = new ScriptedCluster(4);

  @ParameterizedTest
  @CsvSource({
    "a long poll, 1",
    "a poll, 1",
    "a repeated start, 1",
    "a long poll, 1000",
    "a poll, 1000",
    "a repeated start, 1000"
  })
  void aClientThatHearsOfACommitFindsItsChild(String request, int children) {
    var jar = Program.pack(List.of(Bulky.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    cluster.commitMillis = 50;

    var parent = start(children);
    while (!parent.hasEnding()) {
      cluster.scheduler.runFor(1);
      parent =
          switch (request) {
            case "a long poll" ->
                cluster.done(then -> cluster.lane().clientService().status("p", 60_000, then));
            case "a poll" -> cluster.status("p");
            default -> start(children);
          };
    }

    var child = parent.getEnding().getResult().toStringUtf8().replace("\"", "");
    assertThat(cluster.status(child).getType()).isEqualTo("fetch");
  }

  private Status start(int children) {
    var input = ByteString.copyFromUtf8("{\"text\":\"%d\"}".formatted(children));
    return cluster.done(
        then -> cluster.lane().clientService().start("p", "delegate", input, "", then));
  }
}
