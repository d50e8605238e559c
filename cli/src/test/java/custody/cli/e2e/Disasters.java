package custody.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;

/** Reads the cures of disasters from the manual, so that tests run them as written. */
final class Disasters {
  private static final String PROMPT = "$ custody ";

  private Disasters() {}

  /** The arguments of the first command under the heading that begins so. */
  static String command(String heading, String start) throws IOException {
    String page = Files.readString(Custody.ROOT.resolve("docs/disasters.md"));
    int from = page.indexOf(PROMPT + start, page.indexOf("## " + heading));
    assertThat(from).as(start).isPositive();
    return page.substring(from + PROMPT.length(), page.indexOf('\n', from));
  }
}
