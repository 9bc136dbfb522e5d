package dev.fermata.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;

/** Headless Chromium, used as a person would: it reads what is shown, and clicks on words. */
final class Browser implements AutoCloseable {
  private static final Path DRIVER = Path.of("/usr/bin/chromedriver");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ChromeDriver driver;

  Browser() {
    var options =
        new ChromeOptions()
            .setBinary("/usr/bin/chromium")
            // Its sandbox will not start as root, which is what containers run tests as.
            .addArguments(
                "--headless",
                "--no-sandbox",
                "--disable-dev-shm-usage",
                "--hide-scrollbars",
                "--window-size=1360,1180");
    options.setAcceptInsecureCerts(true); // A test's cluster has an authority of its own.
    options.setCapability("goog:loggingPrefs", Map.of("browser", "ALL"));
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(DRIVER.toFile()).build(),
            options);
    driver.manage().timeouts().implicitlyWait(TIMEOUT);
  }

  static boolean isInstalled() {
    return Files.isExecutable(DRIVER);
  }

  Browser open(String url) {
    driver.get(url);
    return this;
  }

  String text() {
    return (String) script("return document.body?.innerText ?? ''");
  }

  /** Waits until the page shows all of these. */
  Browser shows(String... texts) {
    var _ = Await.until(TIMEOUT, () -> Stream.of(texts).allMatch(text()::contains));
    assertThat(text()).contains(texts);
    return this;
  }

  /** Clicks the first link or button of the page's body that has this text. */
  Browser click(String text) {
    try {
      driver.findElement(By.xpath("(//a|//button)[text()='" + text + "']")).click();
      return this;
    } catch (StaleElementReferenceException _) {
      return click(text); // The page was drawn again just then.
    }
  }

  Browser type(String field, String text) {
    driver.findElement(By.name(field)).sendKeys(text);
    return this;
  }

  Browser confirm() {
    driver.switchTo().alert().accept();
    return this;
  }

  Object script(String script) {
    return driver.executeScript(script);
  }

  /** Returns the browser's console errors since the last call. */
  List<String> complaints() {
    return driver.manage().logs().get("browser").getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  /** Saves a screenshot in the build folder. */
  Browser photograph(String name) throws IOException {
    var folder = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    return this;
  }

  @Override
  public void close() {
    driver.quit();
  }
}
