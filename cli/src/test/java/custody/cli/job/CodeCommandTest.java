package custody.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Code;
import custody.api.Versions;
import custody.api.ZoneInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CodeCommandTest {
  @Test
  void acceptPassesOverDroppedAndSkippedVersions() {
    ZoneInfo zone = ZoneInfo.newBuilder().addCode(loan(2)).addCode(loan(4)).build();

    assertThat(IntStream.rangeClosed(1, 5).filter(it -> CodeCommand.isSuperseded(zone, loan(it))))
        .containsExactly(1, 3);
  }

  @Test
  void aBuildIsListedOnceThoughAWorkerOfTheLastReleaseHasIt() {
    Code build =
        loan(1).toBuilder().setFingerprint("present").setFormerFingerprint("former").build();
    Code changed = build.toBuilder().setFingerprint("changed").build();
    var zone = ZoneInfo.newBuilder().addCode(build.toBuilder().setInherited(true));
    for (Code offered : List.of(build, Versions.formerly(build), changed)) {
      zone.addWorkersBuilder().addCode(offered);
    }

    assertThat(CodeCommand.builds(zone.build())).containsExactly(build, changed);
  }

  private static Code loan(int version) {
    return Code.newBuilder().setKind("loan").setVersion(version).build();
  }
}
