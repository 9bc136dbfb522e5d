package dev.fermata.verification.driver;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fermata.stubs.Clock;
import dev.fermata.stubs.http.Request;
import dev.fermata.stubs.http.Response;
import dev.fermata.verification.history.Event.Query;
import dev.fermata.verification.history.Event.Read;
import dev.fermata.verification.history.Event.Row;
import dev.fermata.verification.history.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Gathers the pages of one snapshot. */
final class Pages {
  private static final int ROWS_A_PAGE = 10_000;
  private static final int SNAPSHOT_EXPIRED = 410;

  private final List<Query> queries;
  private final Function<Request, CompletableFuture<Response>> send;
  private final Clock clock;
  private final ObjectNode asked = Json.object().put("limit", ROWS_A_PAGE);
  private final List<List<Row>> results = new ArrayList<>();

  Pages(List<Query> queries, Function<Request, CompletableFuture<Response>> send, Clock clock) {
    this.queries = queries;
    this.send = send;
    this.clock = clock;
    var list = asked.putArray("queries");
    for (var query : queries) {
      var json = list.addObject().put("channel", query.channel());
      json.set("match", Json.parse(query.match()));
      if (query.key() != null) {
        json.put("key", query.key());
      }
      results.add(new ArrayList<>());
    }
  }

  CompletableFuture<Read> read(long beganAt) {
    var request = nextRequest();
    return send.apply(request).thenCompose(response -> readOn(request, response, beganAt));
  }

  Request nextRequest() {
    return Request.post("/v1/reads", Json.write(asked));
  }

  CompletableFuture<Read> readOn(Request sent, Response response, long beganAt) {
    return response.status() == SNAPSHOT_EXPIRED
        ? new Pages(queries, send, clock).read(beganAt)
        : add(Driver.body(sent, response), beganAt);
  }

  private CompletableFuture<Read> add(JsonNode page, long beganAt) {
    for (int i = 0; i < queries.size(); i++) {
      for (var row : page.path("results").path(i)) {
        var tuple = Json.write(row.path("tuple"));
        results.get(i).add(new Row(row.path("key").asText(), tuple, row.path("count").asLong()));
      }
    }
    if (page.hasNonNull("next")) {
      asked.set("after", page.get("next"));
      return read(beganAt);
    }
    return CompletableFuture.completedFuture(
        new Read(queries, page.path("position").asText(), results, beganAt, clock.now()));
  }
}
