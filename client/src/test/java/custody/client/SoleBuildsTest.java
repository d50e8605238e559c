package custody.client;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Code;
import custody.api.Site;
import custody.api.WorkerInfo;
import custody.api.ZoneInfo;
import custody.api.ZoneRecovery;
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

  @Test
  void aBuildThatAZoneNoLongerListsCounts() {
    ZoneInfo zone =
        ZoneInfo.newBuilder()
            .addAllCode(List.of(build("loan", 2, "b"), build("fee", 1, "a"), build("rent", 2, "c")))
            .addAllPastCode(List.of(build("loan", 1, "a"), build("fee", 1, "")))
            .addAllPastCode(List.of(build("rent", 1, "a"), build("rent", 1, "b")))
            .build();

    assertThat(SoleBuilds.among(List.of(zone))).containsExactly("loan");
  }

  @Test
  void aZoneThatWasRestoredOrIsNotFinalizedMayHaveRunOthers() {
    List<ZoneInfo> zones =
        List.of(
            zone("sound").build(),
            zone("restored").setRestored("from a backup").build(),
            zone("recovered").setRecovery(ZoneRecovery.getDefaultInstance()).build(),
            zone("old").setFormat(7).build());

    assertThat(SoleBuilds.knowingTheirBuilds(zones)).containsExactly("sound");
  }

  private static ZoneInfo.Builder zone(String name) {
    return ZoneInfo.newBuilder().setSite(Site.newBuilder().setName(name)).setFormat(8);
  }

  private static Code build(String kind, int version, String fingerprint) {
    return Code.newBuilder().setKind(kind).setVersion(version).setFingerprint(fingerprint).build();
  }
}
