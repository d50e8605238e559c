package custody.core.workers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Footprint;
import custody.core.Committed;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.StoreCheckpoint;
import custody.core.zone.Changes;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FootprintsTest {
  private final ZoneState state = new ZoneState("z1", new MemoryStore());

  @Test
  void aSizeThatIsBackToTheStoredOneOutlivesACheckpointThatWasOnItsWay() {
    var big = ByteString.copyFrom(new byte[100_000]);
    apply(
        Command.newBuilder()
            .setCreate(CreateJob.newBuilder().setJob("j").setKind("k").setState(big)));
    ZoneJob job = state.jobs().find("j");
    var footprints = new Footprints(state);
    footprints.hear(job, Footprint.of(0));
    footprints.hear(job, Footprint.of(big.size()));

    var small =
        StoreCheckpoint.newBuilder()
            .setJob("j")
            .setEpoch(1)
            .setStep(100)
            .setStateHash(ByteString.copyFrom(new byte[32]));
    apply(Command.newBuilder().setCheckpoint(small));

    assertThat(job.stateBytes()).isZero();
    assertThat(footprints.of(job)).isEqualTo(Footprint.of(big.size()));
  }

  private void apply(Command.Builder command) {
    state.apply(new Committed(Committed.entry(1, List.of(command.build()))), Changes.IGNORED);
  }
}
