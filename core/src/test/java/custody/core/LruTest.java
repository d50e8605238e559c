package custody.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LruTest {
  @Test
  void theLeastRecentlyUsedEntriesGoOnceTheWeightIsPassed() {
    var cache = new Lru<String, String>(6, String::length);
    cache.put("old", "123");
    cache.put("idle", "123");
    assertThat(cache.get("old")).isEqualTo("123");

    assertThat(cache.get("new", _ -> "12")).isEqualTo("12");

    assertThat(cache.get("idle")).isNull();
    assertThat(cache.get("old")).isEqualTo("123");
  }
}
