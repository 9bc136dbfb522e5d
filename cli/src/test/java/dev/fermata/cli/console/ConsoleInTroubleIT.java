package dev.fermata.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fermata.client.Client;
import dev.fermata.client.Transaction;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The console when its node hangs, its window is narrow or its lists are long. In Chromium. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleInTroubleIT {
  @AutoClose private Browser browser;
  @AutoClose private Client client;
  @AutoClose private LocalCluster cluster;

  Browser newBrowser(Path home) {
    assumeTrue(Browser.isInstalled(), "needs chromium and chromium-driver, which .ci/run installs");
    return new Browser();
  }

  @BeforeAll
  void start(@TempDir Path dir, @TempDir Path home) {
    browser = newBrowser(home);
    cluster = LocalCluster.up(Plan.of(dir).nodes(1).replicas(1).shards(2).port(0));
    client = Client.of(cluster.urls());
    client.admin().deploy(Program.pack(List.of(Bulky.class)).toByteArray(), Map.of());
  }

  private Browser open(String page) {
    return browser.open("about:blank").open(cluster.urls().getFirst() + "/#/" + page);
  }

  private void hoard(String id, int size) {
    client.start(id, "hoard", Map.of("number", size));
  }

  @Test
  void aNodeThatHangsIsNotShownAsHealthy() throws IOException {
    open("cluster").shows("serving", "Commits a second");
    cluster.pause("n1");
    try {
      browser.shows("This node does not answer", "Waiting for the cluster").photograph("hung");
      assertThat(
              browser.script(
                  "return getComputedStyle(document.querySelector('.badge.up'), '::before').content"))
          .isEqualTo("\"was \"");
    } finally {
      cluster.resume("n1");
    }
    browser.hides("This node does not answer");
    cluster.awaitLeaders(); // Or a banner would move the next test's page under its clicks.
  }

  @Test
  void everyPageSaysThatTheClusterIsReadOnly() {
    client.admin().setReadOnly(true);
    try {
      open("workflows").shows("The cluster is read-only");
    } finally {
      client.admin().setReadOnly(false);
    }
    browser.hides("read-only");
  }

  @Test
  void pausedWorkflowsAreCountedApart() {
    hoard("held", 0);
    client.admin().pause("held");

    open("cluster").shows("and 1 paused").click("paused").shows("held");
    client.cancel("held");
  }

  @Test
  void aNarrowWindowShowsEverythingWithoutScrollingSideways() throws IOException {
    hoard("narrow-purchase-17", 3);
    var overflowing =
        """
        return [...document.querySelectorAll('header a, td, button, input, dd')]
          .filter(it => it.getBoundingClientRect().right > innerWidth).map(it => it.outerHTML)
        """;
    browser.resize(375);
    try {
      open("cluster").shows("serving", "Commits a second").photograph("narrow-cluster");
      assertThat(browser.script(overflowing)).isEqualTo(List.of());
      open("workflows?prefix=narrow").shows("narrow-purchase-17").photograph("narrow-list");
      assertThat(browser.script(overflowing)).isEqualTo(List.of());
      assertThat(browser.script("return document.querySelector('td a').getClientRects().length"))
          .isEqualTo(1L);
      browser.click("narrow-purchase-17").shows("sizes/narrow-purchase-17").photograph("narrow");
      assertThat(browser.script(overflowing)).isEqualTo(List.of());
    } finally {
      browser.resize(1360);
    }
  }

  @Test
  void aListThatIsCutShortSaysSo() {
    hoard("large", 1_500);

    open("workflow?id=large").shows("1,200 more are not shown", "500 earlier events are not shown");
    assertThat(browser.script("return document.title")).isEqualTo("large – Fermata");
  }

  @Test
  void showAsksAgainAndIgnoresSpacesAroundAnId() {
    open("workflows").type("prefix", " fresh ").clickShow().shows("There are none.");
    hoard("fresh-1", 0);

    browser.clickShow().shows("fresh-1");
  }

  @Test
  void backReturnsToTheSamePlaceOfAList() {
    for (int i = 10; i < 95; i++) {
      hoard("row-" + i, 0);
    }
    open("workflows?prefix=row-").click("Look further").shows("row-94");
    var place = browser.script("scrollTo(0, document.body.scrollHeight); return scrollY");

    browser.click("row-90").shows("Branches").back().shows("row-10", "row-94");

    assertThat(browser.script("return scrollY")).isEqualTo(place).isNotEqualTo(0L);
  }

  @Test
  void aCancelThatComesTooLateSaysSo() {
    hoard("quick", 0);
    open("workflow?id=quick").click("Cancel");
    client.transact("go", new Transaction().put("sizes", "quick", Map.of("number", 1), 1));
    Await.require("the commit", () -> client.status("quick").committed());

    assertThat(browser.confirm().dismiss()).isEqualTo("Too late: quick had committed already.");
  }

  @Test
  void tuplesKeepTheirSpellingAndMoreOutlivesTheSnapshot() {
    var prices = new Transaction();
    for (int i = 0; i < 150; i++) {
      prices.put("prices", "k", Map.of("name", "a  " + i, "price", new BigDecimal("10.50")), 1);
    }
    client.transact("prices", prices);
    open("tuples?channel=prices").shows("\"a  ", "10.50}");
    // A snapshot lasts too long to wait for, so the page is given the node's answer to an old one.
    browser.script(
        """
        const real = window.fetch.bind(window);
        window.fetch = (url, request) => request.body?.includes('"after":"')
          ? Promise.resolve(new Response('', { status: 410 })) : real(url, request);
        """);

    browser.click("More").shows("The snapshot had expired");

    assertThat(browser.script("return document.querySelectorAll('tbody tr').length"))
        .isEqualTo(150L);
  }

  @Test
  void aLinkSurvivesTheRefreshesAroundIt() {
    open("cluster").shows("Running workflows");
    browser.script("document.querySelector('.tiles a').focus()");

    var points = "return document.querySelector('polyline')?.points.length > 2";
    Await.require("the charts to move", () -> browser.script(points).equals(true));

    assertThat(browser.script("return document.activeElement.textContent")).isEqualTo("running");
  }
}
