package dev.fermata.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fermata.cli.Fermata;
import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The console and the approver's page, in a browser, on a demo that stays up. */
@TestMethodOrder(OrderAnnotation.class)
class ConsoleIT {
  private static final String HOSTILE =
      "<img src=x onerror=\"window.owned=1\"><script>window.owned=1</script>";

  private static Process demo;
  private static Browser browser;
  private static String console;
  private static String approver;

  @BeforeAll
  static void start(@TempDir Path scratch) throws IOException {
    assumeTrue(Browser.isInstalled(), "needs chromium and chromium-driver, which .ci/run installs");
    var java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var command =
        new ArrayList<>(List.of(java, "-Dfermata.home=" + Path.of("..").toAbsolutePath()));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Fermata.class.getName()));
    command.addAll(List.of("demo", "--stay", "--dir", scratch.toString()));
    demo = new ProcessBuilder(command).redirectErrorStream(true).start();
    browser = new Browser();
    console = addressAfter("Console of n1:");
    approver = addressAfter("Approver's page:");
  }

  private static String addressAfter(String label) throws IOException {
    var output = new StringBuilder();
    for (String line;
        (line = demo.inputReader().readLine()) != null;
        output.append(line).append('\n')) {
      if (line.contains(label)) {
        return line.replaceAll(".*(http\\S+).*", "$1");
      }
    }
    throw new AssertionError("The demo has ended:\n" + output);
  }

  /** That includes anything that the content security policy has blocked. */
  @AfterEach
  void theBrowserHasNoComplaint() {
    assertThat(browser.complaints()).isEmpty();
  }

  @AfterAll
  static void stop() throws InterruptedException {
    try (var _ = browser) {
      if (demo != null) {
        demo.destroy();
        demo.waitFor();
      }
    }
  }

  @Test
  void theClusterIsShownWithItsTrade() throws IOException {
    browser.open(console).shows("sequencer", "serving", "n3", "p50", "stock/shop-i0");
    var points = "return document.querySelector('polyline').points.length > 5";
    Await.require("the charts to move", () -> browser.script(points).equals(true));
    browser.photograph("cluster");
    browser.click("stock/shop-i0").shows("Tuples", "shop-i0", "As of position");
  }

  @Test
  void aPersonSeesWhereAPurchaseWaitsAndApprovesIt() throws IOException {
    browser.open(approver).photograph("approver").click("for-you-01");
    browser
        .shows("call approver/approve", "Purchase.java:", "join branch 2", "Staged effects")
        .photograph("waiting");

    browser.open(approver).click("Approve").shows("committed").click("for-you-01");
    browser.shows("Committed effects", "\"approval\": \"you\"").photograph("committed");
  }

  @Test
  void aPurchaseIsFoundAndCancelled() throws IOException {
    browser.open(approver).click("Order something else").shows("for-you-04");
    browser.open(console + "/#/workflows").shows("Look further").photograph("workflows");
    browser.type("state", "running").type("prefix", "for-you").clickShow().click("for-you-04");

    browser.click("Cancel").confirm().shows("aborted", "cancelled", "stopped", "Discarded effects");
  }

  @Test
  void aPausedWorkflowIsFoundAndMigrated() throws IOException {
    try (var client = Client.of(List.of(console))) {
      // Nobody is at that address, so its call fails, and the program does not handle that.
      var services = Map.of("mailer", "http://127.0.0.1:1");
      client.admin().deploy(Program.pack(List.of(Careless.class)).toByteArray(), services);
      client.transact("junk", new Transaction().put("notes", "n", Map.of("lines", "many"), 1));
      client.start("careless-1", "file", Map.of("lines", 1));
      Await.require("the pause", () -> client.status("careless-1").paused() != null);

      browser.open(console + "/#/workflows").type("state", "paused").clickShow();
      browser.shows("careless-1", "failed").photograph("paused-list").click("careless-1");
      browser.shows("Careless.java:", "1 malformed tuple", "Resume").photograph("paused");

      client.admin().deploy(Program.pack(List.of(Careful.class)).toByteArray(), services);
      browser.click("Migrate").confirm().shows("committed", "Migrated to program");
      browser.photograph("migrated");
    }
  }

  @Test
  void aBranchThatHasThrownIsShownAndAPauseCanBeEnded() throws IOException {
    try (var client = Client.of(List.of(console))) {
      var services = Map.of("mailer", "http://127.0.0.1:1");
      client.admin().deploy(Program.pack(List.of(Careless.class)).toByteArray(), services);
      client.start("forgetful-1", "forget", Map.of("lines", 0));

      browser.open(console + "/#/workflow?id=forgetful-1");
      browser.shows("Branch 1 failed at Careless.java:", "/ by zero").photograph("failed-branch");

      client.admin().pause("forgetful-1");
      browser.shows("Resume").click("Resume");
      Await.require("the resume", () -> client.status("forgetful-1").paused() == null);
      client.cancel("forgetful-1");
    }
  }

  @Test
  void whatTuplesAndIdsHoldIsOnlyEverText() throws IOException {
    try (var client = Client.of(List.of(console))) {
      client.transact(
          HOSTILE,
          new Transaction().put("hostile", HOSTILE, Map.of("a", HOSTILE, "n", Long.MAX_VALUE), 1));
    }
    var encoded = URLEncoder.encode(HOSTILE, UTF_8);

    browser.open(console + "/#/tuples").type("channel", "hostile").click("Read");
    browser.shows(HOSTILE, Long.toString(Long.MAX_VALUE)).photograph("tuples");
    browser.open(console + "/#/workflows?prefix=" + encoded).shows("committed", HOSTILE);
    browser.open(console + "/#/workflow?id=" + encoded).shows("hostile/" + HOSTILE);

    assertThat(
            browser.script(
                "return window.owned ?? document.querySelector('main img, main script')"))
        .isNull();
    assertThatThrownBy(() -> browser.script("document.body.innerHTML = '<b>'"))
        .hasMessageContaining("TrustedHTML");
    assertThat(browser.complaints()).allMatch(complaint -> complaint.contains("TrustedHTML"));
  }

  @Test
  void aDecimalIsShownAndMatchedWithAllItsDigits() {
    var exact = "1.000000000000000001";
    try (var client = Client.of(List.of(console))) {
      client.transact(
          "wallets",
          new Transaction()
              .put("wallets", "", Map.of("owner", "ann", "coins", new BigDecimal(exact)), 1)
              .put("wallets", "", Map.of("owner", "bob", "coins", 1), 1));
    }
    var match = URLEncoder.encode("{\"coins\":" + exact + "}", UTF_8);

    browser.open(console + "/#/tuples?channel=wallets&match=" + match).shows("owner");

    assertThat(browser.text()).contains("{\"coins\":" + exact + ",\"owner\":\"ann\"}");
    assertThat(browser.text()).doesNotContain("bob");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void shardsWithoutAMajoritySayWhy() throws IOException {
    demo.descendants()
        .filter(node -> !node.info().commandLine().orElse("").contains("/n1"))
        .forEach(ProcessHandle::destroyForcibly);

    browser
        .open(console)
        .shows("no leader", "n2: no answer", "silent", "Left out")
        .photograph("outage");
  }
}
