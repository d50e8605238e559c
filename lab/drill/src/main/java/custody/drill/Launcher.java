package custody.drill;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How to run the {@code custody} command in a new process.
 *
 * @param jvmFlags the class path, and whatever else every process needs
 */
public record Launcher(Path java, List<String> jvmFlags, String mainClass) {
  /**
   * Runs the command with this process's JDK, class path and the cache that `custody.aot` names.
   */
  public static Launcher likeThisProcess() {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(entry -> !entry.isEmpty())
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    var flags = new ArrayList<>(List.of("-cp", classPath));
    String cache = System.getProperty("custody.aot");
    if (cache != null) {
      flags.add("-XX:AOTCache=" + cache);
      flags.addAll(
          List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching", "-Xlog:aot=off"));
      // Processes that start together on few cores would all compile before any could serve.
      flags.add("-XX:-AOTReplayTraining");
    }
    Path java = Path.of(System.getProperty("java.home"), "bin", "java");
    return new Launcher(java, List.copyOf(flags), "custody.cli.Main");
  }

  /** For processes that end before the JVM's optimizing compiler would repay its cost. */
  public Launcher shortLived() {
    var flags = new ArrayList<>(jvmFlags);
    flags.addAll(List.of("-XX:TieredStopAtLevel=1", JvmFlags.NO_PRACTICE));
    return new Launcher(java, List.copyOf(flags), mainClass);
  }
}
