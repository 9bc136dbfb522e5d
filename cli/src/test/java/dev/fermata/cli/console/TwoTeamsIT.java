package dev.fermata.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.client.Transaction;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The console acts where it says, and on what it shows, though two namespaces have equal ids. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TwoTeamsIT {
  private static final Path CLASSICS = Path.of("../examples/classics/target/classics.jar");

  private String url;
  @AutoClose private Browser browser;
  @AutoClose private Client others;
  @AutoClose private Client buying;
  @AutoClose private LocalCluster cluster;

  @BeforeAll
  void start(@TempDir Path dir) throws IOException {
    assumeTrue(Browser.isInstalled(), "needs chromium and chromium-driver, which .ci/run installs");
    cluster = LocalCluster.up(Plan.of(dir).nodes(1).replicas(1).shards(1).port(0));
    url = cluster.urls().getFirst();
    others = Client.of(cluster.urls());
    buying = Client.of(cluster.urls(), new Credentials(null, null, "buying"));
    for (var team : List.of(others, buying)) {
      team.admin().deploy(Files.readAllBytes(CLASSICS), Map.of());
    }
    browser = new Browser();
  }

  @BeforeEach
  void leaveThePage() {
    browser.open("about:blank");
  }

  @Test
  void aLinkKeepsItsNamespaceInAnotherTab() {
    startInBoth("po-1");
    browser.open(url + "/#/workflows").type("namespace", "buying\n").shows("buying", "po-1");
    var link = browser.script("return [...document.links].find((it) => it.text === 'po-1').href");

    try (var tab = new Browser()) {
      tab.open((String) link).shows("buying", "Branches").click("Cancel");
      assertThat(tab.dismiss()).contains("Namespace: buying");
      tab.shows("cancelled");
    }
    assertThat(buying.status("po-1").running()).isFalse();
    assertThat(others.status("po-1").running()).isTrue();
  }

  @Test
  void aNameThatWasOnlyTypedIsNotShownAsTheNamespace() {
    startInBoth("po-2");
    browser.open(url + "/#/workflow?id=po-2").shows("default").type("namespace", "buying\t");

    assertThat(browser.shows("default").click("Cancel").dismiss()).contains("Namespace: default");
    browser.shows("cancelled");
    assertThat(buying.status("po-2").running()).isTrue();
  }

  @Test
  void aHotChannelIsOpenedInItsOwnNamespace() {
    browser.open(url + "/#/cluster");
    var find = "[...document.links].find((it) => it.text === 'buying/stock/i7')";
    Await.require(
        "a click on the hot channel",
        () -> {
          var put = new Transaction().put("stock", "i7", Map.of("colour", "teal"), 1);
          buying.transact(UUID.randomUUID().toString(), put);
          return (Boolean) browser.script("const a = " + find + "; a?.click(); return !!a");
        });

    browser.shows("teal");
  }

  @Test
  void soIsAGrantedChannelThatAWorkflowHasChanged() {
    buying.admin().grant("wares", "default", "put");
    others.transact(
        "gift", new Transaction().put("buying", "wares", "k", Map.of("name", "teapot"), 1));

    browser
        .open(url + "/#/workflow?id=gift")
        .click("buying/wares/k")
        .hides("Branches")
        .shows("teapot");
  }

  @Test
  void backShowsAListAsItIsNow() {
    startInBoth("po-3");
    browser.open(url + "/#/workflows?prefix=po-3").click("po-3").click("Cancel").confirm();

    browser.shows("cancelled").back().shows("Id begins with", "cancelled");
  }

  @Test
  void theSecondClickOfADoubleOneDoesNothing() {
    startInBoth("po-4");
    others.admin().pause("po-4");
    browser.open(url + "/#/workflow?id=po-4").click("Resume").hides("operator");

    var requests =
        browser.script(
            """
            const [real, sent] = [fetch, []];
            fetch = (...all) => (sent.push(all[0]), real(...all));
            const pause = [...document.querySelectorAll('button')].find((it) => it.textContent === 'Pause');
            pause.dispatchEvent(new MouseEvent('click', { bubbles: true, detail: 2 }));
            return sent""");

    assertThat((List<?>) requests).isEmpty();
  }

  private void startInBoth(String id) {
    List.of(others, buying).forEach(team -> team.start(id, "nap", Map.of("millis", 3_600_000)));
  }
}
