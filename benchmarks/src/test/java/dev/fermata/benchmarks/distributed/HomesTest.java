package dev.fermata.benchmarks.distributed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.client.Homes;
import dev.fermata.client.json.JsonValues;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.worker.calls.ReplyToken;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomesTest {
  @Test
  void aClientFindsTheLeaderOfTheShardThatTheClusterWouldChoose() {
    var homes =
        homes(
            """
            {"nodes": [{"id": "n1", "http": "http://a:7100"}, {"id": "n2", "http": "http://b:7100"}],
             "shards": [{"leader": "n1"}, {"leader": "n2"}, {"leader": "n3"}, {"leader": null}]}""");
    var byShard =
        List.of(
            Optional.of("http://a:7100"),
            Optional.of("http://b:7100"),
            Optional.empty(),
            Optional.empty());

    for (int i = 0; i < 1_000; i++) {
      var id = "pö-" + i;
      assertThat(homes.leaderUrl(id)).isEqualTo(byShard.get(Groups.shardOf(id, 4)));
    }
  }

  @Test
  void itDoesSoAtEveryStepOfResharding() {
    for (int initial : new int[] {1, 3, 8}) {
      for (int count = initial; count <= 70; count++) {
        var names = IntStream.range(0, count).mapToObj(Integer::toString).toList();
        var cluster =
            Map.of(
                "initialShards", initial,
                "nodes", names.stream().map(name -> Map.of("id", name, "http", name)).toList(),
                "shards", names.stream().map(name -> Map.of("leader", name)).toList());
        var homes = Homes.of(JsonValues.toJson(cluster));
        var map = new ShardMap(initial, count);
        for (int i = 0; i < 300; i++) {
          assertThat(homes.leaderUrl("po-" + i)).contains(names.get(map.shardOf("po-" + i)));
        }
      }
    }
  }

  @Test
  void aRefusalLeavesEveryHomeUnknown() {
    for (var body :
        List.of("[]", "{\"status\": 401}", "{\"initialShards\": 9, \"shards\": [{}]}")) {
      assertThat(homes(body).leaderUrl("po-1")).isEmpty();
    }
  }

  @Test
  void aReplyTokenNamesItsWorkflow() {
    var token = new ReplyToken("pö 5%", ByteString.copyFrom(new byte[16]));
    assertThat(Homes.workflowOf(token.text())).hasValue("pö 5%");
    assertThat(Homes.workflowOf("no token")).isEmpty();
  }

  private static Homes homes(String cluster) {
    return Homes.of(JsonValues.parse(cluster.getBytes(UTF_8)));
  }
}
