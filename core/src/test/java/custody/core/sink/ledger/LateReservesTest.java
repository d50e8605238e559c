package custody.core.sink.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ReserveRequest;
import custody.core.sink.PayingSink;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

final class LateReservesTest {
  private final PayingSink sink = new PayingSink();

  LateReservesTest() {
    for (String zone : new String[] {"z01", "z02"}) {
      assertThat(reserve(zone, 2).getReserve().getZonesList()).containsExactly(zone);
      call(zone, ReserveRequest.newBuilder().addReleased("j").setSerial(3));
    }
  }

  @Test
  void aLateCopyTakesNoIdThatItsZoneAndThenAnotherGaveBack() {
    reserve("z01", 1);

    assertThat(reserve("z03", 1).getReserve().getZonesList()).containsExactly("z03");
  }

  @Test
  void aNewRequestOfThatZoneDoes() {
    assertThat(reserve("z01", 4).getReserve().getZonesList()).containsExactly("z01");
  }

  /** A zone that was restored from a backup has gone back to lower serials. */
  @Test
  void andSoDoesAnOlderOneForAnotherId() {
    Reply reply = call("z01", ReserveRequest.newBuilder().addJobs("other").setSerial(1));

    assertThat(reply.getReserve().getZonesList()).containsExactly("z01");
  }

  private Reply reserve(String zone, long serial) {
    return call(zone, ReserveRequest.newBuilder().addJobs("j").setSerial(serial));
  }

  private Reply call(String zone, ReserveRequest.Builder request) {
    var replies = new ArrayList<Reply>();
    sink.leader.onRequest(
        new Caller(zone, Caller.Role.PEER, "1"),
        Request.newBuilder().setReserve(request).build(),
        replies::add);
    sink.settle();
    return replies.getFirst();
  }
}
