package dev.fermata.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The routes of workers that pull. {@code PullTest} has the protocol. */
@ExtendWith(Rig.Shared.class)
class PullIT {
  private static final String CLAIMS = "/v1/services/printer/claims/";

  private final Rig rig;

  PullIT(Rig rig) throws IOException {
    this.rig = rig;
    rig.deployPulled();
  }

  @Test
  void aCallFailsOnceIsAcceptedAndIsAnswered() {
    start("pulled");
    var first = claim("pulled-1");
    var reply = "/v1/replies/" + first.path("token").asText();
    assertThat(first.path("body")).isEqualTo(Http.json("{'text': 'pulled'}"));
    assertThat(claim("pulled-1")).isEqualTo(first);
    rig.http.post(reply + "/heartbeat?" + leaseOf(first), "").is(200);
    rig.http.post(reply + "?status=503&" + leaseOf(first), "out of paper").is(200);
    rig.http.post(reply + "/heartbeat?" + leaseOf(first), "").isProblem(410);

    var second = claim("pulled-2");
    assertThat(second.path("attempt").asInt()).isEqualTo(2);
    assertThat(second.path("key")).isEqualTo(first.path("key"));
    rig.http.post(reply + "?status=202", "").isProblem(400);
    rig.http.post(reply + "?status=202&" + leaseOf(second), "").is(200);
    rig.http.post(reply, "{'text': 'printed'}").is(200);
    assertThat(rig.http.ending("pulled").at("/result/text").asText()).isEqualTo("printed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1 | 10.50       | text/plain       | '\"10.50\"'",
        "2 | \uFEFF[1.0] | text/plain       | '\"\uFEFF[1.0]\"'",
        "3 | \uFEFF[1.0] | application/json | [1.0]",
        "4 | [1,         | application/json | null",
      })
  void aRequestIsTextOrJsonByItsDeclaredType(int number, String text, String type, String body) {
    var id = "upload-" + number;
    var start = "{'type': 'upload', 'input': {'text': '%s', 'type': '%s'}}".formatted(text, type);
    rig.http.put("/v1/workflows/" + id, start).is(202);
    var call = claim(id);

    assertThat(call.path("text").asText()).isEqualTo(text);
    assertThat(call.path("body")).isEqualTo(Http.json(body));
    var batch = "{'replies': [{'token': '%s', 'body': {'b': 1.0e2, 'a': '}'}}]}";
    rig.http.post("/v1/replies", batch.formatted(call.path("token").asText())).is(200);
    assertThat(rig.http.ending(id).at("/result/text").asText())
        .isEqualTo("{\"b\": 1.0e2, \"a\": \"}\"}");
  }

  @Test
  void eachReplyOfABatchIsJudgedAloneAndInItsOrder() {
    start("batched");
    var batch =
        """
        {'replies': [
          {'token': '%1$s', 'text': 'half \\ud83d'},
          {'token': '%1$s', 'body': {'text': 'half \\ud83d'}},
          {'token': '%1$s', 'body': {'text': 'first', 'unread': 'half \\ud83d', 'unread': 2}},
          {'token': '%1$s', 'status': 500, 'body': {}}]}"""
            .formatted(claim("batched").path("token").asText());

    var results = rig.http.post("/v1/replies", batch).is(200).path("results");
    assertThat(results.findValuesAsText("status")).startsWith("400", "400", "200");
    assertThat(results.findValuesAsText("repeat")).containsOnlyOnce("false").startsWith("false");
    assertThat(rig.http.ending("batched").at("/result/text").asText()).isEqualTo("first");
  }

  @Test
  void aClaimWhoseConnectionHasClosedLeasesNothing() throws IOException {
    var node = URI.create(rig.url());
    try (var socket = new Socket(node.getHost(), node.getPort())) {
      var head = "PUT %sleft?wait=60s&lease=1h HTTP/1.1\r\nHost: %s\r\nContent-Length: 0\r\n\r\n";
      var request = head.formatted(CLAIMS, node.getAuthority());
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      assertThat(rig.http.put(CLAIMS + "nothing", "").is(200).path("calls")).isEmpty();
    }
    start("after-a-close");

    var call = claim("stayed");
    assertThat(call.path("attempt").asInt()).isEqualTo(1);
    rig.http.post("/v1/replies/" + call.path("token").asText(), "{'text': 'x'}").is(200);
  }

  @ParameterizedTest
  @CsvSource({
    "printer/claims/c?limit=0,    400, 'limit'",
    "printer/claims/c?limit=ten,  400, 'limit'",
    "printer/claims/c?lease=1ms,  400, 'lease'",
    "printer/claims/c?lease=soon, 400, 'lease'",
    "nobody/claims/c,             404, nobody=pull",
    "credit/claims/c,             409, credit=pull",
  })
  void aBadClaimIsToldWhy(String path, int status, String detail) {
    assertThat(rig.http.put("/v1/services/" + path, "").isProblem(status)).contains(detail);
  }

  private void start(String id) {
    var body = "{'type': 'print', 'input': {'text': '%s'}}".formatted(id);
    rig.http.put("/v1/workflows/" + id, body).is(202);
  }

  private JsonNode claim(String id) {
    var calls = rig.http.put(CLAIMS + id + "?wait=30s&limit=10", "").is(200).path("calls");
    assertThat(calls).hasSize(1);
    return calls.get(0);
  }

  private static String leaseOf(JsonNode call) {
    return "lease=" + call.path("lease").asText();
  }
}
