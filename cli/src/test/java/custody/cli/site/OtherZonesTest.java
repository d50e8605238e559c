package custody.cli.site;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.LinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    assertThatCode(() -> others.requireReady(_ -> {})).doesNotThrowAnyException();
    z01.setConfirmedSize(9);
    assertThatThrownBy(() -> others.requireReady(_ -> {}))
        .hasMessageContaining("Nothing was changed");
  }

  @Test
  void aZoneThatDoesNotAnswerIsPassedOverOnlyIfItMayBeLostToo() {
    var judged = new ArrayList<String>();
    new OtherZones(
            "z02",
            List.of("z01", "z03"),
            zone ->
                zone.equals("z01")
                    ? completedFuture(z01.build())
                    : CompletableFuture.failedFuture(new IllegalStateException("cut off")),
            Duration.ZERO)
        .requireReady(judged::add);

    assertThat(judged).containsExactly("z03");
  }

  @Test
  void norWhileAZoneThatIsCutFromTheSinkHearsIt() {
    z01.setSinkReachable(false).getLinksBuilder(0).setSilent(false);
    assertThatThrownBy(() -> others.requireReady(_ -> {})).hasMessageContaining("z01 hears it");
  }
}
