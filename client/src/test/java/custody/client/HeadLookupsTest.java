package custody.client;

import static custody.client.CustodyClient.await;
import static custody.client.HeadLookups.OPEN_CALLS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Limits;
import custody.api.SinkJob;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeadLookupsTest {
  private record Call(List<String> jobs, CompletableFuture<List<SinkJob>> reply) {
    void answer(long lastStep) {
      var row = SinkJob.newBuilder().setLastStep(lastStep);
      reply.complete(jobs.stream().map(job -> row.setJob(job).build()).toList());
    }
  }

  private final List<Call> calls = new ArrayList<>();
  private final HeadLookups lookups = new HeadLookups(this::getHeads);

  private CompletableFuture<List<SinkJob>> getHeads(List<String> jobs) {
    calls.add(new Call(jobs, new CompletableFuture<>()));
    return calls.getLast().reply();
  }

  private List<CompletableFuture<SinkJob>> read(int reads, int jobs) {
    return IntStream.range(0, reads).mapToObj(i -> lookups.read("j" + i % jobs)).toList();
  }

  @Test
  void readsThatWaitForABusyShardShareAFewCalls() {
    read(OPEN_CALLS, 1);
    var waiting = read(30_000, 1500);
    assertThat(calls).hasSize(OPEN_CALLS);

    calls.getFirst().answer(1);

    var shared = List.copyOf(calls.subList(OPEN_CALLS, calls.size()));
    assertThat(shared).map(call -> call.jobs().size()).containsExactly(1000, 500);
    shared.forEach(call -> call.answer(1));
    for (int i = 0; i < waiting.size(); i++) {
      assertThat(waiting.get(i).resultNow().getJob()).isEqualTo("j" + i % 1500);
    }
  }

  @Test
  void aReadIsNotAnsweredByACallThatWasSentBeforeIt() {
    read(OPEN_CALLS, 1);
    var later = lookups.read("j0");

    List.copyOf(calls).forEach(call -> call.answer(1));
    calls.getLast().answer(2);

    assertThat(later.resultNow().getLastStep()).isEqualTo(2);
  }

  @Test
  void aFailedCallFailsItsOwnReadsAndLetsTheNextGo() {
    var reads = read(OPEN_CALLS + 1, 1);
    var failure = CustodyException.refused(Status.Code.UNAVAILABLE, "no leader");

    calls.getFirst().reply().completeExceptionally(failure);
    calls.getLast().answer(2);

    assertThat(reads.getFirst().exceptionNow()).isSameAs(failure);
    assertThat(reads.getLast().resultNow().getLastStep()).isEqualTo(2);
  }

  @Test
  void anIdThatNoJobCanHaveIsKeptOutOfTheCalls() {
    for (String id : List.of("j".repeat(Limits.NAME_CHARS + 1), "till-\uD83D", "", "a\n")) {
      var read = lookups.read(id);

      assertThat(calls).isEmpty();
      assertThatThrownBy(() -> await(read))
          .isInstanceOfSatisfying(
              CustodyException.class, e -> assertThat(e.code()).isEqualTo(Status.Code.NOT_FOUND));
    }
  }
}
