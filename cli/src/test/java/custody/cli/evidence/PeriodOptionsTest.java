package custody.cli.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import custody.cli.input.Times.Span;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class PeriodOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "2027-03-01, 2027-03-02T00:00:00Z",
    "2027-03-01T23:59+01:00, 2027-03-01T23:00:00Z",
    "2027-03-01 23:59Z, 2027-03-02T00:00:00Z",
    "2027-03-01T23:59:59+01:00, 2027-03-01T23:00:00Z",
    "2027-03-01T23:59:59.9-05:30, 2027-03-02T05:30:00Z",
    "2027-03-01T23:59:59.999Z, 2027-03-02T00:00:00Z",
    "2027-03-01T23:59:59.999999999Z, 2027-03-02T00:00:00Z"
  })
  void aTimeCoversTheLastUnitThatWasTyped(String typed, Instant end) {
    assertThat(period("--through", typed).end()).isEqualTo(end);
    assertThat(period("--on", typed).end()).isEqualTo(end);
  }

  @Test
  void throughNowHasEveryRecordHoweverItIsDated() {
    assertThat(period("--through", "now").end()).isEqualTo(Instant.MAX);
  }

  private static Span period(String... options) {
    return CommandLine.populateCommand(new PeriodOptions(), options).get();
  }
}
