package custody.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Code;
import custody.api.ZoneInfo;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CodeCommandTest {
  @Test
  void acceptPassesOverDroppedAndSkippedVersions() {
    ZoneInfo zone = ZoneInfo.newBuilder().addCode(loan(2)).addCode(loan(4)).build();

    assertThat(IntStream.rangeClosed(1, 5).filter(it -> CodeCommand.isSuperseded(zone, loan(it))))
        .containsExactly(1, 3);
  }

  private static Code loan(int version) {
    return Code.newBuilder().setKind("loan").setVersion(version).build();
  }
}
