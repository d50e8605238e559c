package custody.core.sink;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class EarlyWritesTest {
  private final PayingSink sink = new PayingSink();
  private final EarlyWrites early = new EarlyWrites(sink.state.steps(), sink);
  private final List<String> released = new ArrayList<>();

  private String zone = PayingSink.ZONE;

  @BeforeEach
  void openEpochOne() {
    sink.open("a", "b");
  }

  @Test
  void aRequestWaitsForEveryAdmitAndHoldsUpNoOther() {
    hold("a", "b");
    hold("a");
    admit("a");
    assertThat(released).containsExactly("a");
    admit("b");
    hold("b");
    assertThat(released).containsExactly("a", "ab", "b");
  }

  @Test
  void theWaitIsBoundedInTimeAndInNumber() {
    for (int i = 0; i <= EarlyWrites.MAX_REQUESTS; i++) {
      hold("a");
    }
    sink.pass(EarlyWrites.HOLD_MS - 1);
    early.flush();
    assertThat(released).hasSize(1);
    sink.pass(1);
    early.flush();
    assertThat(released).hasSize(EarlyWrites.MAX_REQUESTS + 1);
  }

  @Test
  void aZoneThatHasFilledItsShareLeavesRoomForAnother() {
    for (int i = 0; i <= EarlyWrites.MAX_REQUESTS; i++) {
      hold("a");
    }
    zone = "z02";
    hold("b");
    assertThat(released).containsExactly("a");
  }

  @Test
  void theClocksAreReadWhileAWriteIsHeld() {
    sink.write(PayingSink.step("a", 1, 50));
    sink.pass(50);
    sink.log.clear();
    Request.Builder first = PayingSink.request(PayingSink.step("a", 2, 0).setEpoch(2)).toBuilder();
    first.getWriteBuilder().setArrivals(true);
    sink.leader.onRequest(
        new Caller(PayingSink.ZONE, Caller.Role.WORKER, "w"), first.build(), _ -> {});
    sink.settle();
    assertThat(sink.log).isEmpty();

    sink.down.addAll(List.of(1, 2));
    sink.setHead("a", RecordType.ADMIT, 2);
    sink.pass(EarlyWrites.HOLD_MS);
    sink.settle();
    assertThat(sink.payment("a", 2).getEpoch()).isEqualTo(2);
  }

  private void hold(String... jobs) {
    var request = WriteRequest.newBuilder().setArrivals(true);
    List.of(jobs).forEach(job -> request.addWrites(PayingSink.step(job, 1, 0).setEpoch(2)));
    early.hold(zone, request.build(), () -> released.add(String.join("", jobs)));
  }

  private void admit(String job) {
    sink.setHead(job, RecordType.ADMIT, 2);
    early.onAdvanced();
    early.flush();
  }
}
