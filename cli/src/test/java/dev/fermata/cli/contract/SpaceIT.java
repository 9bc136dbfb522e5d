package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Http.json;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.client.Transaction;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The contract's transactions and reads, and what a cluster says of itself. */
@ExtendWith(Rig.Shared.class)
class SpaceIT {
  private final Rig rig;
  private final Http http;

  SpaceIT(Rig rig) {
    this.rig = rig;
    this.http = rig.http;
  }

  @Test
  void aTransactionHappensOnceHoweverOftenItIsSent() {
    var put = "{'put': [{'channel': 'once', 'key': 'k', 'tuple': {'a': 1}, 'count': 3}]}";
    var first = http.transact("once-put", put);
    assertThat(first.path("state").asText()).isEqualTo("committed");
    assertThat(http.transact("once-put", put)).isEqualTo(first);
    assertThat(http.get("/v1/workflows/once-put").is(200)).isEqualTo(first);
    http.put("/v1/transactions/once-put", put.replace("3", "4")).isProblem(409);

    var read = http.read("{'channel': 'once'}");
    assertThat(read.path("results"))
        .isEqualTo(json("[[{'key': 'k', 'tuple': {'a': 1}, 'count': 3}]]"));
    assertThat(read.path("next").isNull()).isTrue();
  }

  @Test
  void aTakeThatCannotBeMetUndoesTheRest() {
    http.transact("few", "{'put': [{'channel': 'few', 'key': 'a', 'tuple': {}, 'count': 2}]}");
    var move =
        """
        {'take': [{'channel': 'few', 'key': 'a', 'match': {}, 'count': %d}],
         'put': [{'channel': 'few', 'key': 'b', 'tuple': {}}]}""";
    var refused = http.transact("few-3", move.formatted(3));
    assertThat(refused.path("state").asText()).isEqualTo("aborted");
    assertThat(refused.path("reason").asText()).isEqualTo("no-match");
    assertThat(http.read("{'channel': 'few'}").findValuesAsText("key")).containsExactly("a");

    var moved = http.transact("few-2", move.formatted(2));
    assertThat(moved.path("position").asText()).isGreaterThan(refused.path("position").asText());
    assertThat(http.read("{'channel': 'few'}").path("results"))
        .as("no row has a count of 0")
        .isEqualTo(json("[[{'key': 'b', 'tuple': {}, 'count': 1}]]"));
  }

  @Test
  void aMatchListsFieldsThatMustBeEqual() {
    http.transact(
        "fruit",
        """
        {'put': [{'channel': 'fruit', 'key': 'a', 'tuple': {'colour': 'red', 'n': 1}},
                 {'channel': 'fruit', 'key': 'a', 'tuple': {'n': 1.0, 'colour': 'red'}},
                 {'channel': 'fruit', 'key': 'a', 'tuple': {'colour': 'grün'}},
                 {'channel': 'fruit', 'key': 'b', 'tuple': {'colour': 'red'}}]}""");
    var results =
        http.read(
                """
                {'channel': 'fruit', 'key': 'a', 'match': {'colour': 'red'}},
                {'channel': 'fruit', 'match': {'colour': 'red'}},
                {'channel': 'fruit', 'key': 'a'}, {'channel': 'fruit', 'key': 'c'}""")
            .path("results");
    assertThat(results).extracting(JsonNode::size).containsExactly(1, 2, 2, 0);
    assertThat(results.at("/0/0/count").asInt()).isEqualTo(2);
    assertThat(results.get(2).findValuesAsText("colour")).contains("grün");
  }

  @Test
  void aNumberKeepsItsScaleAndIsEqualByItsValue() {
    var put = "{'put': [{'channel': 'prices', 'key': 'a', 'tuple': {'price': %s}}]}";
    http.transact("priced", put.formatted("10.50"));
    http.transact("priced", put.formatted("10.5")); // The same transaction again.

    var read = "{'queries': [{'channel': 'prices', 'key': 'a', 'match': {'price': 10.5}}]}";
    assertThat(http.post("/v1/reads", read).raw().body())
        .contains("\"tuple\":{\"price\":10.50},\"count\":1}");
  }

  @Test
  void thePagesOfAReadAreOneSnapshot() {
    var puts =
        IntStream.range(0, 25)
            .mapToObj("{'channel': 'paged', 'key': 'k%d', 'tuple': {}}"::formatted)
            .collect(joining(",", "{'put': [", "]}"));
    http.transact("paged", puts);
    var read = "{'queries': [{'channel': 'paged'}], 'limit': 10, 'after': %s}";
    var pages = new ArrayList<JsonNode>();
    pages.add(http.post("/v1/reads", read.formatted("null")).is(200));
    http.transact("paged-again", puts);
    while (pages.getLast().hasNonNull("next")) {
      pages.add(http.post("/v1/reads", read.formatted(pages.getLast().path("next"))).is(200));
    }
    assertThat(pages).allMatch(page -> page.at("/results/0").size() <= 10);
    assertThat(pages)
        .extracting(page -> page.path("position"))
        .containsOnly(pages.getFirst().path("position"));
    assertThat(pages).flatExtracting(page -> page.findValuesAsText("count")).containsOnly("1");
    assertThat(pages)
        .flatExtracting(page -> page.findValuesAsText("key"))
        .hasSize(25)
        .doesNotHaveDuplicates();
  }

  @Test
  void anIdMayHoldAnyCharacterThatIsPercentEncoded() {
    var id = "a/b c+ü?%";
    try (var client = Client.of(rig.cluster.urls())) {
      var status = client.transact(id, new Transaction().put("odd", id, Map.of(), 1L << 53));
      assertThat(status.id()).isEqualTo(id);
      assertThat(client.read(Query.of("odd", id)).count(0)).isEqualTo(1L << 53);
    }
    assertThat(http.ending("a%2Fb%20c+%C3%BC%3F%25").path("id").asText()).isEqualTo(id);
  }

  @Test
  void theClusterListsItsNodesShardsAndLeaders() {
    var cluster = http.get("/v1/cluster").is(200);
    assertThat(cluster.path("nodes").findValuesAsText("http")).isEqualTo(rig.cluster.urls());
    assertThat(cluster.path("nodes").findValuesAsText("up")).containsOnly("true");
    assertThat(cluster.path("shards").findValuesAsText("id")).containsExactly("0", "1", "2", "3");
    assertThat(cluster.findValues("committing")).hasSize(4).allMatch(JsonNode::isInt);
    assertThat(cluster.findValues("leader")).hasSize(5);
    assertThat(cluster.findValues("replicas")).hasSize(5).allMatch(nodes -> nodes.size() == 3);
  }

  @Test
  void placementDependsOnTheKeyAlone() {
    var shard = http.get("/v1/placement?key=i7").is(200);
    assertThat(shard.path("shard").asInt(-1)).isBetween(0, 3);
    assertThat(http.get("/v1/placement?key=%697").is(200)).isEqualTo(shard);
    assertThat(http.get("/v1/placement?workflow=i7").is(200).has("shard")).isTrue();
  }

  @Test
  void everyNodeHasProbesAndMetrics() {
    for (var _ : rig.cluster.urls()) {
      http.get("/health/live").is(200);
    }
    for (var _ : rig.cluster.urls()) {
      http.get("/health/ready").is(200);
    }
    assertThat(http.get("/metrics").raw().body())
        .contains(
            "fermata_http_requests_seconds_count{", "fermata_lane_lag_seconds{", "jvm_memory");
  }

  @Test
  void http2NeedsNoUpgrade() {
    var vertx = Vertx.vertx();
    try {
      var options =
          new HttpClientOptions()
              .setProtocolVersion(HttpVersion.HTTP_2)
              .setHttp2ClearTextUpgrade(false);
      var client = vertx.createHttpClient(options);
      var version =
          client
              .request(new RequestOptions().setAbsoluteURI(rig.url() + "/v1/cluster"))
              .compose(HttpClientRequest::send)
              .map(HttpClientResponse::version);
      assertThat(version.await()).isEqualTo(HttpVersion.HTTP_2);
      client.close().await();
    } finally {
      vertx.close().await();
    }
  }
}
