package custody.cli.zone;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Federation;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.lineage.Descriptions;
import custody.server.health.SiteReport;
import custody.transport.Directory;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteOffStatusTest {
  private final Site sink = Site.newBuilder().setName("sink").build();
  private final Site z01 = Site.newBuilder().setName("z01").build();
  private final Site z02 = Site.newBuilder().setName("z02").build();

  @Test
  void aZonesWordOfALossCountsOnlyWhileAShardCannotSay() {
    var zone = ZoneInfo.newBuilder();
    zone.addLinksBuilder().setZone("z02").setWrittenOff(true);
    var told = new SiteReport(z01, List.of(), zone.build(), null, "");

    assertThat(states(z02, told, SiteReport.unanswered(sink, List.of(), "down")))
        .containsExactly("declared lost");
    assertThat(states(z02, told, shard(SinkInfo.newBuilder()))).isEmpty();
  }

  @Test
  void aHaltedShardDoesNotUndoAFinalWriteOff() {
    assertThat(states(Descriptions.writtenOff(z02), shard(SinkInfo.newBuilder().setHalted("yes"))))
        .containsExactly("written off");
  }

  private SiteReport shard(SinkInfo.Builder info) {
    return new SiteReport(sink, List.of(), null, info.build(), "");
  }

  private List<String> states(Site filed, SiteReport... reports) {
    var file =
        new Directory(Federation.newBuilder().setSink(sink).addZones(z01).addZones(filed).build());
    return WriteOffStatus.findAll(file, List.of(reports)).stream()
        .map(WriteOffStatus::state)
        .toList();
  }
}
