package custody.cli.input;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RespellingsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2027-01-10 09:30:00     | 01/10/27 09:30 AM
          2027-01-10 14:45:00     | 01/10/27 02:45 PM
          2027-01-10 00:05        | 1/10/2027 12:05:00am
          2027-01-10 14:45:00.250 | 10.01.2027 14:45
          2027-01-10 14:45:00.250 | 46397.6146
          09:30                   | 9:30
          14:45:10                | 2:45:10 PM
          09:30                   | 0.395833333
          2027-01-10              | 10 January 2027
          2027-09-10              | September 10, 2027
          .75                     | 0.75
          12.                     | 12
          true                    | TRUE
          """)
  void eitherMayBeTheOther(String one, String other) {
    assertThatThrownBy(() -> check(one, other)).hasMessageContaining("may be " + one);
    assertThatThrownBy(() -> check(other, one)).hasMessageContaining("may be " + other);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          01/10/27 02:45 AM       | 01/10/27 02:45 PM
          2027-01-10 14:45:00.150 | 2027-01-10 14:45:00.250
          2027-01-10 14:45        | 2027-01-10 14:46
          2027-01-10 14:45        | 2027-10-01 14:45
          09:30:01                | 09:30:02
          09:30                   | 2027-01-10 09:30
          0.5                     | 0.5001
          true                    | false
          """)
  void theseDiffer(String one, String other) {
    check(one, other);
    check(other, one);
  }

  private static void check(String taken, String sent) {
    var respellings = new Respellings();
    respellings.check(List.of(new Respellings.Name(2, sent)), Stream.of(taken), /* areAll= */ true);
    respellings.throwIfAny("the file");
  }
}
