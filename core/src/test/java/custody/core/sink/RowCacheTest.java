package custody.core.sink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import java.util.HashMap;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RowCacheTest {
  @ParameterizedTest
  @CsvSource({"1024, 12, 300", "4096, 200, 40", "65536, 500, 200", "2000000, 100, 70000"})
  void itForgetsButNeverGivesAnOldValue(long capacity, int keys, int longest) {
    var random = new Random(capacity);
    var cache = new RowCache(capacity);
    var truth = new HashMap<ByteString, StringValue>();
    int hits = 0;
    int forgotten = 0;
    for (int turn = 0; turn < 20_000; turn++) {
      ByteString key = key(random.nextInt(keys));
      StringValue found = cache.get(key, StringValue.parser());
      if (found != null) {
        assertThat(found).isEqualTo(truth.get(key));
        hits++;
      } else if (truth.containsKey(key)) {
        forgotten++;
      }
      var value = StringValue.of(turn + "x".repeat(random.nextInt(longest)));
      cache.put(key, value.toByteArray());
      truth.put(key, value);
    }
    assertThat(hits).isGreaterThan(1000);
    assertThat(forgotten).isGreaterThan(1000);
  }

  @Test
  void rowsThatFitStayHoweverOftenTheyChange() {
    var cache = new RowCache(1 << 20);
    for (int round = 0; round < 50; round++) {
      for (int n = 0; n < 3000; n++) {
        cache.put(key(n), StringValue.of("x".repeat(100) + round).toByteArray());
      }
    }
    assertThat(
            IntStream.range(0, 3000).filter(n -> cache.get(key(n), StringValue.parser()) != null))
        .hasSizeGreaterThan(2970);
  }

  private static ByteString key(int number) {
    return ByteString.copyFromUtf8("job-" + number);
  }
}
