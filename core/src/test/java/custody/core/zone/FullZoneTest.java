package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.core.Committed;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.lineage.Labels;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FullZoneTest {
  private static final int HEAP_BYTES = 1 << 20;

  @Test
  void itRefusesCreatesAndArrivalsUntilItHasMoreHeap() {
    var zone = new ZoneState("z1", new MemoryStore());
    fill(zone, Map.of());

    assertThatThrownBy(() -> zone.routing().checkMayCreate(CreateJob.getDefaultInstance()))
        .hasMessageContaining("z1 is full");
    assertThat(zone.routing().objectionToArrival("z2", false)).isEqualTo("z1 is full");

    zone.routing().fitInHeap(2 * HEAP_BYTES);
    assertThat(zone.routing().objectionToArrival("z2", false)).isNull();
  }

  @Test
  void fewerJobsFitIfTheirLabelsAreLong() {
    String text = "x".repeat(128);
    int plain = fill(new ZoneState("z1", new MemoryStore()), Map.of());

    assertThat(
            fill(new ZoneState("z1", new MemoryStore()), Map.of(text, text, "b", text, "c", text)))
        .isLessThan(plain / 2);
  }

  private static int fill(ZoneState zone, Map<String, String> labels) {
    zone.routing().fitInHeap(HEAP_BYTES);
    var create = CreateJob.newBuilder().setKind("k").setLabels(Labels.encode(labels));
    for (int i = 0; i < HEAP_BYTES / 100 && !zone.routing().isFull(); i++) {
      Command command = Command.newBuilder().setCreate(create.setJob("job-" + i)).build();
      zone.apply(new Committed(Committed.entry(1, List.of(command))), Changes.IGNORED);
    }
    return zone.jobs().countHeld();
  }
}
