package custody.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real launcher and JVM, with releases that only print their names. */
class StartUpCacheIT {
  private final Path home;
  private final Path lib;
  private final Custody custody;

  StartUpCacheIT(@TempDir Path home) throws IOException {
    this.home = home;
    Path bin = Files.createDirectory(home.resolve("bin"));
    lib = Files.createDirectory(home.resolve("lib"));
    for (String script : List.of("custody", "find-jdk.sh")) {
      Files.copy(Custody.ROOT.resolve("cli/src/main/sh").resolve(script), bin.resolve(script));
    }
    custody = new Custody(bin.resolve("custody"), home);
    install("old", "2020-01-01T00:00:00Z");
  }

  @Test
  void aReleaseThatWasBuiltBeforeTheCacheWasMadeRunsItsOwnCode() throws IOException {
    custody.ok("init").says("preparing", "the old release");
    assertThat(lib)
        .isDirectoryContaining(
            file -> file.toString().matches(".*/custody-.*\\.aot") && file.toFile().length() > 0);

    install("new", "2020-06-01T00:00:00Z");

    custody.ok("node", "x").says("the new release");
    custody.ok("init").says("preparing", "the new release");
    assertThat(custody.ok("init").err()).doesNotContain("preparing");
  }

  @Test
  void theSinkStartsWithAnotherCollector() {
    custody.ok("init");

    Result sink =
        custody.script("CUSTODY_JAVA_OPTS='-XX:-UseG1GC -XX:+UseSerialGC' custody sink x");

    assertThat(sink.exits(0).out().strip()).isEqualTo("the old release");
  }

  @Test
  void aLocaleThatSortsTheJarsAnotherWayKeepsTheCache() throws IOException {
    for (String jar : List.of("a.jar", "b.jar")) {
      Files.copy(lib.resolve("custody-cli.jar"), lib.resolve(jar));
    }
    // The machine may have no second locale, so this one is made from nothing.
    Files.writeString(
        home.resolve("letters"),
        "<code_set_name> AB\nCHARMAP\n<U0061> \\x61\n<U0062> \\x62\nEND CHARMAP\n");
    Files.writeString(
        home.resolve("order"),
        "LC_COLLATE\norder_start forward\n<U0062>\n<U0061>\nUNDEFINED\norder_end\nEND LC_COLLATE\n");
    custody.ok("init").says("preparing");

    Result backwards =
        custody.script(
            """
            localedef -c --quiet -f ./letters -i ./order ./backwards || [ $? = 1 ]
            unset "${!LC_@}"
            export LOCPATH=$PWD
            LANG=C.UTF-8 LC_COLLATE=backwards bash -c 'echo lib/?.jar; custody init'
            """);

    backwards.exits(0).says("lib/b.jar lib/a.jar", "the old release");
    assertThat(backwards.err()).doesNotContain("preparing");
  }

  /** As {@code tar} does, it gives the jar the time of its build. */
  private void install(String name, String built) throws IOException {
    Path source =
        Files.writeString(
            home.resolve("Main.java"),
            """
            package custody.cli;
            class Main { static void main() { System.out.println("the NAME release"); } }
            class WarmUp { static void main() { Main.main(); } }
            """
                .replace("NAME", name));
    Path jar = home.resolve("lib/custody-cli.jar");
    String classes = home.resolve("classes").toString();
    run("javac", "-d", classes, source.toString());
    run("jar", "cf", jar.toString(), "-C", classes, ".");
    Files.setLastModifiedTime(jar, FileTime.from(Instant.parse(built)));
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
