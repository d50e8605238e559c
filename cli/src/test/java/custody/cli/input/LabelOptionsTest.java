package custody.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabelOptionsTest {
  @Test
  void readsRepeatedAndJoinedLabels() {
    assertThat(labels("region=eu, tier=gold", "book=7"))
        .isEqualTo(Map.of("region", "eu", "tier", "gold", "book", "7"));
    assertThat(labels()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "region", "=eu", "region=eu,", "region=eu,region=us", "a=b=c"})
  void neverTurnsAMistakeIntoAWiderSelection(String typed) {
    assertThatThrownBy(() -> labels(typed)).isInstanceOf(IllegalArgumentException.class);
  }

  private static Map<String, String> labels(String... typed) {
    var options = new LabelOptions();
    options.typed = List.of(typed);
    return options.get();
  }
}
