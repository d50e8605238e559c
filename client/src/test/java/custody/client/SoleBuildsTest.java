package custody.client;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Code;
import custody.api.WorkerInfo;
import custody.api.ZoneInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SoleBuildsTest {
  @Test
  void aKindHasSeveralBuildsOnlyIfTwoShareAVersion() {
    List<Code> ofAllZones =
        List.of(
            build("loan", 1, "a"),
            build("loan", 1, "a"),
            build("loan", 1, "a").toBuilder().setInherited(true).build(),
            build("loan", 2, "b"),
            build("fee", 1, "a"),
            build("fee", 1, "c"));

    assertThat(SoleBuilds.among(List.of(ZoneInfo.newBuilder().addAllCode(ofAllZones).build())))
        .containsExactly("loan");
  }

  @Test
  void codeWithNoFingerprintMayBeAnyBuild() {
    ZoneInfo withJars =
        ZoneInfo.newBuilder()
            .addCode(build("loan", 1, "a"))
            .addCode(build("fee", 1, "a"))
            .addCode(build("rent", 2, ""))
            .build();
    var program = WorkerInfo.newBuilder().addKinds("fee").addKinds("unlisted");

    assertThat(
            SoleBuilds.among(List.of(withJars, ZoneInfo.newBuilder().addWorkers(program).build())))
        .containsExactly("loan");
  }

  private static Code build(String kind, int version, String fingerprint) {
    return Code.newBuilder().setKind(kind).setVersion(version).setFingerprint(fingerprint).build();
  }
}
