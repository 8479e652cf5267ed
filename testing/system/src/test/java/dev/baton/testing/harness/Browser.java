package dev.baton.testing.harness;

import dev.baton.common.Conditions;
import dev.baton.common.Service;
import dev.baton.common.TestPorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.ElementNotInteractableException;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium, driven by the {@code chromedriver} on the PATH. Selectors are CSS. */
public final class Browser implements Service {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final ChromeDriver driver;

  public Browser(String url) {
    ChromeOptions options =
        new ChromeOptions()
            .addArguments(
                "--headless",
                "--window-size=1440,1280",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findDriver())
                .usingPort(TestPorts.reservePort())
                .build(),
            options);
    driver.get(url);
  }

  public void clickElement(String selector) {
    useElement(selector, WebElement::click);
  }

  /** Clicks a button, and accepts its confirmation dialog. */
  public void clickAndConfirm(String selector) {
    clickElement(selector);
    driver.switchTo().alert().accept();
  }

  public void typeText(String selector, String text) {
    useElement(
        selector,
        element -> {
          element.clear();
          element.sendKeys(text);
        });
  }

  public int countElements(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  public void waitForCount(String selector, int expectedCount) {
    Conditions.waitUntil(
        expectedCount + " elements match " + selector,
        TIMEOUT,
        () -> countElements(selector) == expectedCount);
  }

  public void waitForText(String selector, String expectedText) {
    waitForElement(
        selector, "shows " + expectedText, element -> element.getText().contains(expectedText));
  }

  /** Returns the script errors, policy violations and failed requests since the last call. */
  public List<String> drainErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .toList();
  }

  /** Writes {@code target/screenshots/NAME.png}. */
  public void saveScreenshot(String name) throws IOException {
    Files.write(
        Files.createDirectories(Path.of("target", "screenshots")).resolve(name + ".png"),
        driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }

  private void useElement(String selector, Consumer<WebElement> action) {
    waitForElement(
        selector,
        "is enabled",
        element -> {
          boolean isEnabled = element.isEnabled();
          if (isEnabled) {
            action.accept(element);
          }
          return isEnabled;
        });
  }

  private void waitForElement(
      String selector, String description, Predicate<WebElement> condition) {
    Conditions.waitUntil(
        selector + " " + description,
        TIMEOUT,
        () -> {
          try {
            return condition.test(driver.findElement(By.cssSelector(selector)));
          } catch (NoSuchElementException
              | StaleElementReferenceException
              | ElementNotInteractableException _) {
            return false;
          }
        });
  }

  private static File findDriver() {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, "chromedriver"))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() ->
            new AssertionError(
                "chromedriver is not on the PATH; Debian's package is chromium-driver"));
  }
}
