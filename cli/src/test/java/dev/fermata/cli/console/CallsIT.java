package dev.fermata.cli.console;

import static com.github.tomakehurst.wiremock.client.WireMock.jsonResponse;
import static com.github.tomakehurst.wiremock.client.WireMock.noContent;
import static com.github.tomakehurst.wiremock.client.WireMock.post;
import static com.github.tomakehurst.wiremock.client.WireMock.urlMatching;
import static com.github.tomakehurst.wiremock.core.WireMockConfiguration.options;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.github.tomakehurst.wiremock.WireMockServer;
import dev.fermata.client.Client;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console shows calls that are in trouble, and lets an operator resolve them. */
class CallsIT {
  private static final Path RECIPES = Path.of("../examples/recipes/target/recipes.jar");

  @Test
  void troubleIsShownAndCanBeResolved(@TempDir Path dir) throws IOException {
    assumeTrue(Browser.isInstalled(), "needs chromium and chromium-driver, which .ci/run installs");
    var bank = new WireMockServer(options().bindAddress("127.0.0.1").dynamicPort());
    bank.start();
    bank.stubFor(post("/authorizations").willReturn(jsonResponse("{\"id\": \"a1\"}", 201)));
    var capture = post(urlMatching(".*/capture"));
    bank.stubFor(capture.willReturn(jsonResponse("{\"error\": \"<b>no such merchant</b>\"}", 403)));
    try (var cluster = LocalCluster.up(Plan.of(dir).port(0));
        var client = Client.of(cluster.urls());
        var browser = new Browser()) {
      var services =
          Map.of("bank", "http://127.0.0.1:" + bank.port(), "notary", "http://127.0.0.1:1");
      client.admin().deploy(Files.readAllBytes(RECIPES), services);
      client.start("lease", "sign", Map.of("title", "lease", "signer", "ann"));
      for (var id : List.of("pay-1", "pay-2")) {
        client.start(id, "pay", Map.of("card", "visa", "cents", 950));
      }
      assertThat(
              Await.until(
                  Await.AMPLE, () -> client.calls("failed", null, null).path("calls").size() == 2))
          .isTrue();

      var console = cluster.urls().getFirst() + "/#/";
      browser
          .open(console + "workflow?id=lease")
          .shows("notary/requests", "could not connect", "Next try")
          .photograph("retrying");
      browser
          .open(console + "calls")
          .shows("pay-1", "pay-2", "status 403", "<b>no such merchant</b>")
          .photograph("undelivered");
      browser.click("pay-1").shows("committed", "failed").photograph("failed-after-commit");
      browser.click("Discard").confirm().shows("closed");

      bank.stubFor(post(urlMatching(".*/capture")).willReturn(noContent()));
      browser.open(console + "calls").shows("pay-2").click("Resend").shows("There are none.");
      assertThat(browser.complaints()).isEmpty();
    } finally {
      bank.stop();
    }
  }
}
