package custody.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputsTest {
  @ParameterizedTest
  @ValueSource(strings = {"", " job", "job ", "two\nlines", "zero\0byte"})
  void aNameThatCouldBreakAKeyOrATableIsRefused(String name) {
    assertThatThrownBy(() -> Inputs.name("a job's id", name))
        .isInstanceOf(Refused.class)
        .hasMessageStartingWith("a job's id must be");
  }

  @Test
  void aNameMayReachTheLimitButNotPassIt() {
    assertThat(Limits.isName("é".repeat(Limits.NAME_CHARS))).isTrue();
    assertThat(Limits.isName("é".repeat(Limits.NAME_CHARS + 1))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 1000", "-1, 1000", "7, 7", "5000, 1000"})
  void aPageIsNeverEmptyOrOverTheLimit(int asked, int given) {
    assertThat(Inputs.pageSize(asked)).isEqualTo(given);
  }
}
