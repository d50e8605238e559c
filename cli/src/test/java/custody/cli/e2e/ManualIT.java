package custody.cli.e2e;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import custody.drill.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the manual's examples as they are written. */
class ManualIT {
  private static final Pattern EXAMPLE = Pattern.compile("(?s)```sh\n(.*?)```");
  private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:\\d+");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"commands.md", "operating.md"})
  void everyExampleSucceedsInOrder(String page) throws IOException {
    String text = Files.readString(Custody.ROOT.resolve("docs").resolve(page));
    String examples =
        EXAMPLE.matcher(text).results().map(match -> match.group(1)).collect(joining());
    assertThat(examples).startsWith("custody up");

    Custody custody = Custody.in(directory);
    try (var ports = new Ports()) {
      String script = ADDRESS.matcher(examples).replaceAll(_ -> ports.freeAddress());
      custody.script("trap 'jobs -pr | xargs -r kill -KILL' EXIT\n" + script).exits(0);
    } finally {
      custody.run("down");
    }
  }
}
