package custody.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingTest {
  @Test
  void anOverrideChangesOnlyItsOwnSetting() {
    Map<Setting, Integer> values = Setting.parse(Map.of("reclaim_after_ms", "5"));

    assertThat(Setting.RECLAIM_AFTER_MS.in(values)).isEqualTo(5);
    assertThat(Setting.SILENT_AFTER_MS.in(values)).isEqualTo(Setting.SILENT_AFTER_MS.in(Map.of()));
  }

  @ParameterizedTest
  @CsvSource({
    "reclaim_after, 5",
    "reclaim_after_ms, 5s",
    "reclaim_after_ms, -1",
    "silent_after_ms, 10",
    "reclaim_after_ms, 99999999999"
  })
  void aBadSettingIsRefusedByName(String name, String value) {
    assertThatThrownBy(() -> Setting.parse(Map.of(name, value)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(name);
  }
}
