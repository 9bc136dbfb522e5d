package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static dev.fermata.cli.contract.Rig.purchase;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.node.transport.Address;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bad input gets a clear error, changes nothing, and harms no other request. */
@ExtendWith(Rig.Shared.class)
class BadInputIT {
  private final Rig rig;
  private final Http http;

  BadInputIT(Rig rig) {
    this.rig = rig;
    this.http = rig.http;
  }

  @AfterEach
  void nothingHasChangedAndEveryNodeStillAnswers() {
    for (var _ : rig.cluster.urls()) {
      http.get("/v1/workflows/bad").isProblem(404);
    }
    assertThat(http.read("{'channel': 'bad'}").at("/results/0")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "{", "[]", "null", "{} {}", "{'a': 1, 'a': 2}", "{'x': 1e999999999}", "\0"})
  void malformedJson(String body) {
    http.put("/v1/workflows/bad", body).isProblem(400);
    http.put("/v1/transactions/bad", body).isProblem(400);
    http.post("/v1/reads", body).isProblem(400);
  }

  @Test
  void jsonNestedWithoutEnd() {
    http.put("/v1/transactions/bad", "[".repeat(500_000)).isProblem(400);
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void oversizedJson(HttpClient.Version version) {
    var one = new Http(List.of(rig.url()), version);
    var read = "{'queries': [{'channel': 'bad'}]}";
    var largest = read + " ".repeat((1 << 20) - read.length());
    one.post("/v1/reads", largest).is(200);
    one.post("/v1/reads", largest + " ").isProblem(413);
    one.put("/v1/workflows/bad", " ".repeat(20 << 20)).isProblem(413);
    one.post("/v1/reads", read).is(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"fermata.triggers", "fermata.triggers.state"})
  void aChangeToTheChannelsThatHoldTriggers(String channel) {
    var where = "'channel': '" + channel + "', 'key': ''";
    http.put("/v1/transactions/bad", "{'put': [{" + where + ", 'tuple': {}}]}").isProblem(400);
    http.put("/v1/transactions/bad", "{'take': [{" + where + "}]}").isProblem(400);
    var asWorkflow = "{'type': 'transaction', 'input': {'take': [{" + where + "}]}}";
    http.put("/v1/workflows/bad", asWorkflow).isProblem(400);
  }

  @Test
  void anUnknownType() {
    var detail = http.put("/v1/workflows/bad", "{'type': 'barter', 'input': {}}").isProblem(400);
    assertThat(detail).contains("barter", "purchase");
    http.put("/v1/workflows/bad", "{'type': 7, 'input': {}}").isProblem(400);
    http.put("/v1/workflows/bad", "{'type': '', 'input': {}}").isProblem(400);
  }

  @Test
  void inputThatDoesNotFitItsType() {
    http.put("/v1/workflows/bad", "{'type': 'purchase'}").isProblem(400);
    http.put("/v1/workflows/bad", "{'type': 'purchase', 'input': {}}").isProblem(400);
    http.put("/v1/workflows/bad", "{'type': 'purchase', 'input': [1]}").isProblem(400);
    for (var quantity : List.of("'two'", "-2", "2.5", "1e30", "null")) {
      var body = purchase("bad").replace("'quantity': 2", "'quantity': " + quantity);
      assertThat(http.put("/v1/workflows/bad", body).isProblem(400))
          .containsIgnoringCase("quantity");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1", "0", "1.5", "'1'", "9007199254740993", "18446744073709551617"})
  void aCountOutOfRange(String count) {
    var operation = "{'%s': [{'channel': 'bad', 'key': 'k', '%s': {}, 'count': " + count + "}]}";
    http.put("/v1/transactions/bad", operation.formatted("put", "tuple")).isProblem(400);
    http.put("/v1/transactions/bad", operation.formatted("take", "match")).isProblem(400);
  }

  @Test
  void aSumThatWouldOverflowIsAborted() {
    var put = "{'put': [{'channel': 'full', 'key': 'k', 'tuple': {}, 'count': 9007199254740992}]}";
    http.transact("full-1", put);
    assertThat(http.transact("full-2", put).path("state").asText()).isEqualTo("aborted");
    assertThat(http.read("{'channel': 'full'}").at("/results/0/0/count").asLong())
        .isEqualTo(1L << 53);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'put': {}}",
        "{'puts': []}",
        "{'put': [{'channel': 'bad', 'key': 'k', 'tuple': 7}]}",
        "{'put': [{'channel': 'bad', 'tuple': {}}]}",
        "{'put': [{'channel': '', 'key': 'k', 'tuple': {}}]}",
        "{'put': [{'channel': 'bad', 'key': 'k', 'tuple': {}}, null]}",
        "{'take': [{'channel': 'bad', 'key': 'k', 'match': []}]}"
      })
  void aTransactionOfTheWrongShape(String body) {
    http.put("/v1/transactions/bad", body).isProblem(400);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'queries': [{}]}",
        "{'queries': [{'channel': 'bad', 'key': 7}]}",
        "{'queries': [{'channel': 'bad', 'match': 7}]}",
        "{'queries': [{'channel': 'bad'}], 'limit': 0}",
        "{'queries': [{'channel': 'bad'}], 'limit': 10001}",
        "{'queries': [{'channel': 'bad'}], 'after': 'nonsense'}"
      })
  void aReadOfTheWrongShape(String body) {
    http.post("/v1/reads", body).isProblem(400);
  }

  @Test
  void aWrongPathMethodOrParameter() {
    http.get("/v2/workflows/bad").isProblem(404);
    http.get("/v1/workflows/").isProblem(404);
    http.post("/v1/workflows/bad", "{}").isProblem(405);
    http.get("/v1/workflows/bad?wait=soon").isProblem(400);
    http.get("/v1/workflows/%FF").isProblem(400);
    http.get("/v1/workflows/a%0Ab").isProblem(400);
    http.get("/v1/workflows/" + "x".repeat(1_000)).isProblem(400);
    http.get("/v1/placement").isProblem(400);
    http.post("/v1/replies/token?status=teapot", "{}").isProblem(400);
  }

  @Test
  void aPageOfAnotherSite() {
    http.send("POST", "/v1/admin/vouch", "", "Origin", "https://evil.example")
        .join()
        .isProblem(403);
  }

  @Test
  void whatIsNotHttp() throws IOException {
    var port = rig.url().replace("http://", "");
    var rest = " HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";
    assertThat(say(port, "how do you do\r\n\r\n")).contains(" 400 ", "problem+json");
    assertThat(say(port, "GET /v1/workflows/%z" + rest)).contains(" 400 ", "problem+json");
    assertThat(say(port, "GET /v1/placement?key=%z" + rest)).contains(" 400 ", "problem+json");
    assertThat(say(port, "GET /" + "x".repeat(17_000) + rest)).contains(" 414 ");
    var chunked = "PUT /v1/workflows/bad HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n";
    say(port, chunked + "1\r\n{\r\nnot a length\r\n");
    say(port, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\377".repeat(100));
  }

  @Test
  void garbageOnThePeerPort() throws IOException {
    var noise = new byte[100_000];
    new Random(1).nextBytes(noise);
    for (var member : rig.cluster.members()) {
      assertThat(say(member.peer(), new String(noise, ISO_8859_1))).isEmpty();
      assertThat(say(member.peer(), "GET / HTTP/1.1\r\n\r\n")).isEmpty();
    }
  }

  @Test
  void aJarThatIsNotOne(@TempDir Path dir) throws IOException {
    var jar = Files.writeString(dir.resolve("letter.jar"), "Dear cluster,");
    assertThat(fermata("deploy", jar, "--cluster", rig.url()).fails()).containsIgnoringCase("jar");
    assertThat(
            fermata("deploy", Rig.TIDEWELL, "--cluster", rig.url(), "--service", "credit=bank")
                .fails())
        .contains("base URL");
  }

  /** Sends bytes, and gives what comes back until the node hangs up. */
  private static String say(String hostAndPort, String bytes) throws IOException {
    var address = Address.parse(hostAndPort);
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    } catch (SocketException _) {
      return "";
    }
  }
}
