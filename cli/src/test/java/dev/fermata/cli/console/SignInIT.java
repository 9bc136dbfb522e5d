package dev.fermata.cli.console;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Plan;
import dev.fermata.node.security.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignInIT {
  @Test
  void theConsoleOfASecuredClusterAsksForAToken(@TempDir Path dir) throws IOException {
    assumeTrue(Browser.isInstalled(), "needs chromium and chromium-driver, which .ci/run installs");
    var plan = Plan.of(dir).nodes(1).replicas(1).shards(1).port(0).tls(true);
    try (var cluster = LocalCluster.up(plan);
        var browser = new Browser()) {
      var token =
          cluster.authority().orElseThrow().token(Role.READ, "test", Duration.ofMinutes(10));

      browser.open(cluster.urls().getFirst()).shows("needs a token");
      browser.type("token", "“quoted”").click("Sign in").shows("That is not a token");
      browser.type("token", token).click("Sign in").shows("serving", "Commits a second");
      browser.click("Tuples").type("channel", "stock").click("Read").shows("No tuple matches.");
      browser.click("Metrics").shows("# TYPE");
      browser.click("Sign out").shows("needs a token");
    }
  }
}
