package custody.cli.site;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.LinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** z02 is lost, and z01 has settled every transfer to it. */
class OtherZonesTest {
  private final ZoneInfo.Builder z01 =
      ZoneInfo.newBuilder()
          .setSite(Site.newBuilder().setName("z01"))
          .setSinkReachable(true)
          .setTreeSize(10)
          .setConfirmedSize(10)
          .addLinks(LinkInfo.newBuilder().setZone("z02").setSilent(true).setWrittenOff(true));
  private final OtherZones others =
      new OtherZones("z02", List.of("z01"), _ -> completedFuture(z01.build()), Duration.ZERO);

  @Test
  void theListIsWholeOnlyOnceTheSinkHasEveryRecord() {
    assertThatCode(others::awaitLastSeals).doesNotThrowAnyException();
    z01.setConfirmedSize(9);
    assertThatThrownBy(others::awaitLastSeals).hasMessageContaining("every Seal to z02 from z01");
  }

  @Test
  void nothingIsWrittenOffWhileAnArrivalFromItMayBeUnconfirmed() {
    assertThatCode(others::requireReady).doesNotThrowAnyException();
    z01.setConfirmedSize(9);
    assertThatThrownBy(others::requireReady).hasMessageContaining("Nothing was changed");
  }

  @Test
  void norWhileAZoneThatIsCutFromTheSinkHearsIt() {
    z01.setSinkReachable(false).getLinksBuilder(0).setSilent(false);
    assertThatThrownBy(others::requireReady).hasMessageContaining("z01 hears it");
  }
}
