package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Code;
import custody.api.SetCodeRequest;
import custody.api.WorkerInfo;
import custody.core.Committed;
import custody.core.Format;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.core.log.Quarantine;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WorkforceTest {
  private final MemoryStore store = new MemoryStore();
  private final ZoneState state = new ZoneState("z1", store);

  @Test
  void aLogOfFormat3StillQuarantinesOnlyAThousandJobs() {
    IntStream.rangeClosed(0, 1000).forEach(i -> quarantine("j" + i, "exits"));
    assertThat(afterARestart()).hasSize(1000).doesNotContainKey("j1000");
    assertThat(Committed.entry(state.format(), 1, List.of()).getFormat()).isEqualTo(3);
  }

  @Test
  void format4KeepsThoseAndAnyNumberMoreUntilTheyAreReleased() {
    IntStream.range(0, 1000).forEach(i -> quarantine("j" + i, "exits"));
    apply(Command.newBuilder().setUseFormat(4));
    IntStream.range(500, 1500).forEach(i -> quarantine("j" + i, "halts"));
    assertThat(afterARestart())
        .hasSize(1500)
        .containsEntry("j0", "exits")
        .containsEntry("j500", "halts");

    IntStream.range(0, 1500).forEach(i -> quarantine("j" + i, ""));
    assertThat(afterARestart()).isEmpty();
  }

  @Test
  void aZoneRemembersDroppedBuildsAndWorkersThatHadNoFingerprint() {
    Code first = Code.newBuilder().setKind("loan").setVersion(1).setFingerprint("a").build();
    Code second = first.toBuilder().setVersion(2).setFingerprint("b").build();
    var worker = WorkerInfo.newBuilder().addKinds("loan");
    apply(Command.newBuilder().setUseFormat(8));
    apply(
        Command.newBuilder()
            .setJoinWorker(worker.clone().setId("jar").addCode(first).addCode(second)));
    assertThat(state.workers().pastBuilds().all()).isEmpty();

    apply(Command.newBuilder().setJoinWorker(worker.setId("program")));
    apply(Command.newBuilder().setDropWorker("program"));
    apply(Command.newBuilder().setSetCode(SetCodeRequest.newBuilder().setCode(second)));
    apply(
        Command.newBuilder().setSetCode(SetCodeRequest.newBuilder().setCode(first).setDrop(true)));

    assertThat(state.workers().pastBuilds().all())
        .containsExactly(first.toBuilder().clearFingerprint().build(), first);
  }

  private Map<String, String> afterARestart() {
    store.writeHeldBack();
    return new ZoneState("z1", store).workers().quarantined();
  }

  private void quarantine(String job, String problem) {
    apply(
        Command.newBuilder()
            .setQuarantine(Quarantine.newBuilder().setJob(job).setProblem(problem)));
  }

  private void apply(Command.Builder command) {
    state.apply(
        new Committed(Committed.entry(new Format(3), 1, List.of(command.build()))),
        Changes.IGNORED);
  }
}
