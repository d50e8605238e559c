package custody.cli.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class WhereCommandTest {
  @Test
  void nowIsAfterEveryRecordHoweverFarAheadItsZonesClockIs() {
    assertThat(timeOf("now")).isAfter(Instant.now().plus(Duration.ofDays(365)));
    assertThat(timeOf("1s")).isBefore(Instant.now());
  }

  private static Instant timeOf(String at) {
    return CommandLine.populateCommand(new WhereCommand(), "job", "--at", at).span.start();
  }
}
