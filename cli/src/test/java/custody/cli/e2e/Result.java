package custody.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.util.List;

/** How a command ended. */
public record Result(String command, int exitCode, String out, String err) {
  @CanIgnoreReturnValue
  public Result exits(int expected) {
    assertThat(exitCode).as("the exit code of %s", this).isEqualTo(expected);
    return this;
  }

  /** Checks that each phrase is on standard output or standard error. */
  @CanIgnoreReturnValue
  public Result says(String... phrases) {
    assertThat(out + err).as("the output of `custody %s`", command).contains(phrases);
    return this;
  }

  public JsonObject json() {
    return JsonParser.parseString(out).getAsJsonObject();
  }

  public List<JsonObject> jsonLines() {
    return out.lines().map(line -> JsonParser.parseString(line).getAsJsonObject()).toList();
  }

  @Override
  public String toString() {
    return "`custody %s`, which exited with %d:%n%s%s".formatted(command, exitCode, out, err);
  }
}
