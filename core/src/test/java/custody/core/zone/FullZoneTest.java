package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.core.Committed;
import custody.core.DiskRoom;
import custody.core.MemoryStore;
import custody.core.Proposals;
import custody.core.ScriptedHost;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.lineage.Labels;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FullZoneTest {
  private static final int HEAP_BYTES = 1 << 20;
  private static final int MIB = 1 << 20;

  private final ScriptedHost host = new ScriptedHost();
  private final ZoneState zone = new ZoneState("z1", new MemoryStore());
  private final Proposals<Applied> proposals = new Proposals<>(host, zone::format);

  FullZoneTest() {
    zone.room().measureBy(host, proposals);
  }

  @Test
  void itRefusesCreatesAndArrivalsUntilItHasMoreHeap() {
    fill(Map.of());

    assertThatThrownBy(() -> zone.routing().checkMayCreate(CreateJob.getDefaultInstance()))
        .hasMessageContaining("z1 is full");
    assertThat(zone.routing().objectionToArrival("z2", false)).isEqualTo(ZoneRoom.lackOfHeap("z1"));

    host.replicaHeapBytes = 2 * HEAP_BYTES;
    assertThat(zone.routing().objectionToArrival("z2", false)).isNull();
  }

  @Test
  void fewerJobsFitIfTheirLabelsAreLong() {
    String text = "x".repeat(128);
    int plain = new FullZoneTest().fill(Map.of());

    assertThat(fill(Map.of(text, text, "b", text, "c", text))).isLessThan(plain / 2);
  }

  @Test
  void jobsThatAreOnTheirWayToTheLogTakeTheirHeap() {
    fill(Map.of());
    host.replicaHeapBytes = 2 * HEAP_BYTES;
    for (long left = zone.room().spareJobs(); left > 0; left--) {
      assertThat(zone.room().lackForNew(1, 0)).isNull();
      proposals.submitBulk(create(0), _ -> {});
    }

    assertThat(zone.room().lackForNew(1, 0)).isEqualTo(ZoneRoom.lackOfHeap("z1"));
  }

  @Test
  void statesThatAreOnTheirWayToTheLogTakeTheirDisk() {
    host.freeDiskBytes = DiskRoom.MARGIN_BYTES + 7 * MIB;
    CreateJob next = create(2 * MIB).getCreate();
    for (int i = 0; i < 3; i++) {
      zone.routing().checkMayCreate(next);
      proposals.submitBulk(create(2 * MIB), _ -> {});
    }

    assertThatThrownBy(() -> zone.routing().checkMayCreate(next))
        .hasMessageContaining(ZoneRoom.lackOfDisk("z1"));
  }

  @Test
  void aZoneThatTakesNothingNewStillTakesOverAndStoresCheckpoints() {
    host.freeDiskBytes = DiskRoom.MARGIN_BYTES;
    assertThat(zone.room().lackForCopies(1, 0)).isNotNull();
    assertThat(zone.room().lackForStored(100_000)).isNull();
    assertThat(zone.room().mayReplace(4 * MIB)).isTrue();

    host.freeDiskBytes = DiskRoom.MARGIN_BYTES / 2;
    assertThat(zone.room().lackForStored(1)).isEqualTo(ZoneRoom.lackOfDisk("z1"));
    assertThat(zone.room().mayReplace(1)).isFalse();
  }

  private static Command.Builder create(int stateBytes) {
    return Command.newBuilder()
        .setCreate(CreateJob.newBuilder().setState(ByteString.copyFrom(new byte[stateBytes])));
  }

  private int fill(Map<String, String> labels) {
    host.replicaHeapBytes = HEAP_BYTES;
    var create = CreateJob.newBuilder().setKind("k").setLabels(Labels.encode(labels));
    for (int i = 0; i < HEAP_BYTES / 100 && !zone.room().isFull(); i++) {
      Command command = Command.newBuilder().setCreate(create.setJob("job-" + i)).build();
      zone.apply(new Committed(Committed.entry(1, List.of(command))), Changes.IGNORED);
    }
    return zone.jobs().countHeld();
  }
}
