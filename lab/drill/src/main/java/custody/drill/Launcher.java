package custody.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How to run the {@code custody} command in a new process.
 *
 * @param java the command that starts a JVM
 * @param jvmFlags the class path, and whatever else every process needs
 * @param otherVersion such as "0.3.1", if it runs another build than this process's
 */
public record Launcher(List<String> java, List<String> jvmFlags, @Nullable String otherVersion) {
  static final String MAIN_CLASS = "custody.cli.Main";

  private static final String JAVA_HOME = System.getProperty("java.home");
  private static final String JAVA = Path.of(JAVA_HOME, "bin", "java").toString();

  /**
   * Runs the command with this process's JDK, class path and the cache that `custody.aot` names.
   */
  public static Launcher likeThisProcess() {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(entry -> !entry.isEmpty())
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    return new Launcher(List.of(JAVA), flags(classPath, System.getProperty("custody.aot")), null);
  }

  /**
   * Runs another build with this process's JDK.
   *
   * @param build a checkout, or an unpacked distribution
   * @throws IllegalArgumentException if it is neither, or does not run
   */
  public static Launcher ofBuild(Path build) {
    Path root = build.toAbsolutePath().normalize();
    boolean isCheckout = Files.isRegularFile(root.resolve("custody"));
    // The build's own command compiles it and makes its cache, if either is out of date.
    String version = version(root.resolve(isCheckout ? "custody" : "bin/custody"));
    Path lib = root.resolve(isCheckout ? "cli/target/lib" : "lib");
    Path cache = lib.resolve("custody-" + System.getProperty("java.version") + ".aot");
    return new Launcher(
        List.of("env", "LD_LIBRARY_PATH=" + lib.resolve("native"), JAVA),
        flags(
            lib.resolve("custody-cli.jar").toString(),
            cache.toFile().length() > 0 ? cache.toString() : null),
        version);
  }

  private static String version(Path command) {
    var builder = new ProcessBuilder(command.toString(), "--version");
    builder.environment().remove("CUSTODY_LIB");
    builder.environment().put("JAVA_HOME", JAVA_HOME);
    try {
      Process process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
      String said = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      if (process.onExit().join().exitValue() != 0 || !said.startsWith("custody ")) {
        throw new IOException("it gives no version");
      }
      return said.substring("custody ".length());
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "Cannot run %s (%s). Name a checkout of Custody, or an unpacked distribution."
              .formatted(command, e.getMessage()),
          e);
    }
  }

  private static List<String> flags(String classPath, @Nullable String cache) {
    var flags = new ArrayList<>(List.of("-cp", classPath));
    if (cache != null) {
      flags.addAll(flagsForCache(cache));
    }
    return List.copyOf(flags);
  }

  /** For a process that is to start from this ahead-of-time cache. */
  private static List<String> flagsForCache(String cache) {
    return List.of(
        "-XX:AOTCache=" + cache,
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:-AOTAdapterCaching",
        "-Xlog:aot=off",
        "-XX:-AOTReplayTraining");
  }

  /** Releases before 0.4.0 have none. */
  boolean hasOffsiteLog() {
    return otherVersion == null || !otherVersion.matches("0\\.[0-3]\\..*");
  }

  /** For processes that end before the JVM's optimizing compiler would repay its cost. */
  public Launcher shortLived() {
    var flags = new ArrayList<>(jvmFlags);
    flags.addAll(List.of("-XX:TieredStopAtLevel=1", JvmFlags.NO_PRACTICE));
    return new Launcher(java, List.copyOf(flags), otherVersion);
  }
}
