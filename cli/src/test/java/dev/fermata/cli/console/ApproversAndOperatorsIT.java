package dev.fermata.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.cli.contract.Cli;
import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Deciding a workflow, and finding what is slow or stuck, in a browser. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ApproversAndOperatorsIT {
  private static final Duration SLOW = Duration.ofMillis(1_500);

  private HttpServer services;
  private String url;
  @AutoClose private Browser browser;
  @AutoClose private Client client;
  @AutoClose private LocalCluster cluster;

  @BeforeAll
  void start(@TempDir Path dir) throws IOException {
    assumeTrue(Browser.isInstalled(), "needs chromium and chromium-driver, which .ci/run installs");
    services = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    services.createContext("/", ApproversAndOperatorsIT::serve);
    services.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    services.start();
    cluster = LocalCluster.up(Plan.of(dir).nodes(1).replicas(1).shards(2).port(0));
    url = cluster.urls().getFirst();
    client = Client.of(cluster.urls());
    var address = "http://127.0.0.1:" + services.getAddress().getPort();
    client
        .admin()
        .deploy(
            Program.pack(List.of(Expense.class)).toByteArray(),
            Map.of("bureau", address, "boss", address));
    browser = new Browser();
  }

  @AfterAll
  void stop() {
    if (services != null) {
      services.stop(0);
    }
  }

  private static void serve(HttpExchange call) throws IOException {
    try (call) {
      boolean isCheck = call.getRequestURI().getPath().equals("/check");
      LockSupport.parkNanos(isCheck ? SLOW.toNanos() : 0);
      call.sendResponseHeaders(isCheck ? 200 : 202, 2);
      call.getResponseBody().write(new byte[] {'{', '}'});
    }
  }

  @Test
  void aPersonDecidesFromAFormAndSeesTheReply() throws IOException {
    claim("decided", "eli", "1");
    open("workflow?id=decided").shows("sleep 400 days");

    decide("no", "5")
        .shows("The workflow has refused it: Only the boss may say no.")
        .click("Close");
    decide("yes", "-1").shows("the amount is negative");
    browser.script("document.querySelector('[name=amount]').value = '10.50'");
    browser.type("comment", "<b>fine</b>").type("copies", "[\"ann\"]");
    browser.script(
        "const form = document.querySelector('dialog form'); form.requestSubmit(); form.requestSubmit()");

    browser
        .shows(
            "Its reply", "approval 1", "10.50", "9007199254740993", "<b>fine</b>", "OFFICE", "ann")
        .photograph("message");
    assertThat(client.inspect("decided").path("messages")).hasSize(2);
    assertThat(client.status("decided").state().toString()).isEqualToIgnoringCase("running");
  }

  @Test
  void aMessageWhoseAnswerIsLostIsSentAgainAndCountsOnce() {
    claim("lost", "eli", "1");
    open("workflow?id=lost").shows("Send it a message");
    browser.script(
        """
        const real = fetch;
        window.fetch = async (path, request) => {
          const response = await real(path, request);
          if (request.method !== 'PUT') return response;
          window.fetch = real;
          throw new TypeError('lost');
        }""");

    decide("yes", "1")
        .shows("It may have arrived.")
        .click("Send")
        .shows("approval 1")
        .click("Close");
    decide("yes", "2").shows("approval 2").click("Close").shows("committed", "Ended");
  }

  @Test
  void aDecisionThatIsEnteredAgainOnAFreshPageCountsOnceUnlessAnotherIsAskedFor() {
    claim("twice", "eli", "1");
    open("workflow?id=twice").shows("Send it a message");
    decide("yes", "1").shows("approval 1");

    open("workflow?id=twice").shows("Send it a message");
    decide("yes", "1").shows("this very message already", "Its reply");
    assertThat(client.inspect("twice").path("messages")).hasSize(1);
    browser.click("Send it as a new message").shows("approval 2");
  }

  @Test
  void backShowsAListUnderItsOwnSearch() {
    claim("of-dana-late", "dana", "2027-03-01");
    claim("of-dana-soon", "dana", "2027-02-01");
    claim("of-dana-last", "dana", "2027-04-01");
    claim("of-omar", "omar", "2027-01-01");
    open("workflows?label=approver%3Ddana&sort=due").shows("3 in all", "Read at");
    assertThat(browser.text()).containsSubsequence("of-dana-soon", "of-dana-late", "of-dana-last");

    browser.script("document.querySelector('[name=label]').value = 'approver=omar'");
    browser.type("state", "running").clickShow().shows("of-omar").back().shows("of-dana-soon");

    assertThat(
            browser.script(
                "return [...new FormData(document.querySelector('main form')).values()].join('')"))
        .isEqualTo("approver=danadue");
    claim("of-dana-new", "dana", "2027-01-15");
    browser.click("Read again").shows("4 in all", "of-dana-new");
  }

  @Test
  void theSlowAndTheSilentServiceAreNamed() throws IOException {
    for (int n = 0; n < 12; n++) {
      client.start("silent-" + n, "asking", Map.of());
    }
    open("cluster");
    int[] started = {0};
    Await.require(
        "both names",
        () -> {
          client.run("slow-" + started[0]++, "checked", Map.of(), Void.class);
          return browser
              .text()
              .matches("(?s).*checked, p50 [\\d.]+ s.*Slowest: bureau, with a p99 of [\\d.]+ s.*");
        });

    browser.shows("Most open calls: boss", "Commits/s", "Logging the decision").photograph("slow");
  }

  @Test
  void aStuckConsumerShowsItsBacklogAndItsRun() throws IOException {
    client.transact("chores", new Transaction().put("chores", "k", Map.of(), 1));
    client
        .admin()
        .defineTrigger("chore", Map.of("kind", "consumer", "type", "broken", "channel", "chores"));

    open("triggers").shows("needs a person", "1 set aside").hides("partly").photograph("stuck");
    assertThat(browser.text()).containsPattern("stuck\\s+1\\s");
    browser.script("document.querySelector('main a[href^=\"#/workflow?\"]').click()");
    browser.shows("still broken").click("Resume").shows("was paused again as failed");
  }

  @Test
  void aPausedWorkflowShowsThatItsCallIsAnswered() {
    client.start("answered", "asking", Map.of());
    open("workflow?id=answered").shows("call boss/ask").click("Pause").shows("Resume");

    browser.click("Answer").type("body", "{}").click("Record").shows("It has its answer");
  }

  @Test
  void aTokenThatMayNotSeeTheClusterIsToldThatItIsReadOnly() {
    open("workflows").shows("Read at");
    browser.script(
        """
        const real = fetch;
        const refusal = { status: 403, headers: { 'content-type': 'application/problem+json' } };
        window.fetch = (path, request) => (path === './v1/cluster' ? Promise.resolve(new Response('{}', refusal)) : real(path, request))""");
    Cli.fermata("read-only", "--cluster", url).succeeds();
    try {
      browser.shows("The cluster is read-only");
    } finally {
      Cli.fermata("read-only", "--undo", "--cluster", url).succeeds();
    }
  }

  private void claim(String id, String approver, String due) {
    client.start(id, "claim", new Expense.Claim(approver, due));
    Await.require("its labels", () -> client.status(id).labels().containsKey("due"));
  }

  private Browser open(String page) {
    return browser.open("about:blank").open(url + "/#/" + page);
  }

  private Browser decide(String approves, String amount) {
    return browser
        .click("decide")
        .type("approves", approves)
        .type("amount", amount)
        .type("booking.account", "OFFICE")
        .type("booking.centre", "9007199254740993")
        .click("Send");
  }
}
