package custody.cli.zone;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainPreview;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreviewPrinterTest {
  @ParameterizedTest
  @CsvSource({
    "17000000000, 0, 17.0 GB of states must move. That takes about 3 min 1 s through an uplink",
    "256000000, 0, 256.0 MB of states must move. That takes about 26.0 s through an uplink",
    "17000000000, 30000, 17.0 GB of states must move. That takes about 33 min 20 s at this pace"
  })
  void aMillionJobsTakeAsLongAsTheirBytesTheirNumberOrTheirPace(
      long bytes, int perMinute, String expected) {
    var preview = DrainPreview.newBuilder().putDestinations("z02", 1_000_000).setStateBytes(bytes);
    assertThat(PreviewPrinter.estimate(preview.build(), perMinute).orElseThrow())
        .startsWith(expected);
  }

  @Test
  void thereIsNoEstimateFromAZoneThatCountsNoBytes() {
    var ofLastRelease = DrainPreview.newBuilder().putDestinations("z02", 5).build();
    assertThat(PreviewPrinter.estimate(ofLastRelease, 0)).isEmpty();
  }
}
