package dev.fermata.cli.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ClusterTextTest {
  @Test
  void eachReasonToWaitIsToldOnceWithItsGroups() throws IOException {
    var cluster =
        new ObjectMapper()
            .readTree(
                """
                {"shards": [{"id": 0, "waiting": {"n2": "no answer", "n1": "its disk is empty"}},
                            {"id": 1, "waiting": {"n2": "no answer"}}],
                 "sequencer": {"waiting": {"n2": "no answer"}}}
                """);

    assertThat(ClusterText.obstacles(cluster, _ -> true))
        .isEqualTo(
            """
            n1: its disk is empty
              in shard 0
            n2: no answer
              in shard 0, 1, sequencer
            """);
  }
}
