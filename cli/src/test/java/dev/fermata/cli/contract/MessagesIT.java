package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static dev.fermata.cli.contract.Tally.ADD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.cli.contract.Tally.Amount;
import dev.fermata.cli.contract.Tally.Remark;
import dev.fermata.client.Client;
import dev.fermata.client.RefusedException;
import dev.fermata.core.workflow.Mail;
import dev.fermata.core.workflow.Program;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Messages over HTTP, through the Java client and from a shell. */
@ExtendWith(Rig.Shared.class)
class MessagesIT {
  private static final String SEND = "PUT /v1/workflows/{id}/mailboxes/{mailbox}/{messageId}";

  private final Rig rig;
  private final OpenApi api;
  @AutoClose private final Client client;

  MessagesIT(Rig rig) throws IOException {
    this.rig = rig;
    api = new OpenApi(rig.http.get("/openapi.yaml").raw().body());
    client = Client.of(rig.cluster.urls());
    client.admin().deploy(Program.pack(List.of(Tally.class)).toByteArray(), Map.of());
  }

  @Test
  void eachStatusMeansWhatTheManualSays() {
    client.start("a/b", "tally", new Amount(1));

    assertThat(put("add/m%2F1?wait=60s", "{'amount': 2}").is(200))
        .isEqualTo(Http.json("{'amount': 3}"));
    assertThat(put("add/m%2F1", "{ 'amount': 2.0 }").is(200)).isEqualTo(Http.json("{'amount': 3}"));
    put("add/m%2F1", "{'amount': 5}").isProblem(409);
    assertThat(put("add/2?wait=60s", "{'amount': -1}").isProblem(422))
        .isEqualTo("It only \"adds\".");
    assertThat(put("remarks/1?wait=50ms", "{'text': ''}").is(202))
        .isEqualTo(Http.json("{'read': false}"));

    assertThat(put("add/3", "{'amount': 'two'}").isProblem(400)).contains("amount");
    assertThat(put("subtract/3", "{}").isProblem(400)).contains("[add, remarks]");
    for (var bad : List.of("", "{", "null", "[]", "{'amount': 1, 'more': 1}")) {
      put("add/3", bad).isProblem(400);
    }
    put("add/%00", "{'amount': 1}").isProblem(400);
    put("remarks/2", "{'text': '" + "x".repeat(Mail.MAX_MESSAGE_BYTES) + "'}").isProblem(400);
    rig.http.put("/v1/workflows/nobody/mailboxes/add/1", "{'amount': 1}").isProblem(404);

    assertThat(put("add/3?wait=60s", "{'amount': 0}").isProblem(410)).contains("has read");
    assertThat(put("remarks/1", "{'text': ''}").isProblem(410)).contains("without reading");
    assertThat(put("add/4", "{'amount': 1}").isProblem(410)).contains("not recorded");
    put("add/m%2F1", "{'amount': 2}").is(200);
    assertThat(client.result("a/b", Amount.class)).isEqualTo(new Amount(3));
    api.checkResponse("GET /v1/inspections/{id}", rig.http.get("/v1/inspections/a%2Fb"));
  }

  @Test
  void concurrentMessagesAreEachTakenOnce() {
    client.start("crowd", "tally", new Amount(0));
    var replies =
        IntStream.range(0, 100)
            .mapToObj(i -> client.async().ask("crowd", ADD, "m" + i / 2, new Amount(1)))
            .toList();

    assertThat(replies.stream().map(it -> it.join().amount()).sorted())
        .containsExactlyElementsOf(IntStream.range(0, 100).mapToObj(i -> 1 + i / 2).toList());
    assertThatThrownBy(() -> client.ask("crowd", ADD, "less", new Amount(-1)))
        .isInstanceOfSatisfying(
            RefusedException.class, it -> assertThat(it.status()).isEqualTo(422))
        .hasMessage("It only \"adds\".");
    assertThat(client.ask("crowd", Tally.REMARKS, "1", new Remark(""), Duration.ZERO)).isEmpty();
    assertThat(
            rig.cluster.urls().stream()
                .map(
                    url ->
                        new Http(List.of(url), HttpClient.Version.HTTP_1_1)
                            .get("/metrics")
                            .raw()
                            .body()))
        .anyMatch(it -> it.contains("fermata_messages_total{event=\"replied\",type=\"tally\"}"));
    client.cancel("crowd");
  }

  @Test
  void aShellSendsAndShowsThem() {
    client.start("shell", "tally", new Amount(1));

    assertThat(send("up", "{\"amount\": 2}").succeeds()).contains("{\"amount\":3}");
    assertThat(send("down", "{\"amount\": -2}").fails()).contains("refuses it: It only");
    assertThat(fermata("show", "shell", "--cluster", rig.url()).succeeds())
        .containsPattern("add +up +replied +\\{\"amount\":2} +\\{\"amount\":3}")
        .contains("a message in add");
    client.cancel("shell");
  }

  private Cli send(String id, String body) {
    return fermata(
        "send", "shell", "add", body, "--id", id, "--wait", "60s", "--cluster", rig.url());
  }

  private Http.Response put(String rest, String body) {
    var response = rig.http.put("/v1/workflows/a%2Fb/mailboxes/" + rest, body);
    api.checkResponse(SEND, response);
    return response;
  }
}
