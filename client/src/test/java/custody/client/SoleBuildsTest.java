package custody.client;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Code;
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

    assertThat(SoleBuilds.withSeveral(ofAllZones)).containsExactly("fee");
  }

  private static Code build(String kind, int version, String fingerprint) {
    return Code.newBuilder().setKind(kind).setVersion(version).setFingerprint(fingerprint).build();
  }
}
