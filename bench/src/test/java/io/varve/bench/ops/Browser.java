package io.varve.bench.ops;

import io.varve.bench.rig.Processes;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. The console redraws all the time, so each look is one script. */
final class Browser implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  static final int WIDE = 1360;

  private final ChromeDriver driver;

  Browser() {
    var options = new ChromeOptions().setBinary(Programs.require("chromium").toFile());
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-dev-shm-usage",
        "--disable-background-networking",
        "--disable-component-update");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    var service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(Programs.require("chromedriver").toFile())
            .build();
    driver = new ChromeDriver(service, options);
    setWidth(WIDE);
  }

  /** Emulated, since a window cannot be as narrow as a phone. */
  void setWidth(int pixels) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", pixels, "height", 1100, "deviceScaleFactor", 1, "mobile", false));
  }

  void reload() {
    driver.navigate().refresh();
  }

  String evaluate(String expression) {
    return String.valueOf(driver.executeScript("return " + expression));
  }

  void awaitTrue(String expression) {
    Processes.await(expression, PATIENCE, () -> evaluate(expression).equals("true"));
  }

  void open(URI page) {
    driver.get(page.toString());
  }

  /** A page may redraw the element between finding it and the click. */
  void click(String selector) {
    await(selector, "");
    try {
      driver.findElement(By.cssSelector(selector)).click();
    } catch (StaleElementReferenceException _) {
      click(selector);
    }
  }

  void type(String selector, String text) {
    await(selector, "");
    WebElement field = driver.findElement(By.cssSelector(selector));
    field.sendKeys(Keys.chord(Keys.CONTROL, "a"), text);
  }

  void choose(String selector, Path file) {
    await(selector, "");
    driver.findElement(By.cssSelector(selector)).sendKeys(file.toString());
  }

  /** The text and the tip of each element that matches. */
  List<String> texts(String selector) {
    String script =
        "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent + (e.dataset.tip ?? ''))";
    return ((List<?>) driver.executeScript(script, selector))
        .stream().map(String::valueOf).toList();
  }

  /** Waits until some element that matches holds a text. */
  void await(String selector, String text) {
    try {
      Processes.await(
          selector, PATIENCE, () -> texts(selector).stream().anyMatch(each -> each.contains(text)));
    } catch (RuntimeException late) {
      throw new AssertionError(
          "No %s holds '%s' in %s. Errors: %s".formatted(selector, text, texts("body"), errors()),
          late);
    }
  }

  /** Script errors and breaches of the page's policy since the last call. */
  List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }
}
