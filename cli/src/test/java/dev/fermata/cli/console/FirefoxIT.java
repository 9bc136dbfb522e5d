package dev.fermata.cli.console;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** The same in Firefox. */
class FirefoxIT extends ConsoleInTroubleIT {
  @Override
  Browser newBrowser() {
    assumeTrue(Browser.hasFirefox(), "needs firefox-esr and geckodriver, which .ci/run installs");
    return Browser.firefox();
  }
}
