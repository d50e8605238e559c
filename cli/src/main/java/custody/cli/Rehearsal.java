package custody.cli;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import custody.transport.HeadStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The JVM's training run for the commands' cache: the usual ones, against {@link WarmUp}'s cluster.
 */
final class Rehearsal {
  private static final String COMMANDS =
      """
      job create first --zone z01 --label tier=gold --every 100ms
      job import JOBS --count 500 --zone z01 --every 100ms
      policy set z02 --enter kind!='none'
      move first --to z02
      job show first
      job show first --json
      job list --csv
      drain z01 --dry-run
      drain z01
      transfers
      status
      status z01
      lineage show first
      lineage export first --out EXPORT
      verify EXPORT
      audit
      job retire first
      job show nobody
      job show --help\
      """;

  private Rehearsal() {}

  public static void main(String[] args) throws IOException {
    var preload = new Preload("lineage");
    preload.await();
    HeadStart.curve();
    runCommands(Path.of(args[0]));
    preload.beforeExit();
    System.exit(Exit.OK);
  }

  private static void runCommands(Path home) throws IOException {
    String rows = IntStream.range(0, 500).mapToObj(i -> "job-" + i + "\n").collect(joining());
    Map<String, Path> files =
        Map.of(
            "JOBS",
            Files.writeString(home.resolve("jobs.csv"), "job\n" + rows),
            "EXPORT",
            home.resolve("export"));
    for (String command : COMMANDS.lines().toList()) {
      var _ =
          Main.run(
              Splitter.on(' ')
                  .splitToStream(command + " --home")
                  .map(word ->
                      word.equals("--home")
                          ? "--home=" + home
                          : Objects.toString(files.get(word), word))
                  .toArray(String[]::new));
    }
  }
}
