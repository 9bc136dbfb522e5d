package dev.fermata.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.cli.console.Requisition.Order;
import dev.fermata.cli.console.Requisition.Stage;
import dev.fermata.cli.contract.Cli;
import dev.fermata.client.Client;
import dev.fermata.client.Condition;
import dev.fermata.client.Filter;
import dev.fermata.client.Status;
import dev.fermata.client.Transaction;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Progress, labels, endings and retries through HTTP, the client, the commands and the console. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class InboxIT {
  private final Map<String, String> endings = new ConcurrentHashMap<>();
  private final Set<String> unpayable = ConcurrentHashMap.newKeySet();
  private HttpServer office;
  private String url;
  @AutoClose private Client client;
  @AutoClose private LocalCluster cluster;

  @BeforeAll
  void start(@TempDir Path dir) throws IOException {
    office = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    office.createContext("/", this::serve);
    office.start();
    cluster = LocalCluster.up(Plan.of(dir).nodes(1).replicas(1).shards(4).port(0));
    url = cluster.urls().getFirst();
    client = Client.of(cluster.urls());
    deploy(Requisition.class, Bidder.class);
  }

  @AfterAll
  void stop() {
    office.stop(0);
  }

  private void deploy(Class<?>... classes) {
    var services = Map.of("office", "http://127.0.0.1:" + office.getAddress().getPort());
    client.admin().deploy(Program.pack(List.of(classes)).toByteArray(), services);
  }

  private void serve(HttpExchange call) throws IOException {
    try (call) {
      var workflow = call.getRequestHeaders().getFirst("Fermata-Workflow");
      var body = new String(call.getRequestBody().readAllBytes(), UTF_8);
      var path = call.getRequestURI().getPath();
      if (path.equals("/ended")) {
        endings.put(workflow, body);
      }
      call.sendResponseHeaders(
          path.equals("/approve") ? 202 : unpayable.contains(workflow) ? 503 : 200, 2);
      call.getResponseBody().write("{}".getBytes(UTF_8));
    }
  }

  private void request(String id, String buyer, String approver) {
    client.start(id, "request", new Order(buyer, approver));
    Await.require("its labels", () -> client.status(id).labels().containsKey("approver"));
  }

  private Cli run(String... arguments) {
    return Cli.fermata(Stream.concat(Stream.of(arguments), Stream.of("--cluster", url)).toArray());
  }

  private HttpResponse<String> http(String method, String target) throws Exception {
    try (var http = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(URI.create(url + target))
              .method(method, HttpRequest.BodyPublishers.noBody());
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void aListHasThoseWithAllItsLabels() throws Exception {
    var odd = "Zoë & Co = 100% +1";
    request("list-1", odd, "dana");
    request("list-2", odd, "dan");
    request("list-3", "bolt", "dana");

    var page =
        client.workflows(
            Filter.running().withLabel("buyer", odd).withLabel("approver", "dana"), 10, null);

    assertThat(page.workflows()).extracting(Status::id).containsExactly("list-1");
    assertThat(page.workflows().getFirst().progress(Stage.class)).hasValue(new Stage("approval"));
    assertThat(http("GET", "/v1/workflows?label.approver=dana&order=id").body())
        .contains("list-1", "list-3", "\"progress\":{\"now\":\"approval\"}")
        .doesNotContain("list-2");
    assertThat(run("list", "--label", "approver=dan").succeeds())
        .contains("list-2", "approver=dan")
        .doesNotContain("list-1");
    assertThat(run("show", "list-3").succeeds()).contains("buyer=bolt", "{\"now\":\"approval\"}");
  }

  @Test
  void anInboxIsSortedByALabelAndCounted() {
    IntStream.range(0, 12).forEach(n -> request("sorted-" + n, "" + (100 * n - 250), "sam"));
    var inbox = Filter.running().withLabel("approver", "sam");

    var first = client.workflows(inbox.descending("buyer"), 7, null);
    var second = client.workflows(inbox.descending("buyer"), 7, first.next());

    assertThat(
            Stream.concat(first.workflows().stream(), second.workflows().stream()).map(Status::id))
        .containsExactlyElementsOf(
            IntStream.range(0, 12).mapToObj(n -> "sorted-" + (11 - n)).toList());
    assertThat(second.next()).isNull();
    assertThat(client.count(inbox)).isEqualTo(12);
    assertThat(run("list", "--label", "approver=sam", "--count").succeeds().strip())
        .isEqualTo("12");
    assertThat(run("list", "--label", "approver=sam", "--order", "label.buyer").succeeds())
        .containsSubsequence("sorted-0 ", "sorted-2 ", "sorted-3 ", "sorted-11 ");
  }

  @Test
  void aQueryIsUtf8WhetherOrNotItIsEscaped() throws Exception {
    request("accented", "acme", "José");
    var node = URI.create(url);

    try (var socket = new Socket(node.getHost(), node.getPort())) {
      var asCurlSendsIt =
          "GET /v1/workflows?label.approver=José HTTP/1.1\r\nConnection: close\r\nHost: "
              + node.getAuthority()
              + "\r\n\r\n";
      socket.getOutputStream().write(asCurlSendsIt.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("accented");
    }
    assertThat(http("GET", "/v1/workflows?label.approver=Jos%E9").statusCode()).isEqualTo(400);
  }

  @Test
  void aChildWhoseIdIsTakenIsResumedOnlyForThatReason() {
    client.start("shipper", "shipTwice", new Order("acme", "dana"));
    var taken = Filter.running().withReason("id-taken");
    Await.require("the pause", () -> !client.workflows(taken, 1, null).workflows().isEmpty());

    assertThat(run("resume", "--all", "--type", "ship").succeeds())
        .contains("1 left paused as id-taken");
    assertThat(run("resume", "--all", "--reason", "id-taken").succeeds()).contains("Resumed 1.");
  }

  @Test
  void aMisspeltFilterOrConditionIsRefused() throws Exception {
    request("spared", "acme", "ivy");

    var list = http("GET", "/v1/workflows?buyer=bolt");

    assertThat(list.statusCode()).isEqualTo(400);
    assertThat(list.body()).contains("'buyer' is unknown", "label.NAME");
    assertThat(http("GET", "/v1/workflows?" + "label.a=b&".repeat(9)).body()).contains("8 labels");
    assertThat(http("DELETE", "/v1/workflows/spared?lable.buyer=x").statusCode()).isEqualTo(400);
    assertThat(run("cancel", "--type", "request").fails()).contains("--all");
    assertThat(client.status("spared").running()).isTrue();
  }

  @Test
  void commandsActOnlyOnThoseThatStillHaveTheLabel() {
    request("bulk-1", "acme", "eve");
    request("bulk-2", "acme", "fay");
    var stale = Condition.labelled("approver", "eve");
    deploy(Requisition.class, Bulky.class);

    assertThat(client.cancel("bulk-2", stale).running()).isTrue();
    assertThat(client.admin().pause("bulk-2", stale.labels()).paused()).isNull();
    assertThat(
            client
                .admin()
                .migrate(List.of("bulk-2"), false, false, stale.labels())
                .getFirst()
                .outcome())
        .isEqualTo("skipped");
    client.admin().pause("bulk-2");
    assertThat(client.admin().resume("bulk-2", stale).paused()).isNotNull();

    assertThat(run("pause", "--label", "approver=eve").succeeds()).contains("Paused 1.");
    assertThat(run("resume", "--label", "approver=eve").succeeds()).contains("Resumed 1.");
    assertThat(run("migrate", "--label", "approver=eve").succeeds()).contains("Migrated 1.");
    assertThat(run("cancel", "--label", "approver=eve").succeeds()).contains("Cancelled 1.");
    Await.require("the notice", () -> endings.containsKey("bulk-1"));
    assertThat(endings.get("bulk-1"))
        .contains("\"reason\":\"cancelled\"", "\"labels\":{\"buyer\":[\"acme\"]}");
    assertThat(run("list", "--state", "aborted", "--label", "buyer=acme").succeeds())
        .contains("bulk-1");
  }

  @Test
  void theCommandRetriesAllThatAnOutageHasPaused() {
    for (var id : List.of("late-1", "late-2")) {
      unpayable.add(id);
      request(id, "late", "gus");
      assertThat(run("retry", id).fails()).contains("is not paused");
      run("answer", id, "{\"approved\": true}").succeeds();
      Await.require("the pause", () -> client.status(id).paused() != null);
      unpayable.remove(id);
    }
    assertThat(run("show", "late-1").succeeds()).contains("used-up", "fermata retry");
    assertThat(run("retry", "--all").fails()).contains("--call");

    assertThat(run("retry", "late-1").succeeds()).contains("Retried 1.");
    assertThat(run("retry", "--all", "--call", "office").succeeds()).contains("Retried 1.");

    Await.require(
        "the commits",
        () -> client.status("late-1").committed() && client.status("late-2").committed());
  }

  @Test
  void theConsoleFindsPausesAnswersAndRetries() throws IOException {
    assumeTrue(Browser.isInstalled(), "needs chromium and chromium-driver, which .ci/run installs");
    unpayable.add("shown");
    request("shown", "<b>", "hal");
    try (var browser = new Browser()) {
      browser.open(url + "/#/workflows").type("label", "approver=hal").clickShow();
      browser
          .type("label1", "buyer=<b>")
          .clickShow()
          .shows("buyer=<b>", "approval")
          .photograph("inbox");
      browser
          .click("shown")
          .shows("Progress", "approver=hal")
          .click("Pause")
          .click("Resume")
          .hides("paused");

      browser.click("Answer").type("body", "{\"approved\": true").click("Record");
      Await.require(
          "the refusal",
          () -> browser.script("return document.querySelector('dialog .warning')") != null);
      browser.photograph("answer").type("body", "}").click("Record");
      browser.shows("used-up", "payment").hides("approver=hal").photograph("used-up");

      unpayable.remove("shown");
      browser.click("Retry").confirm().shows("Committed effects", "retried by hand");
    }
  }

  @Test
  void theConsoleShowsMessagesAndReservationsAndWaivesAConflict() throws IOException {
    assumeTrue(Browser.isInstalled(), "needs chromium and chromium-driver, which .ci/run installs");
    var vase = new Bidder.Text("vase");
    client.transact(
        "lot", new Transaction().put("lots", "today", vase, 1).put("lots", "tomorrow", vase, 1));
    client.start("bidder", "bid", new Bidder.Text("ann"));
    client.send("bidder", Bidder.GREET, "m1", new Bidder.Text("anybody there?"));
    Await.require("the payment", () -> client.status("bidder").events() >= 4);
    client.transact(
        "next-lot",
        new Transaction()
            .take("lots", "today", vase, 1)
            .put("lots", "today", new Bidder.Text("clock"), 1));

    try (var browser = new Browser()) {
      browser
          .open(url + "/#/workflow?id=bidder")
          .shows("anybody there?", "replied", "hello from ann");
      browser.shows("it leaves out", "vase").photograph("conflict");
      browser
          .click("Waive")
          .confirm()
          .hides("it leaves out")
          .shows("signals/never", "Reservations", "Until about")
          .photograph("reserved");
    }
  }

  @Test
  void theConsoleAcceptsAValueThatHasChangedSinceAReply() throws IOException {
    assumeTrue(Browser.isInstalled(), "needs chromium and chromium-driver, which .ci/run installs");
    var vase = new Bidder.Text("vase");
    client.transact("offered", new Transaction().put("lots", "monday", vase, 1));
    client.start("offer", "offer", new Bidder.Text("monday"));
    Await.require("the offer", () -> !client.status("offer").labels().isEmpty());
    client.transact(
        "replaced",
        new Transaction()
            .take("lots", "monday", vase, 1)
            .put("lots", "monday", new Bidder.Text("clock"), 1));
    client.send("offer", Bidder.GREET, "m1", new Bidder.Text("yes"));

    try (var browser = new Browser()) {
      browser.open(url + "/#/workflow?id=offer").shows("would now find", "clock");
      browser.click("Accept").confirm().hides("would now find");
    }
    assertThat(client.await("offer").result(Bidder.Text.class).text()).isEqualTo("clock");
  }
}
