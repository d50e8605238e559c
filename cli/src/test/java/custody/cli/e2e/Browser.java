package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.regex.Pattern;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium, from the PATH. */
public final class Browser implements AutoCloseable {
  public final ChromeDriver driver;

  public Browser() {
    var options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1440,1190",
                "--hide-scrollbars",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    // Given both programs, Selenium downloads nothing.
    var service = new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver"));
    driver = new ChromeDriver(service.build(), options);
  }

  static String linkOf(Custody.Running console) {
    eventually(() -> assertThat(console.out()).contains("Ctrl-C"));
    return Pattern.compile("http\\S+")
        .matcher(console.out())
        .results()
        .findFirst()
        .orElseThrow()
        .group();
  }

  /** The text of everything that matches. */
  public List<String> texts(String selector) {
    Object texts =
        driver.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(it => it.textContent)",
            selector);
    return texts instanceof List<?> list ? list.stream().map(String::valueOf).toList() : List.of();
  }

  public void awaitText(String selector, String... phrases) {
    eventually(() -> assertThat(String.join("\n", texts(selector))).contains(phrases));
  }

  /** The page checks a lineage only once, so this asks again if a site was too slow for that. */
  public void awaitVerdict(String... phrases) {
    eventually(() -> {
      String verdict = String.join("\n", texts(".verdict"));
      if (verdict.startsWith("Incomplete")) {
        driver.executeScript("document.querySelector('#check-again')?.click()");
      }
      assertThat(verdict).contains(phrases);
    });
  }

  /** Lays the page out for a screen of this width. A window cannot be as narrow as a phone. */
  public void resize(int width) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 1050, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Where the first match is. */
  public Rectangle box(String selector) {
    return driver.findElement(By.cssSelector(selector)).getRect();
  }

  public void click(String linkText) {
    driver.findElement(By.linkText(linkText)).click();
  }

  public void trace(String job) {
    var input = driver.findElement(By.name("job"));
    input.clear();
    input.sendKeys(job, Keys.ENTER);
  }

  /** Uncaught exceptions, refused requests and breaches of the content policy. */
  public List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(it -> it.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .toList();
  }

  public void screenshot(String name) throws IOException {
    Path directory = Files.createDirectories(Custody.ROOT.resolve("cli/target/screenshots"));
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File onPath(String program) {
    return Splitter.on(File.pathSeparator)
        .splitToStream(System.getenv().getOrDefault("PATH", ""))
        .map(directory -> new File(directory, program))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new AssertionError(program + " is not on the PATH"));
  }
}
