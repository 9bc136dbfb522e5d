package dev.fermata.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.verification.driver.Await;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.NoAlertPresentException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.firefox.FirefoxDriver;
import org.openqa.selenium.firefox.FirefoxOptions;
import org.openqa.selenium.firefox.GeckoDriverService;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.remote.RemoteWebDriver;

/** A headless browser, used as a person would: it reads what is shown, and clicks on words. */
final class Browser implements AutoCloseable {
  private static final Path DRIVER = Path.of("/usr/bin/chromedriver");
  private static final Path FIREFOX = Path.of("/usr/bin/firefox-esr");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final RemoteWebDriver driver;

  /** Starts Chromium. */
  Browser() {
    this(chromium());
  }

  private Browser(RemoteWebDriver driver) {
    this.driver = driver;
    driver.manage().timeouts().implicitlyWait(TIMEOUT);
  }

  /**
   * @param home Firefox will not start in a home folder that belongs to another user
   */
  static Browser firefox(Path home) {
    var options = new FirefoxOptions().setBinary(FIREFOX).addArguments("--headless");
    var service =
        new GeckoDriverService.Builder()
            .usingDriverExecutable(geckodriver().orElseThrow().toFile())
            .withEnvironment(Map.of("HOME", home.toString()))
            .withTimeout(TIMEOUT);
    return new Browser(new FirefoxDriver(service.build(), options)).resize(1360);
  }

  static boolean hasFirefox() {
    return Files.isExecutable(FIREFOX) && geckodriver().isPresent();
  }

  private static Optional<Path> geckodriver() {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> Path.of(folder, "geckodriver"))
        .filter(Files::isExecutable)
        .findFirst();
  }

  private static ChromeDriver chromium() {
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
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(DRIVER.toFile()).build(), options);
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
    assertThat(awaitText(it -> Stream.of(texts).allMatch(it::contains))).contains(texts);
    return this;
  }

  /** Returns the very text that was good, or else the last. The page may have moved on since. */
  private String awaitText(Predicate<String> isGood) {
    var seen = new AtomicReference<String>();
    var _ = Await.until(TIMEOUT, () -> isGood.test(seen.updateAndGet(_ -> text())));
    return seen.get();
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

  /** Clicks a list's button "Show", but not before the menu of types has grown and moved it. */
  Browser clickShow() {
    var _ = driver.findElement(By.cssSelector("select[name=type] option"));
    return click("Show");
  }

  Browser type(String field, String text) {
    driver.findElement(By.name(field)).sendKeys(text);
    return this;
  }

  Browser confirm() {
    driver.switchTo().alert().accept();
    return this;
  }

  /** Waits for a message box, closes it, and returns its text. */
  String dismiss() {
    Await.require("a message box", this::hasMessageBox);
    var text = driver.switchTo().alert().getText();
    confirm();
    return text;
  }

  private boolean hasMessageBox() {
    try {
      return driver.switchTo().alert() != null;
    } catch (NoAlertPresentException _) {
      return false;
    }
  }

  /** Waits until the page no longer shows this. */
  Browser hides(String text) {
    assertThat(awaitText(it -> !it.contains(text))).doesNotContain(text);
    return this;
  }

  Browser back() {
    driver.navigate().back();
    return this;
  }

  /** Firefox's window stops at about 500 pixels. Chromium's would too, so it plays a telephone. */
  Browser resize(int width) {
    if (driver instanceof ChromeDriver chromium) {
      chromium.executeCdpCommand(
          "Emulation.setDeviceMetricsOverride",
          Map.of("width", width, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    } else {
      driver.manage().window().setSize(new Dimension(width, 800));
    }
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
