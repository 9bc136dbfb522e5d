package dev.fermata.verification.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Groups;
import dev.fermata.stubs.http.Homes;
import dev.fermata.stubs.http.Response;
import java.net.URI;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class HomesTest {
  private static final List<URI> NODES =
      List.of(URI.create("http://b:7100"), URI.create("http://a:7100"));

  @Test
  void aClientFindsTheLeaderOfTheShardThatTheClusterWouldChoose() {
    var layout =
        """
        {"nodes": [{"id": "n1", "http": "http://a:7100"}, {"id": "n2", "http": "http://b:7100"},
                   {"id": "n3", "http": "http://unlisted:7100"}],
         "shards": [{"leader": "n1"}, {"leader": "n2"}, {"leader": "n3"}, {"leader": null}]}""";
    var homes = Homes.of(new Response(200, layout), NODES);
    var byShard =
        List.of(OptionalInt.of(1), OptionalInt.of(0), OptionalInt.empty(), OptionalInt.empty());

    for (int i = 0; i < 1_000; i++) {
      var id = "pö-" + i;
      assertThat(homes.nodeFor(id)).isEqualTo(byShard.get(Groups.shardOf(id, 4)));
    }
  }

  @Test
  void aRefusalLeavesEveryHomeUnknown() {
    for (var body : List.of("", "<html>", "{\"status\": 401}")) {
      assertThat(Homes.of(new Response(401, body), NODES).nodeFor("po-1")).isEmpty();
    }
  }
}
