package dev.fermata.cli.console;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;

/** The same in Firefox. */
class FirefoxIT extends ConsoleInTroubleIT {
  @Override
  Browser newBrowser(Path home) {
    assumeTrue(Browser.hasFirefox(), "needs firefox-esr and geckodriver, which .ci/run installs");
    return Browser.firefox(home);
  }
}
